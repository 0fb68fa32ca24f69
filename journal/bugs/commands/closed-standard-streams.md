# `safe-to-stop` exited with 0 for an unsafe node if its output was closed

**Found by** an independent tester (a model), as a lead.

**Cause.** Every command ended with 0 at a closed pipe, as `read | head` should. That hid the answer of `safe-to-stop`, and ended `partition recover` after its plan.

**Fix.** A one-line result is dropped, and the command goes on to its own exit code. `AdminCommandsTest.nodeIsSafeToStopOnlyWhileTheOthersRun` covers it.

**A closed standard input** made `commit` read the JVM's module file, which had received descriptor 0, and print 933,921 errors. The launcher now keeps that
descriptor occupied, so the command reports one read error. `LauncherTest` covers it. Neither fix has a cost.
