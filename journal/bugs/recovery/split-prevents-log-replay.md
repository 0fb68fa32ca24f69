# A split prevented the rebuild from intact logs

**Found by** the tester of recoveries, a model (RC8).

**Symptom.** After a split and the loss of all three stores, 6,000 of 12,000 records were unreadable, although no log was damaged.

**Cause.** A replica was rebuilt only from its own first entry, and a child's first entries are those of its removed parent.

**Fix.** `AncestorReplay` replays the oldest ancestor despite its removal, and builds each child again through the code of a split. No entry of a parent need show that `SPLIT` was committed, so the first entry of a child shows it. An election among the rebuilt parents would have needed all their former voters.

**Tests.** `SplitDamageTest`, with two generations and power losses during the rebuild, and `recovery/split_prevents_log_replay.py`.

**Cost.** The rebuild starts after 3 s without a leader. It reads the log once on each loop with an ancestor, and twice for each group. It needs a log that has released nothing.
