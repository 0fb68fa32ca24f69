# A reply is bound to the connection that has confirmed its input

## Problem

A restore brings back an inbox's position and owner, but not an input that arrived after the copy. The reply to that input then meets both conditions. It answers a record that does not exist, and [skips the next one](../bugs/clients/group-skips-input-after-restore.md).

No condition on cursors can prevent that. The copy can be from the moment before the input, so the state differs only if something is written after the input has arrived.

## Options

Only the last two were built, so the others have no measurements.

| Option | Verdict |
|---|---|
| A counter of restores in `WELCOME`, and a refusal of older transactions | It needs a stored field, and misses a restore without `disk set-cluster`. A reply that is first sent after the restore passes. |
| A claim with a new value for each input | It doubles the commits. The claim can itself be sent again after the restore, so it also needs a read. |
| A condition on the input's stamp or branch | The only exact one, and free. It is a new feature of transactions in three encoders and between nodes, and format level 1 would need another fix. |
| A repair: lower the position to the first record that is newer than the answered input | It undoes any number of such replies, because new records have later timestamps. But the reply stays, so a task that passes from agent to agent exists twice. |
| **Send the reply only on a connection on which a follow has confirmed the input** | Chosen. Every restore closes all connections, and a follow's reopening already checks the stamp. It costs nothing without a reconnect. |

A recovery or `trust-disk` can leave the connection open. A reply that has waited for 5 s is therefore checked again before each retry, and the repair covers the remaining seconds. There the host keeps the timestamp in its memory, so that a reply sets no further cursor. A host that dies between such a reply and its repair leaves a wrong position, which its successor corrects only while it is past the stream's end.

The example `Agent` uses the public interface, which cannot bind a transaction. It first had the repair alone, and now has [a claim and a check for each batch](../bugs/clients/agent-replies-to-lost-input.md).

## Wrong guesses

- We took the follow's opening for enough. An input that closes its stream ends the follow, so the host checks with a separate follow.
- We expected `onHistoryUpdated` to tell an idle `Agent` of a restore. The client delivered it only before the next record.
