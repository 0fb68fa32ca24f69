# A new node stayed with a member that could not admit it

An independent tester (a model) started a node whose lowest join address was a removed or cut-off member. It never joined.

**Cause.** Once that address answered as a member, the node called no other.

**Fix.** The other addresses keep taking turns. Every second call still goes to the last member seen, so dead addresses at most halve its calls.

**Test.** `BootstrapTest.nodeJoinsAlthoughItsLowestJoinAddressIsARemovedMember`. The script is `testing/faults/fleet/join_stays_on_unusable_member.py`.

**Cost.** A joining node makes two calls per round instead of one.
