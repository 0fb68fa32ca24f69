# A node with a long zone name neither joined nor exited

An independent tester (a model) gave a zone 300 characters.

**Cause.** Only members checked the length, and the node repeated its refused call.

**Fix.** The start checks the lengths of `--zone` and `--advertise`.

**Test.** `ServerOptionsTest.zoneThatNoMemberWouldAcceptIsRejected`. The script is `testing/faults/leads/small_contract_checks.py`.
