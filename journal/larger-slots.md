# Fewer slots, and the leader's way out

## The problem
On 30 machines at 100,000 writes a second, the log had 13,300 slots a second, of 7 writes each. Each origin sealed a batch in every round, so slots and the leader's incoming packets grew with the origins.
At 275,000 the leader's way out gave way before any applier did. It sent seven copies of the log, 219 MB a second, and half of the nodes had a slot 541 ms after it was ordered, where 40 is the limit.

## A budget of slots
Every node sees in the log how fast each origin writes. From that it works out the shortest gap between an origin's batches at which all together make about 5,000 slots a second (`policy/batching`).
The gap counts from the last batch, so a lone write leaves at once. It is at most a sixteenth of the least time that distance lets this origin's writes take, and zero if that is under a round.

Simulated on `kestrel`, with stop times and one seed: `go test ./internal/lab/sim -run ExperimentSlots -experiments -v`.

| nodes; writes a second | slots a second: before | after | messages a second into the leader: before | after | write p99, ms: before | after |
|---|---|---|---|---|---|---|
| 5; 25,000 | 5,000 | 5,000 | 6,300 | 6,300 | 278 | 278 |
| 30; 25,000 | 25,000 | 6,000 | 31,200 | 12,800 | 286 | 289 |

On 30 machines at 100,000 writes a second, 13,300 slots became 4,300, and the leader's loop went from 0.46 cores to 0.32. Those are single runs on different hosts, with the other changes below and a quicker applier.

The simulator's origins write evenly and have a round each millisecond, so it overstates the gain: real ones made 9,000 slots a second at that rate.

| option | why not |
|---|---|
| The leader merges origins' batches into one slot | It would cost no latency, and hold for any number of origins. But the ledger, notices, recovery and salvage all go by one origin for a slot, and it needs a level. Not built. |
| A gap by the number of members | One busy origin among 30 would wait for nothing. |
| A gap steered by the rate of slots | That is a loop with a delay of a round trip. Commands' rates do not depend on the gap. |
| Seal at a size, of the log's rate over the budget | The same slots, but a batch's time to fill varies: by arithmetic, 14 ms at p99 where the gap is 6. |
| A budget of 4,000 or less | At 25,000 writes a second, write p99 would pass its limit of 290 ms, again by arithmetic. |

**The bound is not quite independent of the origins.** From about 50 busy ones on `kestrel`, the sixteenth binds, and slots grow again at about 110 a second for each. Origins that send notices, which only clusters under 20 nodes do, still seal in every round.

## One copy for each region
A first reader passed its voter by only while most other voters were current. That was meant to tell a slow voter from a late leader, and it cannot: a slot is chosen once most voters have it, so most are always current.
A first reader now times the other voters' receipts against the leader's own reports, which the log does not delay (`feeding/fullleader.go`). While most have lately been late, a second copy comes from another voter, or not at all.

In the simulator the leader had room for six copies, and two voters were late for a second.

| | the leader's copies, 5 s later | write p99, ms, in six seeds |
|---|---|---|
| before | 7.0 | |
| second copies come from another voter | 5.0 | 368 to 383 |
| **and the voter is no longer blamed** | 5.0 | 305 to 339 |

So a copy by way of another voter costs every write about 60 ms, since stop times are planned for the last reader. That is why the rule is not simply "never twice from the leader".

On 30 machines, with writes paced, one region still took a second copy for a whole run. The pace kept the leader's queue too short to count as late. So the leader is also spared while over a third of the nodes hold writes back.

A wrong turn: at first the leader seemed to send one voter the log again and again. The test's filter had delayed each message by itself, which reorders a lane, and every gap brought a rewind.

## The floor of the leader's bytes
These are for real batches of `steady`, of 55 commands each. Times are from a busy machine.

| for each write | with tokens | with sessions | ns to compress | to expand |
|---|---|---|---|---|
| as it is | 166 bytes | 151 | | |
| S2 | 124 | 97 | 230 | 70 |
| **S2, better** | 122 | 95 | 700 | 70 |
| zstd, fastest | 116 | 91 | 1,500 | 220 |
| what is random in it | about 84 | about 68 | | |

