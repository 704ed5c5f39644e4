# The last review: code and changed tests since 6106633

The reviewer wrote none of the code, and read the changes to the protocol, the transport, the store, the read path and the edge through ece6d7a. Scheduled backups were left out.
**No run had a lost write, a fork, a wrong answer, a crash or a data race.** All ran once, on four shared cores of a busy machine, so they say nothing of speed.

## On real processes
The four runs with three voters used TLS, datagrams of 8 KiB and data beyond memory. Each value that was read was checked byte for byte, and against the acknowledged writes. So was each `DBSIZE`.
Their faults were drawn from kills, stops, pauses, an emptied disk, 2% loss, a lower MTU and a black hole.

| run | commit | checked | result |
|---|---|---|---|
| `blackbox`, `bulky`, with each start drawing this build or 6106633 | 3078bd8 | 455,000 writes, 5.8 million reads | Passed. Of eight leaders that paused in turn, one cost 1.35 s. |
| three voters | c81e8dd | 660,000 writes, 2.7 million reads, 90 counts | right |
| the same, with one core each | c81e8dd | 647,000, 1.9 million, 49 | right |
| the same, with a quota of half a core each, and an edge | 52f27ec | 250,000, 568,000, 33 | right |
| the same, under the race detector, with an edge | 52f27ec | 91,000, 717,000, 127 | Right. Four requests or pipelines were unanswered after 40 s. The nodes were starved, but we did not confirm that as the cause. |
| pipelined reads of a restricted user, against the same reads one by one | 52f27ec | 85,000 replies, and 423 malformed pipelines | the same replies |
| `perch verify`, 2 minutes, seed 1 | ece6d7a | 20 faults | every promise held |
| removing a Sentinel master: abandoned, the leader, and killed as it leaves | 52f27ec | redis-py's counters | Exact. Each orderly move cost its client 2.1 s and one closed connection. |

The race detector's nodes were too small to reuse the buffers of mutations. An earlier run is void: it killed a second voter while the first was still empty.

## Changed tests
| test | verdict |
|---|---|
| the flood of hellos, deleted | Put back, and [open again](../bugs/hellos-evict-a-caller.md). |
| `TestR15AnOldDiskThatWentOnAloneYieldsToReturnedNames`, given an upgrade | Its first form is back, and [that case is open again](../bugs/old-side-is-not-always-stopped.md). |
| three scenarios of an old disk that still passed, but had signatures withheld | They now run both ways. Their mutants are caught. |
| three that had signatures withheld because the old side now stops | As strict about their guards. Two other tests cover the stop. |
| `TestAStopWaitsForTheRestOfAPipeline` | Weaker: it no longer held the default wait. A new test does. |
| the full disk; the Go client's pop; the refused sub-lease; the narrower permit | As strict. The pop's time-out is longer, and is outlasted by as much. |
| `TestWritersThatOutrunExpiryAreSlowed`, with a fixed window | As strict. A new test has the default window, with the same load and limit. |
| `DBSIZE`, old releases' data, the datagrams' world, keys that fall due together | As strict. |

## Still weaker
Since routers prefer a relay that works both ways, three mutants are caught only together with that guard. One is `R11/feed_is_heard_directly`.
Eleven other arrangements of cuts and blind relays all passed without its own guard.

## Failures by chance
The new tests outside the simulator ran 2 to 40 times for each package, with `-short`, with `GOMAXPROCS` from 1 to 32, and with pauses of up to 3.5 s.
One run of `kv`'s ended with a failing status and no output at all. We do not know why. The other 13 passed, and so did 25 more.

## Not tried
Wrong clocks or an old side on real processes, a hung disk, and a real network.
