# A client left a gateway that was opening its follows

**Found by** `FollowRecoveryTest`, which failed after unrelated changes to its random sequence. It failed in 14 of 40 seeds: the client reconnected although over 10,000 of its short follows had opened since the first refusal.

**Cause.** A client [leaves a full gateway](../reads/follows-without-room.md) if its retries make no progress for 0.4 to 0.8 s. Those retries queue behind the follows that it has not sent yet, so a bulk open could use up that time.

**Fix.** Both clients count a refusal only while no follow waits to be sent. All 40 seeds pass. A first attempt took a fall in the number of waiting follows for progress.
Probes in flight lower that number too, so a client in `FollowPlacementTest` never moved.

**Tests.** That test with 300,000 follows, and the Python client's `test_stays_on_a_refusing_gateway_until_a_bulk_open_has_ended`.

**Cost.** A client leaves a full gateway later by the time that it takes to send its opens, about 0.4 s for 100,000 in the simulator.

**A correction.** On a full uplink, the retries themselves wait to be sent, so refusals can go uncounted. An independent tester (a model) saw a Python client with an uplink of 3 MB/s stay for 50 s in one of five runs,
and did not prove that this was the cause. A bulk open now means at least 512 waiting follows. `test_leaves_a_refusing_gateway_while_an_open_waits_for_the_socket` fails without that.
