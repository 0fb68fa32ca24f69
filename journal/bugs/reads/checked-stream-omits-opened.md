# A prefix follow delivered records after a stream's end without `onOpened`

A tester of the core (CR4-1) found this in 4a61d65f. No release had it.

**How it showed.** After one reconnect during its opening, a Java prefix follow gave 1,256 and 1,181 of 3,000 reused names a record without `onOpened`, and none in the control. No record was lost or repeated.

**Cause.** After a possible change of history, each ended stream gets a follow that only checks its position. That follow dropped its start events, so that the application would not see the stream open and end a second time. If the name was used again meanwhile, or a restore had undone a close, it went on as the stream's real follow. All three clients had the mistake.

**Fix.** Such a follow withholds its start events, and delivers them before its first record.

**Tests.** `PrefixFollowGapTest.endedStreamThatGetsARecordDuringItsCheckIsOpenedAgain`, and a test in each of the other two clients, fail without the fix. The case is `answers/prefix_follow_omits_opened.py`.

**Wrong guess.** The existing test of a restore seemed to cover this path, but passed with the stricter handler: its record arrives before the check starts.

**What remains, from reading.** A Java follow with `withManualDemand(0)` that requests records only in `onOpened` never gets that first record. `getFollow(stream).request(n)` still works.
