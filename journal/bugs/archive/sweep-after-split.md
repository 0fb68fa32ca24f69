# A split's child deleted the last copy of archived records

The tester of the archive's fixes (FA4) found it. After a split and a return to old disks, one damaged response or a full bucket lost 50 of 50 records.

## Cause

A sweep noticed only the missing objects of its own directory. The missing one was in the parent's, and its substitute in the child's. The search also gave a candidate up for the whole term after one damaged response.

## Fix

Before a leader answers a sweep, it lists the other directories that its index refers to, and refuses if one lacks an object or cannot be listed. Each inventory reads the unreadable candidates again.

The tester suggested that the leader refuse until one inventory of its term is complete. An inventory waits behind a refused upload, so a full bucket could then have stopped the deletions that empty it. It would also miss an object that vanishes later in the term.

## Tests

`ArchiveHistoryTest.childOfASplitDeletesNothingWhileAnObjectOfItsParentIsMissing` and `searchRepeatsTheReadOfACandidateAfterADamagedResponse`, and `outside/sweep_after_split_deletes_last_copy.py`.

## Cost

A child lists each ancestor's directory that it refers to, at most once in 20 ms for each object there. A candidate with a damaged block is read at each inventory. Its intact records are not copied, but it is not deleted.