zstd gains 5%, for three times the work at every node. It was not built. Parity and headers add 12% between regions.
So five copies of 275,000 writes are 170 to 190 MB a second with tokens. Two designs would lower that, and neither was built:
- **A voter relays for another.** On `kestrel`, `apn` would be 8 ms later by way of `usw`. That saves one copy, and hangs two regions on one machine.
- **Origins send batches to every voter, and the leader only orders them.** That saves four. But the log would then wait for the slowest of 120 links, and not of four.

## What each stage costs
Five nodes at 275,000 writes a second (`lab/cases/writes.sh`), b722a490 and f8947af0 in turn, on one machine. Only the changes in the second table act there. Each figure is one run of 15 s, and all are void as measures of reads, since the host made the generator late.

| | data in memory: before | after | on disk: before | after |
|---|---|---|---|---|
| write p99, ms | refusals; 307 | 296; 296 | refusals; 419 | 300; 391 |
| a follower's memory, MiB | 3,450; 2,940 | 2,103; 2,031 | 3,182; 2,951 | 2,005; 2,047 |
| it writes, MiB a second | | | 119; 117 | 93; 92 |
| the leader's loop, µs a write | 1.1; 1.2 | 1.2; 1.3 | 1.3; 1.3 | 1.3; 1.2 |
| its sending thread | 1.3; 1.4 | 1.5; 1.5 | 1.5; 1.3 | 1.3; 1.4 |

**So with five nodes neither thread is measurably quicker.** The gain is in memory and on the disk. We think that the old map kept each compressed form for a collection or two beyond its command, and that the heap's goal multiplied that. No heap profile was taken.
An earlier sitting, on disk with 5 million keys, went the other way: 214,000, 275,000 and 266,000 writes a second were carried before, and 249,000, 225,000 and 167,000 after. The nodes had cores to spare, and we suspect the shared disk. That was not traced, and did not repeat.

On 30 machines the leader's sending thread went from 3.0 to 1.9 µs a write, and its loop from 2.4 to 2.2, in single runs on different hosts. **Both miss the aim of 1.5.**

| change | what it removes |
|---|---|
| A write carries its compressed form (`wire.Packing`). A shared map had found it by a weak pointer, for each copy. | Those look-ups were 11 to 13% of the sending thread on 30 machines, and 8 to 15% of the receiving one. |
| From level 5, that form is what the log saves. | 44 to 56 bytes fewer for each write, twice: in Pebble's write-ahead log, and in its file. |
| A bundle is made where its parity needs it, and a batch of messages in memory that is used again. | Two copies of five go, and so does clearing 166 bytes for each write and link. |
| Release looks up each holder's receipt once in a round (`release/memo.go`). | 90 to 36 µs for a round of 30 nodes: `BenchmarkARoundOfThirtyNodes`. |
| A batch is fetched into the cache before it is parsed. | The misses were 4 to 9% of the leader's loop. |

**Fewer reports were tried, and not kept.** With the inner circle's reports a gap apart, a voter of 30 sent 3,900 a second for 6,200, and write p99 rose by 2 to 5 ms, past its limit. No run had shown those packets to be the bottleneck.

## What is left
- **The leader of 30 still sends 16,000 to 20,000 packets a second,** and a voter 14,000. In the simulator half of their messages are reports.
- **A voter whose applier is 16,384 commands behind stops taking the log,** so its readers are late with it until they pass it by. It could pass on what it has not yet run, but its own reads would then wait for marks where they are now forwarded. That was not tried: the slow voters of one run on 30 machines carried a fifth less than the log for over ten seconds, which no buffer would cover.
- **The log is still written twice.** Plain segments would save that, but every defence against a damaged log is built on Pebble's files.
- **A write still crosses a link in four copies in memory:** the message, its clone, the shard and the packet. Sealing and the system call are two fifths of the sending thread, and are its floor.
- **The planner stops the leader's loop for about 8 ms, twice a second.** Most of that is `narrow`, which searches the samples under some hundred prefixes. No test of the evidence prunes that search exactly.
- **A busy voter of 30 has 1,800 rounds a second,** since stop times wake it between its naps.
