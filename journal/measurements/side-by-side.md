# Side by side

bdb6294, `baseline`, Kafka with fsync, the roofline and the disk, in three rounds on one idle virtual machine with 32 AMD EPYC
cores. The order of the first three entries was rotated. The rows are in the order of the runs, and none is left out.
[docs/reference/benchmark.md](../../docs/reference/benchmark.md) explains the columns.

```sh
options='--reread 1s --drain-timeout 3s'
bin/compare table --rounds 1 --touch-gib 40 "tandem=.@50000,75000,80000,100000 $options" "baseline=../baseline@50000,75000 $options" \
  'kafka@50000,100000 --fsync' 'roofline --seconds 10' 'disk --warmup-seconds 0 --seconds 20 --file-mib 24000'
bin/compare chart <(sed '/^## /,$d' journal/measurements/side-by-side.md) > journal/measurements/latency.svg
```

```
system   offered/s  done/s     p50     p99 worst_p99 per_cpu_s lag_p99 lag_max disk_MB/s steal_s problems
tandem       50054   50053    22.1    30.9      32.0     12012     0.5     3.6       350     1.1        0
tandem       75021   74993    23.8    35.3      37.9     13885     0.6     6.0       522     3.7        0
tandem       80025   79996    23.6    34.8      38.1     15471     0.5     5.1       556     0.5        0
tandem      100035   99983    24.6    38.1      43.0     16693     0.5     9.5       700     0.8        0
baseline     50054   50058    15.9    28.0      42.2     10529     0.6    23.6       348       -        0
baseline     75021   75005    17.4    35.6      53.0     13627     1.1    17.8       519       -        0
kafka        50010   50026    30.7    56.8      71.2     21762     0.9     5.0       334     0.3        0
kafka       100005   99375    36.6   643.1     712.7     33113     3.3    67.6       651     0.1        0
roofline         -  460839       -       -         -     66908       -       -      3040       -        -
disk             -  562272       -       -         -         -       -       -      3711       -        -
kafka        50010   50030    27.3    52.2      73.7     18878     1.0     6.8       335     0.2        0
kafka       100005   99910    44.0    77.8     100.9     38740     1.9    10.8       654     0.3        0
tandem       50054   50054    21.1    29.7      31.4     14013     0.5     5.0       350     0.1        0
tandem       75021   75000    23.2    33.5      36.1     15536     0.5     5.3       522     0.3        0
tandem       80025   79995    22.5    32.4      35.8     16894     0.5     5.3       556     0.2        0
tandem      100035   99984    24.2    36.4      40.2     17651     0.5     5.4       700     0.3        0
baseline     50054   50060    15.5    27.4      42.5     11137     0.5    12.4       348       -        0
baseline     75021   75008    17.7    47.9      96.3     13565     1.1    22.3       519       -        0
roofline         -  504005       -       -         -     73839       -       -      3327       -        -
disk             -  512727       -       -         -         -       -       -      3384       -        -
baseline     50054   50057    15.7    29.6      49.2     10717     0.5    20.7       348       -        0
baseline     75021   74993    17.2    37.6      57.3     13479     1.1    18.2       519       -        0
kafka        50010   50007    24.3    45.1      54.3     20051     0.9     4.8       336     0.3        0
kafka       100005   99872    37.9    90.1     130.6     35257     2.0     7.3       655     0.2        0
tandem       50054   50054    21.9    31.1      35.3     12230     0.5     4.5       350     0.4        0
tandem       75021   74995    23.4    34.8      36.9     14779     0.5     5.5       522     0.8        0
tandem       80025   79997    23.0    33.0      36.9     16328     0.5     5.0       556     0.2        0
tandem      100035   99991    24.5    37.1      40.2     17591     0.5     5.8       700     0.4        0
roofline         -  506035       -       -         -     80019       -       -      3334       -        -
disk             -  564696       -       -         -         -       -       -      3727       -        -
```

- **Tandem sustains 100,000/s, the highest rate tried, in all three runs.** `baseline` sustains 50,000/s but not 75,000/s, and Kafka not 50,000/s.
- **This disk never slowed down**: no window of Tandem had a mean write above 0.24 ms. That, and no change of the code, is the
  likely reason for the difference from the runs below. On another machine half an hour later, writes took 9 ms after 20 s at 100,000/s.
- Kafka needs about two thirds of Tandem's CPU at 50,000/s, and half at 100,000/s.
- An exchange wrote 6,961 to 7,010 bytes, which is 1.10 to 1.11 times its payload on three replicas.

