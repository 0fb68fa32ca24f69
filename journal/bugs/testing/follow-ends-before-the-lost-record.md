# A fault case resumed from the wrong position

**Found by** a run of all fault cases on 4a61d65f, on a busy machine.

**Symptom.** `seeds/vanished_tail.py --reboot --snapshot` reported that a follow which resumed after a lost record got no `HISTORY_CHANGED`.

**Cause.** The script takes that position from the last event of a follow, which it closed after 2 s of silence. The failed run had resumed after offset 4, and the lost record had offset 5. So that follow had ended without the record, most likely by that timeout, and the node's answer was right.

**Fix.** The follow stays open until its node loses power. The case does not count as staged unless the position is that of offset 5. Its checks are unchanged, and it passed in one run.
