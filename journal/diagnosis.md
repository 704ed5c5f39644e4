# Finding out what is slow, and who sent it

## The problem
A node counted reads by path and timed those that waited. Nothing said which command was slow, who had sent it, or what it had waited for. Tools for Redis found no `SLOWLOG`, `CLIENT LIST` or `INFO memory`. A pipelined read costs under 1 µs, so there was little room to measure it.

## What a read pays
All figures are from two cores of a busy machine. Those of `BenchmarkPacketOf16` are the best of 40 alternating runs, since its medians moved by more than the differences.

| design | a packet of 16 `GET`s, before | after |
|---|---|---|
| An atomic counter for each connection and command, found by name | 2,122 ns | 2,283 ns |
| A plain count of the run of one command, published once for each packet (chosen) | 2,292 ns | 2,301 ns |

On a real node, `redis-benchmark -t get -P 16 -r 100000` took 745 to 1,072 ns of the node's CPU for each read before, and 730 to 1,103 ns after (nine alternating runs; medians 867 and 923).

A read that is answered at once from memory is not timed, so it adds nothing to `usec`. Reads of the disk and large replies are.

A write pays more. `-t set -P 32` on one node took 8.7 to 9.7 µs before and 9.4 to 10.4 µs after (five runs). A profile puts 0.7% in the new functions, and about 2 points more in allocating the pending command, which has grown. The rest is unexplained, and may be noise. A write's words are not copied for the slow log: they are read back from its encoding, if it turns out slow.

One cost was nearly missed. The Go client sent a plain `INFO` every 1,024 commands to ask about the lease, and that would now add up every connection's commands and count the keys. It asks for `INFO perch`, and a node works out only the sections that are wanted.

## The histogram stays ours
`prometheus/client_golang` has no way to count a value several times, and a read counts once for each key.

| one observation | one goroutine | three, on two cores |
|---|---|---|
| `diagnosis/latency.go` | 16 to 17 ns | 28 to 29 ns |
| `client_golang` 1.25 | 31 to 33 ns | 158 to 208 ns |

## Other choices
- **Two thresholds.** With Redis's 10 ms, every write across regions is slow, and pushes the slow reads out of the log within milliseconds. So whatever goes through the log counts as slow from 500 ms on.
- **At most 1,000 entries a second,** after a burst of 128. In an overload every command is slow. The metric still counts them all.
- **The cause is in the field for the client's name,** so that an entry has Redis's six fields. For the same reason `CLIENT LIST` has no field of our own.
- **`CLIENT LIST` takes no connection's lock.** The client that an operator is looking for is often one that does not read, and that one keeps its lock.
- **`CLIENT KILL` stops the taking of commands at once,** and allows 5 s for the replies that are owed.
- **Metrics are by command and by user, but not by both.** A hundred users would make thousands of series at each node.
- **Who sees what.** A user sees its own slow commands, connections and counts. A monitor sees everyone's, with no arguments, and the sums over keys. Only an administrator of all keys sees others' arguments, or kills their connections.

## Tried with real tools
`redis_exporter` 1.45, as a user that may only monitor, over TLS; go-redis's parsers for `SLOWLOG GET` and `CLIENT INFO`; `redis-cli --memkeys`. The exporter logged an error until `LATENCY LATEST` had an answer. `promtool` parses the dashboard's queries, but no Grafana has shown it.

## Missing
`expired_keys`, `blocked_clients` and `avg_ttl` are not counted. `rejected_calls` is 0, and all errors are in `failed_calls`. A miss is a read command whose reply is null, so an `MGET` is one hit. An edge has no `CLIENT LIST`, and passes `SLOWLOG` to some node.
