# An isolated attempt runs beside the fatal input

The tester of the groups' fixes found this (FC2), in all three clients. No release has had it.

**How it showed.** A healthy input of 60 s had seen three deaths. Another input then killed its host 22 s after its start, twice, and the healthy one became the dead letter.

**Cause.** The scheduler waits one period for the running attempts, and then starts the suspect anyway. That attempt still counted as isolated.

**Fix.** An attempt is isolated only if no other runs at its start. With that alone, a hanging handler that always starts first would hide a fatal input for ever. So an attempt that outlasts its isolation also raises its level by 1. Lower levels run first, so the fatal input comes to run alone.

**Tests.** `suspectThatStartsBesideASlowFatalInputIsNotBlamed` and `fatalInputIsFoundBesideAHandlerThatHangs` in `GroupDeadLetterTest`, `test_suspect_beside_a_running_attempt_is_not_isolated`, `attempt-scheduler.test.ts`, and `groups/isolated_attempt_is_not_alone.py` in three languages.

**Cost.** Beside slow handlers, a fatal input takes more deaths to find, and the period doubles with each. The period of an input that has outlasted its isolation is four times as long at the next death.
