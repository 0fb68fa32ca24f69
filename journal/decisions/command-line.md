# The data commands

Times include the JVM's start. They are single runs against 3 local nodes on a shared 32-core machine
with a load average of 10 to 50, so they locate gaps and are not benchmark results.

## Input of `commit`

A misspelled `expected_offset` or `idempotency_key` that was ignored would write a wrong record, so
unknown and duplicate fields fail their line. Lines are split before they are parsed, so one bad line
cannot desynchronize the rest. The parser streams tokens: a tree of a 100 MiB line of `[],` would take
many times that. Empty keys and unpaired surrogates are refused, because the client would take the first
as "no key" and encode the second as `?`.

Two small inputs were rewritten in 54 ways that editors and exporters produce, and none was misread
silently. Two findings led to changes: `4.0` now counts as an integer, and a file with only carriage
returns gets an error that names the line ending. Numbers in strings stay errors.

The client's blocking `commitWhenWritable` was the first choice for back pressure. Reading the client
showed that it could wait forever: a transaction with an unknown outcome keeps its buffer space until it
is resolved. `commit` now waits for space for one timeout, and then lets lines fail.

## Output of `read` and `follow`

The client's handlers run on the command's own thread, which flushes whenever no handler is ready. That
needs no lock and no flush timer, and a slow reader withholds credit. The client's default executor was
avoided because it starts a thread for each blocked handler.

A write notices a closed pipe, but `follow a | head -1` on an idle stream never writes again. A thread in
`poll(2)` on standard output ends it.

## Times

| Command | Input | Time |
|---|---|---|
| `commit` | 1,000,000 small exchanges, 40,000 senders | 13.5 s |
| `commit` | 500,000 small exchanges, one sender | 5.3 s |
| `commit` | 100,000 keyed 2 KB exchanges; then all again as duplicates | 3.6 s; 2.3 s |
| `stat`, `streams` | 40,000 streams | 1.5 s, 1.1 s |
| `read` | Two dense streams on disk, first version | 586,000 to 751,000 records in 60 s |
| `read` | Two dense streams on disk after a restart, with the log's chunk cache | 400,000 records in 2.4 s |
| `read`, `follow` | 40,000 streams of 50 records on disk, first version | 1,560,000 and 1,746,000 records in 60 s |
| `read` | The same with the chunk cache and more read threads, but confined to 12 overloaded CPUs, where the first row took 36 s | 431,000 records in 25 s |

Cold reads were the worst gap, and the cause was not in the command: thread dumps of the nodes showed one
direct-I/O read per record, one after another. The chunk cache fixed dense streams. Scattered records
still cost one read each, and no gain has been shown for them.