## The same with a slower disk

809b1d5 on another day, with the disk measured for 30 s.

```
system   offered/s  done/s     p50     p99 worst_p99 per_cpu_s lag_p99 lag_max disk_MB/s steal_s problems
tandem       50054   50056    22.0    31.1      34.6     12146     0.5     5.1       350     1.0        0
tandem       75021   74998    25.1    44.3      53.8     13158     0.7     7.1       522     8.9        0
tandem      100035   88094    98.3 10420.2   12976.1     15894     0.7     7.8       619     0.9        0
baseline     50054   50054    15.9    33.8      59.4     10313     0.6    19.8       348       -        0
baseline    100035   91141    48.4 10158.1   11993.1     13926     2.3    33.8       629       -        0
kafka        50010   50016    32.1    57.9      66.6     18554     1.2     7.1       334     1.8        0
kafka       100005   98865   217.1  1278.0    1384.5     33566    16.1   109.1       646     0.2        0
roofline         -  432167       -       -         -     66129       -       -      2853       -        -
disk             -  202272       -       -         -         -       -       -      1335       -        -
kafka        50010   49993    30.7    53.5      68.1     18023     1.2     7.5       334     1.6        0
kafka       100005   99865    37.6  1318.9    1646.6     37919     4.0    74.8       654     0.2        0
tandem       50054   50056    21.6    30.0      32.4     12897     0.5     3.9       350     0.2        0
tandem       75021   74999    23.9    35.6      39.9     14232     0.6     6.1       522     2.6        0
tandem      100035   86476   121.3 11403.3   13172.7     17036     0.6     7.2       607     0.3        0
baseline     50054   50057    15.9    30.3      46.9     10355     0.6    14.1       348       -        0
baseline    100035   91145    23.7  8978.4   10682.4     15153     1.9    29.2       630       -        0
roofline         -  542473       -       -         -     74261       -       -      3584       -        -
disk             -  261969       -       -         -         -       -       -      1729       -        -
baseline     50054   50058    18.6    37.6      47.6      9083     1.6    25.6       348       -        0
baseline    100035   83041    96.3 14549.0   17432.6     13879     1.8    30.9       574       -        0
kafka        50010   50012    27.8    49.9      69.6     18369     1.1     7.1       335     0.2        0
kafka       100005   99514    36.6  1671.2    1802.2     37156     6.3    84.0       652     0.1        0
tandem       50054   50059    22.4    32.4      37.6     11283     0.6     5.5       350     6.3        0
tandem       75021   73475    25.0   839.7    1163.3     15334     0.6     6.7       514     1.5        0
tandem      100035   99985    26.1    46.1      51.7     15743     0.7     7.3       700     8.1        0
tandem      130019  101857   473.1 13566.0   16646.1     17712     0.8     9.5       716     0.8        0
roofline         -  464908       -       -         -     68320       -       -      3069       -        -
disk             -  278333       -       -         -         -       -       -      1837       -        -
```

- **Tandem sustains 50,000/s in all three runs**; `baseline` does in two, and Kafka in none. 75,000/s held in one run, missed by
  4 ms in one, and met a slow disk in the third.
- **Above that the disk decides.** Its 5 s windows were 444 to 3,348 MB/s, and the slow ones allow 68,000 exchanges/s
  ([roofline.md](roofline.md)). In every window of Tandem with a p99 above 1 s, a write took 5 to 11 ms instead of 0.2. The one run at 100,000/s
  that the disk spared had windows of 41 to 52 ms. The short drain timeout left exchanges unfinished in most collapsed runs.
- **Kafka's runs at 100,000/s never met a disk that slow** (at most 2.1 ms per write), so those rows do not compare like with like. Their second or third
  window was the worst each time, and at 50,000/s the fifth in two runs. A 2 GB segment fills at about those times, so rolling it is
  the likely cause. That was not tested, and other segment settings might give Kafka a better tail.
- **Kafka uses less CPU**: two thirds of Tandem's at 50,000/s, and under half at 100,000/s. It serves no follows and keeps no offsets per stream.
- Against `baseline` at 50,000/s, Tandem carries 18 to 25% more exchanges per CPU-second, and its p50 is 4 to 6 ms higher.
- The roofline overwrites 12 GiB, which the host absorbs, so its rate shows the CPU's limit and not this disk's.
