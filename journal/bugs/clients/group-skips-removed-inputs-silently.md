# A group skips trimmed and expired inputs without a warning

The testers of groups (GR9) and of leads (LD8) found this, and it is part of KN10.

**How it showed.** Nine inputs were trimmed or expired while the group was stopped, and three expired during a slow handler. The hosts logged nothing.

**Cause.** Only a claim warned, and only for a position above 0 and a later input. A failed condition after an expiry counted as expected.

**Fix.** At `OFFSET_TRIMMED` the host warns, and moves the position. It remembers the lowest offset that it has received and not seen consumed, and warns if that is below `start_offset` or deleted. For an inbox that has expired before the host got it, it warns that inputs may have been lost.

**An expiry while no host runs.** That stayed open at first. An expiry removed the position, so no client could know of the loss unless the name was in use again. Renewing the inbox during a long attempt was rejected, because a host does not know the rule's limit.

A second review (a model) tried to close that, and built nothing. After an expiry, an inbox that was fully answered and one with waiting inputs have the same row, so an exact report needs state that the expiry does not keep.

| Option | Verdict |
|---|---|
| A host lists the expired names, and warns of each | Every finished conversation would be a warning, at each start. Listings passed such names before, and took 5.2 s for 8 million. |
| The leader reports an expiry at which a cursor is below the next offset | Cursors are also fences and counters. And an inbox that no host has claimed has no cursor, which is the case's situation. |
| An expiry spares such streams | The same, and a group that was abandoned would stop the erasure of its inboxes. |
| The group records each answered inbox in a stream of its own | It still has to list every expired name, to find those that it never saw. |
| Groups register their prefixes with the server, which keeps the names that expire unanswered | It is exact for a group that has run once, but is a new concept of the server. In the case, the group has never run. |

A third review (a model) also built nothing, and found two more options. `expireStream` drops the cursors without loading them, and the index that listings use omits expired names. So each option needs a change of the expired row, a request that lists such rows, and code in three clients.

| Option | Verdict |
|---|---|
| Mark an expired stream whose last change was an append | No group has answered that record, so it gives no false warning, and would pass the case. It misses an inbox whose host stopped within its backlog, or that was closed later. |
| Keep the names of the cursors that were at the next offset, and let a group's first host list the expired streams without its cursor | It is exact, also for a group that has never run, and is the one to try. The host must record what it has reported, and the listing passes every expired name. |

The last option is now built. At format level 2, an `EXPIRE` row has the hashes of the cursors at the next offset, and the stream keeps them with the row's timestamp. One host lists the later expiries without its group's cursor, and stores the listing's timestamp.

| Question | Choice | Rejected |
|---|---|---|
| Who reads the cursors? | The leader, from the stored value or its cache. The row's cutoff is the last activity of the state that it has read, so a row with stale hashes changes nothing. | Each replica at apply time would have to load up to 512 large states per page, which an earlier fix of heap exhaustion had removed. |
| What is kept? | Up to 16 hashes of 64 bits. A further cursor counts as behind. | Names would outlive the erasure. A Bloom filter of 64 bits would hide losses for some pairs of groups. |
| How are the streams found? | A scan of the prefix, in steps of 1 MiB, which a partition without a later removal skips | An index of expiries would add a write to each. |
| Who lists? | The host with slot 0 | "The first host" does not exist if all start together, and would miss an expiry while all are disconnected. |

A backup omits the two fields, so that a cluster at level 1 can restore it. An inbox that expires twice between two checks is judged by the later expiry.

**Open.** The tester of this fix found (FG5-2) that a rule for all streams also expires the cursor `reported`, so three hosts in turn each gave the same warning (`groups/expiry_warning_repeats.py`). No fix was built. Taking a missing cursor as "all reported" would hide the losses of a long stop. Keeping the cursor in a deleted stream, which never expires, is impossible because a delete refuses later transactions.

**Tests.** `GroupExpiryTest`, `test_expired_inboxes_are_reported_page_by_page`, `groups/unused_inbox_expires_silently.py` in three languages, `ConsumerGroupTest.positionMovesToTheInputsThatExist`, `test_position_is_moved_to_the_inputs_that_exist`, `groups/removed_inputs_without_warning.py` and `leads/busy_inbox_expires.py`.

**Cost.** The last warning also appears for an inbox that was fully answered before its expiry, if its name is in use again. The check adds one message, one read of the store per expiry, about 10 bytes per expired name and per kept cursor, and 8 bytes of heap to a cached stream with cursors. Its time was not measured at scale.
