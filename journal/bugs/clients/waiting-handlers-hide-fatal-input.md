# Many waiting handlers kept a fatal input from running alone

The tester of the clients found this (CT3-9), in the fix for [an isolated attempt that is not alone](isolated-attempt-is-not-alone.md). No release has had it.

**How it showed.** After a fatal input's second death, 16 inputs arrived whose handlers never returned. After seven exits in about nine minutes, no attempt had been isolated.

**Cause.** Lower levels always ran first. A hanging input moves above the fatal one only by outlasting an isolated attempt, and a level with over 8 suspects has none.

**Fix.** Two isolated attempts, at levels 3 and 4, make a dead letter, so level 5 shows that one has failed. From there, the levels with isolated attempts run before the other suspects. Reading the code showed a second case: hanging inputs of the fatal input's own level rise with it for ever if it always starts last. Odd levels now start from the other end.

That alone found no fatal input in 600 s of simulated time. The suspects that a dead host had not started still had an older owner, so its successor took them over at once, and the fatal input only after the host timeout. A new host therefore runs no suspect of level 2 or more until each member has sent a heartbeat or been removed. The test still failed, because the waiting input was read again up to 1 s after that removal, when the others had started. From level 5, an input was then read every 100 ms.

| Option | Verdict |
|---|---|
| Raise the level of every suspect that outlasts its period | Large levels do not wait for lower ones, so those inputs would still start first. |
| Always run isolated suspects first | In the common case, the healthy suspects would wait for two more restarts. |

Neither was built.

**Tests.** `GroupDeadLetterTest.fatalInputIsFoundBesideManyHandlersThatHang`, the tests of the scheduler in Python and TypeScript, and `groups/fatal_input_beside_waiting_handlers.py`. The unit tests of all three languages fail without the priority of level 5.

With Python, that case ended in the dead letter after seven exits. With Java it failed before the reads every 100 ms, and passed once with them, but only one of the two attempts at levels 5 and 6 ran alone. The likely cause, from reading, is that the other suspects are still read up to 1 s apart, so that 8 or fewer of them can count as a level to isolate. The simulator's test later failed too, when an unrelated change moved its timing. A host now gathers for 1.5 s, which replaces the reads every 100 ms, and costs a suspect of level 2 or more 1 s.

**Cost.** After a restart, those suspects wait for the host timeout like the others.

**What remains.** Many hanging inputs of the fatal input's own level take several further deaths, and over 600 s in the simulator. No input can run alone on a host that already runs a handler which never returns. If every host has one at each takeover, the fatal input is not found, and the wait for those handlers doubles with each death. Only stopping a healthy handler could change that, which Java and TypeScript cannot do. The case is open with `--each-start`: seven exits of a Python host gave no isolated attempt, and a healthy input waited 83 s.

| Option | Verdict |
|---|---|
| Count a death beside attempts that have outlasted the period | A slow fatal input would again make a [healthy one a dead letter](isolated-attempt-is-not-alone.md). |
| The dying host names the suspect, and the next new host takes it over before any other input | It is the one to try, but adds shared state, and an inbox outside the assignment, to three clients. |

Neither was built.
