# The key window applies to the moment of the call

## Problem

A client retries a keyed transaction for as long as it runs, and a partition forgets the key after the key window.
[That wrote duplicates](../bugs/commits/keyed-commit-after-key-window.md), although every call had begun within the window.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Drop a keyed transaction at its deadline | Its retry would commit behind its successors, and an application that retries in a loop has no deadline. |
| Tell clients the key window, and let them stop sending after it | A repeat that begins in the window's last minute and arrives two minutes later still duplicates. |
| Also honour every key for longer | Correct, but a key could not be used again when its documented window ends. |
| Send the age of the call, and extend the window by it for that call alone | Chosen. |

## Design

The age is `pending_millis`, which the client measures, plus twice the advance of cluster time since `submit_micros`, because cluster time
can run at half speed. The client takes the larger of its monotonic and its wall clock's advance, since the first stops during a suspend.

The coordinator treats a key as expired only if it is older than the window plus that age. To bound the storage, the age has a limit, the grace
period. Past it the coordinator aborts a transaction whose key it does not find. That abort is retryable for two reasons: a forward step of
cluster time can cause it, and a final failure would let the later transactions of a series commit. The final refusal comes from the gateway,
which looks only at the client's own measurements.
