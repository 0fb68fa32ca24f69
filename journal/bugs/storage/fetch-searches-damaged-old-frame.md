# A fetch searches a damaged frame of format 4 once per record

`cleaner_stalls_on_old_frame.py` and `old_frame_damage.py --all-replicas` showed it on 696128c4, on an overloaded machine.

A follow stayed at 3,524 of 10,000 records for over 60 s, also after the status had become healthy. A new follow then got all records within 10 s. Five more runs of the first case, with a timeout of 45 s, all showed such pauses.

Thread dumps of the leader showed one fetch in `RangeVerifier.searchBackward` throughout. A fetch plans its locations at its start. Records of format 4 have no checksum in the index, so each is verified by its frame, here one of 3 MB.
`VerifiedFrames` remembers only intact frames. For each record the fetch thus searches the damaged frame again, fails, and then finds the copy that the repair has made meanwhile. It therefore never stops at a damaged record, and sends nothing until it has read thousands.
The second case was not traced, and has the same data and a similar pause.

**Fix.** After one record of a part has moved, the fetch looks up the current location of each later record before it reads the old one. A part of 128 records thus searches the frame at most twice.
Remembering damaged frames was not built: a faulty read can pass, and a node without peers would then never read those records again.

**Test.** In `DiskFetchTest`, 100 repaired records cost 1,213 reads without the fix, and fewer than 48 with it. `old_frame_damage.py --all-replicas` then passed, in 75 s of its 90 at a load of about 100 on 32 cores. It still repairs 30,000 records one by one.
