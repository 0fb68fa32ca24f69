# Two releases misread each other's announcements

**Found by** an independent tester (a model), who upgraded the nodes of a moved cluster one at a time. The first node's `status` advised `partition recover`, or said that its
peers may be a copy. Two nodes of 8fe76806 stored an incarnation id that no node had: the true one, shifted by a byte. The cluster was healthy again once all were upgraded.

**Cause.** A member without a majority calls its join list outside any session, so no handshake compares the versions. We had added a byte to the middle of that call's body.

**Fix.** The body's field is named after the message version, so each release refuses the other's request. `status` reports such a refusal, and advises upgrading all nodes.
A version inside the body was rejected, because the released build would not check it. There is no cost.

**Tests.** `AnnouncementTest`, and `testing/faults/operator/mixed_releases.py`, which also checks the advice.
