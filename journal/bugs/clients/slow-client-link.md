# A large record never finished on a slow client link

An earlier review found it, and an independent tester (a model) staged it: with 4 MiB at 3 Mbit/s, the commits of both clients and the read of the
Java client timed out after 45 s.

## Cause

While a client uploaded, its `PING` waited behind the frame, so the gateway was silent and the client reconnected and started again. While it
downloaded, the Java client counted only whole frames as signs of life. A read's timeout and the gateway's idle timeout also counted only whole frames.

## Fix

A gateway that has received part of a frame in a tick, and has written nothing, repeats `COMMIT_WINDOW`. Released clients accept that frame at any time. A `PONG`
would not do, because clients match it with their last `PING` to estimate the cluster's time. All three timeouts now count parts of frames. A
read counts only the records of its own follows, so it still times out beside busy ones.

## Tests

`SlowClientLinkTest`, `test_a_read_does_not_time_out_while_its_record_arrives` and `reports/o4_large_record_on_slow_link.py`.

## Cost

Up to ten frames of a few bytes each second during an upload. A commit's timeout still includes its transfer.
