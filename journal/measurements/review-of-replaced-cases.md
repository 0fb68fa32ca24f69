# Review of the replaced cases

These verdicts compare the changed tests with those of c0ce3aa5. They are model-labelled, and come from reading the diffs. No case was run or edited for this review.

## The 31 cases that are no longer open

| Case | Verdict | Reason |
|---|---|---|
| `machine_snapshot --same-inode` (2) | Weaker | If status reports no fork, records that the first read lacked are ignored, so a temporary, undetected loss passes. `restarted` also exempts streams that B did not lead, and checks their positions only if a follow delivered them. |
| `trust_disk_expires_commits` (2) | Weaker | The retries' results are discarded, and an unknown outcome may have 0 records, so a lost, acknowledged retry passes. `--after-disconnect` allows 25 of 50 commits to expire. |
| `commands_commit_out_of_order`, `commit_before_observed --cases http-plain` | Narrower, as the rule allows | `unrelated_clients_keep_order` checks the order through a shared stream. Like its predecessor, it never asserts that a leader changed. |
| `unchecked_backup old-format` | Narrower, as the rule allows | Incomplete transactions pass, but only after the refusals are asserted. |
| `http_timed_out_commit_loses_position` | As strict | Its replacement checks every offset, and asserts that a transaction was dropped. |
| `lost_nodes_keep_serving --old-join-list` (2), `vanished_tail --reboot` | As strict | They assert the detection. |
| `two_old_disks` (2) | As strict | It asserts the wait, its explanation and every record. |
| `halted_replicas_emptied_early`, `cancelled_keyless_retry_loses_position` | Stricter | They add the refusal, and the trigger or exact offsets. |
| `copy_on_removed_machine` (2), `old_disk_of_first_node --reboot`, `restore_follow --revert-continuity`, `unchecked_backup partial`, `inconsistent_replica --leader` | As strict | The final assertions are unchanged. `old_disk_of_first_node` handles the refusal to grow, but does not require it. |
| `first_history_after_reboot` | As strict | `position_after_reboot` makes the same assertion with the record's position. |
| The cases of old clients (4) | As strict | One test asserts the refusal of protocol 1 and its remedy. |
| `join_while_members_are_down`, `swapped_addresses_strand_member`, `httplib2_resend`, `waiting_batches_block_http_commits`, `timed_out_commits_fill_buffer` | Unchanged | Only their rigs changed. |

## Other changes

| Test | Verdict | Reason |
|---|---|---|
| `revoked_token_recovers_moved_node` | Weaker | One immediate status call replaces 8 s of observation, and the command's refusal is not asserted. |
| `trust_disk_reports_restart` | Weaker | It requires only the text `partition recover`. It checks neither the exit code of `trust-disk` nor the absence of a reported restart. |
| The audit's `P3.chain` | Slightly weaker | Every keyed or conditional predecessor with an unknown outcome is exempt, even if its key was never used. |
| `cancelled_retry_loses_position`, `timed_out_commit_loses_position`, `recover_dry_run`, `join_after_machine_swap`, `join_list_mostly_stale` | Stricter | Each accepts fewer outcomes. |
| `fork_choice_replaces_token` | As strict | It adds only an operator's step. |
| `OrderChecks`, `SnapshotChecks`, the audit's listing rules | Stricter | Retries keep their position, and stats and listings must be snapshots. |
| `RecoveryWorkload` | Stricter | It checks stored positions too. A recovered partition may still report `HISTORY_CHANGED` without a loss. |
| `Workload.issueProbe`, `Payloads` | As strict | The probe must still commit, and every byte is still compared. |

## Not reviewed

The review did not cover the other changed Java and Python tests, the rigs, the simulator's fault injection, or the remaining fault scripts, including the replacements of `upgrade_ends_follows` and `join_with_older_cluster`.
