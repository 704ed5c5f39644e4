# The check from outside, again: long faults and pipelines

The first release (b12bfda) passed [the check from outside](outside-check.md), and yet gave wrong answers. Both `perch verify` and `blackbox` had missed them.
This page says why, what the two do now, what they find in b12bfda, and which promises they hold the mended code to. Its author wrote none of the server.
[benchmarking.md](../details/benchmarks.md#checking-whole-histories) says how to run them.

## Why they were missed

The judges could already see most of it. The clients and the faults never produced it.

| wrong answer | what was missing |
|---|---|
| A `ONCE` write applies twice | No node was paused or cut off for over 20 s or so, and tokens lasted 150. `blackbox` also excused a repeat that ran once its token's 2 minutes were over. |
| A write takes effect behind a refused one | The documents allowed it. No client resent a pipeline, and few sent one to a node that was already frozen. |
| Pipelined reads out of order | Pipelines took microseconds. The fault needs one that lasts while a write begins and ends. |
| A transaction commits without its watch | `EXEC` came at once after `WATCH`, or was never sent again. |
| Leaders that pause in turn; a changed clock bound | Faults were seconds apart, and all files had the same bound. |

## Decisions

**Long faults take real time.** A flag that shortens the tokens' life would be quicker, and the simulator does that. But here the binary under test should be the one that ships,
and sockets, listen queues and TCP have timers of their own. Tokens last about 160 s, so the shortest long fault is 3 minutes.
They come once, at the end of a run. In the shuffle with the others they would take three quarters of an hour's run.

**Clients give up after a second, and leave their connection behind.** A client that waits has one command in a frozen node's sockets. These have about one for each second of the fault.
Half of the connections stay open until the node wakes, so that a server cannot pass merely by dropping the commands of clients that hung up.

**The race between pipelined reads is aimed.** Six tries on b12bfda found nothing, in 20 to 24 s each:

| try | why not |
|---|---|
| The voters with the slowest clocks take turns as the reader | Drift had moved every clock to the other end of its range within 5 s. |
| Restart with the reader's clock 48 ms slow | Reads were held as if no write were stamped. The reader had called its own clock bad. |
| 40 ms slow | The reader released the first write too soon after a far node did. We suspect its fast neighbours, and now slow them too. |
| `EXISTS` of a large value as the slow read | It does not touch the value. The pipeline took 2 ms. |
| Slow neighbours; then also a pipeline that starts just before the acknowledgement is due | With a `GET second` every 2 ms, one always met the write to `second`, was held, and took the clock again. |

With 5 to 30 ms of slow reads between the pairs, 9 pairs were wrong in 20 s. The race needs a majority a few milliseconds from the reader, so `perch verify` has a geography for it.

**Each leader is paused only until writes resume.** With a fixed pause of 1.1 s, `perch verify` saw 659 ms at worst on b12bfda in 16 pauses, and would have passed it.

## What they find in b12bfda

`blackbox -seed 303 -rate 60 -long 3m -faults long-pipelines,pause-member,pause-member,cut-member,cut-minority,cut-member,leaders-in-turn,flap,crash-loop,roll-bound,long-pause`, in 385 s:

| check | failures |
|---|---|
| A write or a token takes effect at most once | 33, from the long pause and from resent pipelines |
| A repeat sent within 2 minutes never runs | 4 of 129 |
| No write takes effect behind a refusal | 14 of 2,443 |
| Reads, writes and pipelines fit one order | 50, beginning in `long-pipelines` |
| A read reflects every acknowledged write | 30 |
| `EXEC` runs only under its watch | 8 of 3,688 |
| Writes resume within 1 s, for leaders in turn | 14 of 32; 2.2 s at worst |

Alone, `long-cut` (seed 302) ran 4 tokens twice, and `long-pipelines` (303) put 9 pairs of reads out of order. On `five` (304), 163 values were stale, beginning in `roll-bound`.

The new `perch verify`, built with b12bfda's server, each with `--readers 0 --load 500`:

| flags | verdict |
|---|---|
| `--seed 311 --rate 500 --faults none --duration 5s --long-faults 3m` | A `ONCE` write is in the log twice, and two repeats got different replies. |
| `--seed 313 --geography internal/lab/verify/testdata/near.toml --faults long-pipelines --duration 25s` | The new `second`, and then the old `first`. |
| `--seed 312 --faults leaders-in-turn --duration 5s` | Writes resumed after 1.344 s, and a write took effect behind a refusal. |

## The promises

[The first list](outside-check.md#the-promises) still stands, and its "record" rows are judged in every run. These are new or changed. B is `blackbox`, and V is `perch verify`.

| promise | where | checked by |
|---|---|---|
| A stock client's `ONCE` write acts at most once if every copy reaches a machine within 2 minutes, however long nodes then pause or are cut off | guarantees, R16 | B and V, with long faults |
| With `TICK`, a copy may come at any time | guarantees | B repeats writes of every age |
| `UNKNOWN too old` may hide an earlier copy, so it is never `TRYAGAIN` | commands | B and V: a write whose copies were all refused is not in the log |
| Untagged commands take effect in the order sent, reads too, across ranges and hot keys | commands, R20 | B and V: every pipeline, and `long-pipelines` |
| Once a command gets `TRYAGAIN` or `LOADING`, no write behind it in its pipeline takes effect | commands | B and V, for pipelines of one packet |
| So a client that resends the pipeline applies nothing twice | commands | B resends as go-redis does |
| After a failed `WATCH`, `EXEC` replies null; a refused watched `EXEC` gets null, so nobody resends it unwatched | commands | B goes on after either refusal |
| A write under a watched transaction's token tells whether that ran, and stops it if not | commands | B |
| 2. If A was acknowledged, or a read showed it, before B was sent, A comes first in the log | README, guarantees | B; V for acknowledgements |
| 2. Writes to one key, and of one connection, become visible in log order. Others that overlap need not. | README, guarantees | B and V |
| 5. Each of many leaders that pause in turn costs under 1 s | guarantees | B and V: `leaders-in-turn` |
| A rolling change of `max_clock_offset` gives no stale read | hot keys | B: `roll-bound` raises and lowers it |

| not checked by these two | why, or where |
|---|---|
| `init`, `restore`, `member` and `recover` that are interrupted or run twice at once; data that is set aside; an import's fence | They run each command once, and interrupt only an import. The simulator runs the real commands in all those ways. |
| Clocks that step under a running node; setting or removing the bound | `perch serve` can only skew a clock from its start. `roll-bound` only changes a bound that is set. |
| The memory for tokens and watches, `OOM`, `REPLYLOST`, each user's share, strangers | These clients are one user, far below the limits. See `internal/lab/abuse`. |
| The Go client and go-redis themselves | Both tools use plain sockets, so that every attempt is on record. |
| A pipeline of over 16 KiB behind a refusal; one that stalls between two commands | The second is not promised, and from outside the first cannot be told from it. |
| `ONCE token MULTI`; `WATCH perch:log`; a token resent on the connection that watched; the order of a transaction and the writes to keys that it only watches | No client here sends them. |

## Runs on the mended code

The machine was shared, at a load average of 20 to 95 on 32 cores. So `blackbox` ran without `-real-time`, but any late answer is listed.

| commit | run | reads, writes answered | result |
|---|---|---|---|
| 153a372 | B, `three`, seed 321: the new faults, a long pause and a long cut | | R16 held. The pipelines were not yet mended: 4 pairs of reads out of order, and 7 writes behind a refusal. Two short runs with seed 322 showed the second too. |
| 25188c2 | B, `five`, `bulky`, 333: the new short faults | 269,413; 53,592 | passed |
| 25188c2 | B, `three`, 331: every fault, `-long 3m` | 1,900,894; 275,748 | **failed** two checks that were wrong: see below. All others held. |
| 25188c2 | V, `kestrel`, 332: every fault, `--long-faults 3m` | 473,725; 168,920 | passed; resumed in 701 ms at worst |
| b85f48e | B, `thin`, 341: `-faults long-pause -long 10m` | 418,916; 48,690 | passed |
| b85f48e | V, `near.toml`, 313: `long-pipelines` | 58,115; 19,486 | passed |
| a1358a7 | B, `three`, 331: 14 faults, the new short ones, a long pause and a long cut among them | 807,810; 109,889 | passed; 736 ms |
| a1358a7 | B, `pairs`, `bulky`, 351: every short fault | 1,329,765; 264,650 | passed; 739 ms |
| a1358a7 | V, `kestrel` with readers, 352: every fault, `--long-faults 3m` | 593,407; 207,762 | passed; 783 ms |

Two more runs at a1358a7 were stopped after 2 minutes, unjudged, to replace those checks. `long-outage` ran only in the run that failed, and `seven` and `twenty` did not run.

**One check was wrong, and was replaced.** A watch on an unchanged key had to end in a commit or an error. A refused watched `EXEC` now replies null, as commands.md says, and 9 of those failed the check in seed 331.
To excuse every null during a fault would hide a lost watch. So the client now sends a write behind the `EXEC`, which shares any refusal, and a null is excused only if that write got `TRYAGAIN` or `LOADING`.

**Three mistakes were in the new checks themselves.** The order of the log after a read was judged by times that the scheduler had already moved. A transaction that got the reply of the probe that settled it was taken for a lost write.
And `UNKNOWN too old`, for a repeat that was minutes old, counted against a move of the leader.

## Repeated after the reviews' fixes
At 82dc6db, with stop times on every range that is read, each run alone on a virtual machine of 8 cores, and with new seeds. All passed at the first try. One change to forced recovery (349a4cf) came later, and only the simulator has run it.

| run | result |
|---|---|
| B, seed 431: the new faults, with a pause and a cut of 3 minutes | 836,154 operations fit one order; leaders that pause in turn cost 694 ms at worst |
| B, `pairs`, `bulky`, 451: every short fault | 1,632,694 operations; 737 ms |
| V, `kestrel`, 452: 47 faults, `--long-faults 3m` | 539,334 reads and 188,650 writes answered |
| V, `near.toml`, 413: `long-pipelines` | 41,131 commands kept their order |
| all 62 rows of `TestAbuse`, 10 s each | passed |
| `TestSeeds`, 10,000 seeds from 100,001 | passed |

## Three tests changed afterwards

A second reader agreed that each test was wrong, and named what each change gives up. None of these gaps is closed yet.

| change | why | gap |
|---|---|---|
| b980b0e: `perch verify` skips a leader pause that began under 1 s before the load ended, if no write was answered | It blamed a correct cluster in 7 runs of 12; afterwards in none of 16. | A real stall there goes unjudged, and the report still counts the pause. The load should outlast the last pause. |
| 77c38b9: the fake server of `TestEachBugBreaksItsPromise` refuses more often | A starved run had no refusal to find. | A checker that only sometimes finds the bug passes more easily. A fixed history would be stricter. |
| 349a4cf: `TestClientWritesToARestoredClusterBesideALeftoverNode` pauses the leftover node during the restore | The running node could make the restore refuse. | Nothing asserts that the leftover's time is still ahead when it wakes. |
