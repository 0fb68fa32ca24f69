# No alert matched a small disk that refused all writes

## Finding

The tester of recoveries (RC9) filled a disk of 1 GiB. Writes were refused at 75% by the metrics, and no rule matched. The tester of outside services saw that `increase` misses the first event of a series.

## Cause

The free bytes included the reserve. No metric showed a stalled disk, a leader that does not serve, or a partition without any running replica.

## Fix

The free bytes exclude the reserve, and the critical rule has no delay. Three gauges and their rules cover the other states. The queries of events count a new series.

## Test

On real processes: `recovery/full_disk_has_no_alert.py`. `MetricsTest` checks that the rules name exported metrics.

## Cost

None.
