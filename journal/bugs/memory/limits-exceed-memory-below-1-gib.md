# The limits of a node below 1 GiB added up to more than its memory

Its author found this by adding up the limits, after [the fix for 400 MB](node-of-400-mb.md). No run showed an excess.

**Cause.** Above 512 MiB the launcher gave the heap 35% and as much direct memory, but the JVM's own memory does not shrink with the node. At 520 MiB the limits added up to 587.

**Fix.** The heap grows from 25% at 513 MiB to 35% at 1 GiB. [The decision](../../decisions/launcher.md#sizes-that-add-up) has the options and the measured peaks.

**Test.** `LauncherTest.limitsAddUpToAtMostTheMemoryAtEverySize`. It has not run against the old launcher.
