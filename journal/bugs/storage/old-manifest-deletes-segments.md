# A restored manifest made the start delete segments

## How it showed

An independent tester (a model) restored a lost `manifest` from a backup, as the node advised. The start deleted 10 of 14 segments, and then refused the rest.

## Cause

Opening the log deleted every segment that the manifest did not list, before recovery had compared the manifest with anything. By the same trust, a
manifest from before a restart made all later frames count as invalid.

## Fix

No segment is deleted or pooled until recovery has succeeded. A crash never leaves a batch in an unlisted segment, so recovery adds such segments to
the manifest. A batch of a later generation than the manifest's ends the recovery without a change. So do segments in which
no batch has the manifest's salt, as after a copy from another node.

## Tests

`LogDamageTest.oldManifestOfTheSameGenerationOpensTheNewerSegments` and `manifestOfAnEarlierGenerationIsRefusedWithoutAChange` fail without the fix.
The script is `testing/faults/recovery/restored_manifest_deletes_segments.py`.

## Cost and limits

A manifest from before the last start cannot be used, because it lacks the positions that invalidate discarded tails.

## Failures and wrong guesses

The first version kept a descriptor of each unlisted file that it had searched. Later reads then went to the deleted file. `LogCrashTest` found that.
