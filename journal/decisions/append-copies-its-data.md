# `append` copies its data, and checks its text

The Java builder kept the caller's array until `build`, so an array that was refilled between two appends stored its last content twice. It also
encoded record text, headers, prefixes and command arguments with `String.getBytes`, which stores `?` for an unpaired surrogate.

`append` now clones the array, and every string is checked. The table has the thread CPU time to build one exchange of 64 and 2,048 bytes, in three
alternating runs, each the median of seven passes of 300,000.

| Result | Before | After |
|---|---|---|
| Bytes | 1,060, 1,095, 1,065 ns | 1,426, 1,475, 1,364 ns |
| ASCII text | 1,467, 1,456, 1,434 ns | 1,436, 1,427, 1,408 ns |

The copy costs 0.35 µs, which is 5% of one core over all clients at 150,000 exchanges a second. That seemed too little for a second method, which was a wrong guess:
the JSON parser runs inside nodes, and its test of allocations per large record failed. So `appendWithoutCopy` keeps the old rule, for the parser and the benchmark.
Only documenting the old rule was rejected, because the default would still acknowledge wrong data. If the cost ever matters, `append` can
write the record's final encoding, and the frame can be assembled from those pieces, which removes the copy in `build`.
