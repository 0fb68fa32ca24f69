# The rejected side of a fork keeps its metadata

**Found by** an independent tester (a model), on real processes.

**How it showed.** B's side of a fork raised a retention limit, and the other side changed an unrelated rule twice. The operator chose B's side.
The old limit returned, and retention deleted 100 of that side's 100 acknowledged records, in both runs. Without the unrelated changes, none was lost.

**Cause.** Nodes exchange metadata by its version number alone, outside the controller's log. B therefore adopts the other side's higher version as soon as
it returns. Once B leads the controller, `Plan.encodeLostChanges` takes that copy for changes which its log has lost, and commits it.

**Fix.** The node of the chosen side publishes its copy in a new epoch, so every node receives it whole. I assumed that this copy has all of its own side's token
changes, but a delta overwrites by name, as the fix's tester (a model) showed with `fork_choice_replaces_token.py`. The tokens of the chosen log are therefore laid over it,
and revocations of either side hold (`TokenForkTest`). The retention policy travels whole, so the controller's log decides: a policy that lacks the chosen side's latest
change id is from the other side, and is replaced under a higher version. The rule runs at the choice, which covers a later `recover`, and again in the
next leader, which has applied entries that the chosen node did not know to be committed. No retention round starts before that.

We first wanted to merge both sides. A node holds only a mixture of the two, so that would need whole copies from each side, and a rule for node ids
that both have assigned.

**Cost.** Changes of the rejected side can be lost, as its records are.

**Tests.** `LogForkTest.selectedSideKeepsItsRetentionRulesOnEveryNode`, and `testing/faults/seeds/fork_choice.py metadata`.
