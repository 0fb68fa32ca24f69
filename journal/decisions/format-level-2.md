# Format level 2, and when a directory gets its number

## The problem

The manual promises a rolling upgrade from release 0.3.0, and says that versions without the cluster's level can no longer join once it is raised. So they can until then. Release 0.3.0 rejects every unknown field, row and message, and several fixes of release 0.3.1 need new ones.

## The options

| Option | Result |
|---|---|
| Raise a directory to format 9 when it is opened, as every earlier release did | No node could go back after its first start, so a bad rollout could not be undone. Rejected. |
| Keep the number 8 for ever, and rely on the level in the metadata | Release 0.3.0 would open a directory with unknown values, and fail with a decoding error instead of naming both formats. Rejected. |
| Raise the number just before the metadata with level 2 is stored | Chosen. `StoredMetadata.writeMetadata` is the only writer of that copy, so joining, founding and `cluster upgrade` all pass through it. |

One level covers all fixes of the release, because each level needs an operator's command and a test of its predecessor.

A follower can receive a row of level 2 a moment before it stores the metadata with that level. Release 0.3.0 would then open its directory, but gets no session, which `UpgradeTest.olderBuildThatHasNotStoredTheRaisedLevelGetsNoSession` shows.

A new cluster used to start at the level of the build's constant. It now starts at the founder's own highest level, so that the simulator can form a cluster at level 1.

## Tests

`DataFormatTest.previousReleaseCanOpenItsDataUntilTheFormatLevelIsRaised`, and `UpgradeTest.viewsHaveTheLevelOfThePreviousReleaseUntilTheCommand`.
