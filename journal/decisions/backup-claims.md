# A running backup has a claim, and no lock

## Problem

Two jobs of `create` and `prune` [broke the only backup](../bugs/backups/prune-breaks-overlapping-backup.md), and [later backups inherited damage](../bugs/backups/damaged-object-is-reused.md). A target offers no conditional write, and a command can pause or die at any step.

## Overlapping jobs

Only the last option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Check the objects again after the manifest | A prune that has already listed deletes them after that check. |
| Protect every name after the latest manifest | The running backup may build on an older one, and has no name before its first object. |
| A renewed lock, as the review proposed | A paused prune goes on deleting after its lock has expired. A dead job blocks the others until then, and the machines' clocks must agree. |
| **A claim with the backup's number and its base** | Chosen. A later backup ends a dead job's claim, so no timeout is needed. |

`create` writes its manifest and then reads its claim, and `prune` deletes a claim and then reads the manifests, so one sees the other.
We first wanted a repeat to keep the interrupted backup's number. Its claim would then have kept the previous backup through the next `prune --keep 1`.

A command of release 0.3.0 neither writes nor reads claims. Against its `prune`, a new `create` has only the check after its manifest.

## Damage in reused objects

| Option | Verdict |
|---|---|
| Read all of them in each `create` | Every increment would pass the whole backup through one machine. Damage after `create` would still need `verify`. |
| Read each once, in the next `create` | The same for each day's records of a large cluster. The store already checks a digest of each upload. |
| **Read a random 256 MiB, and let `verify` mark what it finds** | Chosen. A small target is checked whole, and a large one is repaired by the first `create` after `verify`. |
