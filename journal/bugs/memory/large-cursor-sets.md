# Two paths still load all of a stream's cursors

Both bugs are open. The tester of the memory fixes found them, each in 2 of 2 runs.

## A wide transaction after checks of absent cursors (FM1)

A node of 200 MB exits, as it does in release 0.3.0. It did not at 400 MB or 1 GB, in one run each. By reading, `CursorMap.addStored` loads a whole map once it has over 1,024 tombstones, and the write is not charged for that. Dropping the tombstones that the store lacks should fix it. The case is `limits/tombstone_load_exit.py`.

## A delete by prefix (FM3)

It timed out on 1,100 streams with 1,023 cursors each, on a saturated machine. By reading, each delete loads and returns all cursors, and a response that does not fit is refused only after that work. `DeleteListed` needs no cursors in its result. The case is `limits/delete_prefix_with_cursors.py`.
