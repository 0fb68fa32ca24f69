# Many size rules exhausted the heap

An independent tester (a model) found that 300 to 1,000 `max_bytes` rules stopped two of three nodes of 200 MB, also after a restart without load.

## Cause

The state was rules times partitions, at up to 16 KB for each pair. Each leader kept every range's decoded histogram, its own copy of the ranges and a pass for
each range. The controller's leader kept every partition's histograms, even for rules that were far below their limits.

## Fix

- A poll returns only totals, which the coordinator sums on arrival. It then asks for the histograms of the rules that exceed their limits, as many as fit
  half of `client-buffers`. The others take turns. It repeats each rule's last cutoff in every permit, because a leader takes a size cutoff only after a checkpoint, which a turn could always miss.
- A leader keeps its histograms encoded, and they share one resolution, as the stored ones now do. Merged bytes count as older, so a coarse histogram can only keep more.
- All partitions share one copy of the ranges. A range without records or without anything to trim gets no pass.

## Test and cost

`RetentionIndexTest.histogramsOfManyRulesShareOneResolution`, `RetentionTest.sizeLimitsBeyondOneRoundTakeTurns` and `storage/many_size_rules.py` cover it.
With 1,000 rules that were all exceeded, the live heap was 29 to 34 MB in one run. In another, the sampled rules were enforced, and two nodes outlived the third.

A round with an exceeded rule has three polls instead of two, and idle partitions repeat their totals. With 1,000 exceeded rules, 48 partitions and 200 MB, a rule's turn comes
every ninth round. A leader still holds a few hundred bytes for each rule that has records in its partition. The poll and the report have new layouts in message version 7.
