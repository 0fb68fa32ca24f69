# The first fixes of release 0.3.1: their cost, and what was checked

## The main job

`bin/bench-main-job 12` ran alternately on da2b78bd and cec92371, on an otherwise idle machine of 32 cores. Every run carried 37,500 exchanges/s without a violation. The host was busy during the first pair, as the time for which the processors waited for it shows.

| Pair | Commit | CPU per exchange | p50 | Median window's p99 | Worst window's p99 | Wait for the host |
|---|---|---|---|---|---|---|
| 1 | da2b78bd | 169 µs | 22.9 ms | 63.6 ms | 520 ms | 769 s |
| 1 | cec92371 | 165 µs | 26.0 ms | 92.9 ms | 619 ms | 827 s |
| 2 | da2b78bd | 149 µs | 15.2 ms | 34.4 ms | 65 ms | 271 s |
| 2 | cec92371 | 146 µs | 14.9 ms | 25.0 ms | 249 ms | 159 s |
| 3 | da2b78bd | 143 µs | 13.9 ms | 23.0 ms | 37 ms | 134 s |
| 3 | cec92371 | 145 µs | 14.6 ms | 24.8 ms | 261 ms | 121 s |

The CPU and the typical latency have not changed. **The worst window was worse in all three pairs.** In the third pair it was the last window, in which the host also took 7.9 s from the machine. The cause was not traced, and may be a regression. A [later search](../decisions/highest-rate.md#no-periodic-stall-on-12-nodes) found no periodic stall. The fixes were not timed one by one.

## Fault cases and seeds

The 194 fixed cases of the kinds `loss`, `answers` and `security` ran once on 4482caea, on a busy machine. None failed, 186 passed, and eight were not staged.

| Not staged | Reason |
|---|---|
| Both forms of `running_machine_revert.py` and of `resumed_client_loses_commits.py` | The machine had no kernel for their virtual machines. |
| `unchecked_backup.py old-format`, `cleaner_stalls_on_old_frame.py` | `OLD_RELEASE` was not set. |
| `httplib2_resend.py` | That Python lacked httplib2. |
| `restore_conflict_erased.py` | Nodes now detect copied files, and wait for all replicas. The case now overwrites the files in place, and both its forms then passed. |

Seeds 700001 to 701000 ran on 6287e00f. Two failed, with [a trim that a prefix follow did not report](../bugs/reads/opening-prefix-follow-hides-trim.md).

## Reviews of changed tests

Four testers, all models, read the changed tests of their areas, and judged five weaker.

| Test | Finding | State |
|---|---|---|
| `BackupModel` | Any recovery excused every key. | Only keys from before a recovery are excused. |
| The Java test of a fatal input | It counted replies in total. | It checks each inbox again. |
| `RangeReadTest` | It checked no cursor on a later page. | It does again. |
| `rewrite_drops_unconfirmed_records.py` | A node with a wrong location now uploads nothing, so the case no longer reaches the rewrite. | Only a simulator test does. |
| `MemoryLimitTest` | A read has no cursors any more, so the class no longer checks a read's charge. | `statesOfAReadAreCharged` checks it again, for names and for a prefix. |

Nobody has reviewed the first three repairs, or the change of `restore_conflict_erased.py`.
