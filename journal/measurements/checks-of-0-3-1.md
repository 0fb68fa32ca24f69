# Checks of release 0.3.1

The local runs shared one machine of 32 cores with other work, at load averages of 40 to 200, while its host withheld 25 to 45% of the CPU. The verdicts are model-labelled. The code is final from 4bbd198a on.

| Check | Commit | Result |
|---|---|---|
| [The main job through a power loss of 48 machines](power-loss-on-48-machines.md) | 4bbd198a | Passed, with a complete second read |
| The rolling upgrade from da2b78bd, with and without a secret | 269f6de7 | Passed |
| `bin/tandem demo` from a new clone | af05d547 | Passed |
| An independent record of the core: 1.5 million acknowledgements and about 140 faults | 4a61d65f | [One missing event](../bugs/reads/checked-stream-omits-opened.md). The highest fully checked rate was 10,700/s. |
| Five times the quota through wrong URLs, damaged uploads, a stalled store, overlapping backups, a recovery and a wipe | 4a61d65f | All 90,192 untrimmed records read back, also from a restored backup. |
| Mixed consumer groups: 45,241 inputs in three runs | 4a61d65f | Each was answered once. |
| The final independent record: 290,856 acknowledgements in five runs, at up to 670/s | d4e3519f | No record was lost, repeated or reordered. That tester found [a false probe](../bugs/membership/rejoined-passes-as-the-relay-returns.md). |
| 3,000 seeds | ab751893 | Two [splits never finished](../bugs/storage/split-delays-erasure.md). |
| 4,000 rollout seeds | ab751893 | Three failed: a false probe, which is fixed, and two mistakes of the test. |
| 500 rollout seeds, and part of 500 more | af05d547 | Seed 8300641 waited in vain for a commit, and is not traced. |
| **The soak, and 47,000 of the 50,000 planned seeds** | | **Not run** |

The final record did not judge scale, latency, memory, S3, upgrades, restores, revocation or quotas. Its checker reported 26 listings that ended with the documented `SNAPSHOT_EXPIRED`, which `HistoryLoad` does not yet expect.

## Fault cases

385 of about 640 fixed cases ran, on 4a61d65f or ab751893, among them all 211 that 4a61d65f has of the kinds `loss`, `answers` and `security`. 359 passed, 11 failed and 15 could not be staged. No failure was a lost record.

| Case | First result | Afterwards |
|---|---|---|
| `vanished_tail.py --reboot --snapshot` | A position was not refused. | The script's follow had timed out, and the script is corrected. |
| `wrong_archive_url.py --replace-disks` | One stream was unreadable, in three of four runs. | It got a retryable 503. Both running nodes counted themselves as cut off for about 1 s, 12.5 s after the third had stopped. **The cause is unknown.** |
| `slow_node_link.py` | Commits waited for 30 s. | It is [open again](../bugs/membership/large-records-on-slow-links.md). |
| `old_frame_damage.py --all-replicas`, `mixed_overload.py` | Timeouts, with steady progress | Each passed a rerun. |
| `rebuild_starts_again.py`, `split_beside_erasure.py`, `partition_outage.py`, `java_agent_host_stops.py` | Timeouts | Each passed a rerun. A lack of CPU is suspected, and not shown. |
| `rebuild_starts_again.py --slow-link`, `key_mismatch_heap.py` | Timeouts | Not traced |

Five of the cases that were not staged lacked a package or the guest's kernel. Four of those then passed. The others failed or timed out before their check.

## Leads

- A starting node logged two `NullPointerException`s in `InProcessConnection`, just before its warm-up timed out.
- The cleaner's reduced steps have a quarter of its budget, so one dense segment might never fit.
- Two concurrent restores of one backup may strip retention limits.
- A read of 11,800 streams with 80 records each delivered only 8,000 records a second.
