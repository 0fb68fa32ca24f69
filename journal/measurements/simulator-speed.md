# The cost of a seed

100,000 seeds at 0.75 core-seconds take an hour on 20 cores, so I profiled 400 of them at a4f88f39.

## Profile

A third of that short run was the JIT compiler, which a long run does not pay. Of the rest, 6% is outside the simulated processes (the checker and the polled conditions), 10% is the scheduler and the simulated loops,
4% of it the event queue, and about 80% is the product's own code. No method has over 2.5% by itself. An event takes about 4 µs, and a seed has 190,000. So no change of the harness could save more than a sixth.

## JVM options

Three JVMs ran the same seeds side by side on three threads each, on a host with much steal time. This is one run. The figures are CPU seconds per seed.

| Options | Seeds 1-100, whole process | Seeds 101-200, their threads | Seeds 201-300, their threads |
|---|---|---|---|
| As before | 3.15 | 0.895 | 0.865 |
| Transparent huge pages, compact object headers and a large initial heap (chosen) | 2.87 | 0.794 | 0.765 |
| Those, and less inlining (`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=9`) | 2.11 | 0.845 | 0.818 |

Less inlining pays for a few hundred seeds, and `TANDEM_JAVA_OPTS` takes those options. A replica's status no longer opens streams over its two tables that are usually empty, which were 2% of the profile.
