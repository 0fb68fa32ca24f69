# Rewinds starved consumers that poll, and slowed wide reads for good

Independent testers (models) found these.

| How it showed | Cause |
|---|---|
| An iterator that was polled every 2 s never got a record, in Java and Python | A poll only reopened the rewound follow, and the records were dropped again 1 s later |
| After one pause of 4 s, a read of 100,000 streams printed about 300 records a second | Its prefetched follows were rewound after 1 s. Fetching them singly took so long that the later ones were rewound too. |
| One busy stream of a Python set starved the others | The ready queue rotated only if the stream had a second record |
| Tiny records took ten times the Python delivery budget | Credit counted frame bytes, and a decoded record takes 384 more. Java had the same mistake, with 128. |
| A Python follow from `last(sys.maxsize)` was silent | The count was taken for a start offset, so the first credit was 0 |

## Fix

Records are dropped only while half of the budget is in use. The slow follows then share a quarter of it, and each keeps the start of its queue.
If even their first records do not fit, those that have lost everything most often go first, so a polling consumer outranks every abandoned one in
the end. The first of them keeps a record of any size, whose excess does not count against the credit.

Java handlers that wait for a thread now count as slow once the client has had no credit for 250 ms while it has a read or an iterator. They could otherwise fill
the budget, and block those. The first version asked whether the dispatcher's queue had not moved for 1 s. An independent tester (a model) showed that a queue that moves
every 400 ms still made a read time out; `aSlowQueueOfHandlersBlocksNoIterator` and `clients/read_beside_queued_handlers.py` cover that.

Python grants an eighteenth of the free budget as credit, which covers the smallest frames. Java divides by the average of recent frames, since the
worst case would leave only 5 MiB in transit. A change from large to tiny records can therefore exceed its budget once, by up to six times.

| Other option | Why not |
|---|---|
| Keep the rule of 1 s, and retain one record | A polling consumer gets one record per poll |
| Hand the first record to the consumer, outside the budget | 1,000 polled iterators of 1 MiB records would take 1 GiB |
| Drop the oldest records first, or the newest | The same pollers lose every time, or abandoned consumers keep their share |

## Tests

In `ClientFollowTest`: `keepsTheRecordsOfAStalledConsumerWithinTheBudget`, `servesEveryPollingConsumerOverTheBudget`, `aPausedReadFetchesEachRecordOnce` and
`handlersWithoutAThreadHoldNoMoreThanTheBudgetAndBlockNoIterator`. In `test_follows.py`: their equivalents, `test_the_streams_of_a_set_take_turns`,
`test_small_records_stay_within_the_budget` and `test_follows_from_the_largest_count`. The fault cases are
`polling_consumer_starves.py`, `wide_read_stays_slow.py`, both on set starvation, `delivery_budget_small_records.py` and both on `last`.

Two tests pinned the old rule, and now create pressure on the budget: `anIteratorResumesAfterItStalledAndEndsOnDelete` and
`test_a_stalled_follow_of_a_deleted_stream_is_whole_or_fails`.

## Cost

Stalled consumers can keep half of the budget for any time. A Python client has at most 1.8 MiB in transit with the default budget.
A Python set that caught up on 1,000 streams of 2 KiB records took 76,000, 89,000, 68,000 and 66,000 records a second, and the client of the last release 70,000, 89,000,
92,000 and 96,000, in alternating runs on a busy machine.
