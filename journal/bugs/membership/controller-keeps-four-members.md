# The controller kept four members

An independent tester (a model) removed one of five nodes. The documented size is three.

**Cause.** A group dropped only members whose replicas had to move.

**Fix.** A settled group that is too large also drops a member of its fullest zone.

**Test.** `PlacementTest.controllerShrinksToThreeMembersInThreeZones`. The script is `testing/faults/leads/controller_keeps_four_members.py`.
