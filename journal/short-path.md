# A short path for SET

**The applier takes 30% less for a write in a session, and 17% less under tokens with shares. The aim of 1.5 µs is missed:** five nodes at 275,000 writes a second need 2.2 µs and 2.9 µs on an EPYC, where they needed 3.1 and 3.5.
It is still one goroutine. This follows [The applier](applier.md) and [A write's garbage](write-garbage.md).

## The problem
Five nodes on a quiet Xeon took 2.1 µs of the applier for each write of `steady`. No function had over 6% of that.

| | µs | the floor, by counting |
|---|---|---|
| the table: fetching ahead, and `Put` | 0.31 + 0.29 | 3 pages that miss the processor's caches and its table of pages, and 1 copy: 0.2 |
| the op: parsing, and rules that have nothing to say | 0.20 + 0.60 | 1 pass over 40 bytes: 0.05 |
| the session | 0.33 | 3 cache lines: 0.05 |
| the stream, and the sum of changes | 0.15 + 0.05 | 2 copies and 3 hashes, of which one is a chain: 0.08 |
| the reply and the bill | 0.15 | 0.03 |
| in all | 2.1 | about 0.4 |

A token and the window each add a page that misses. No write needs an allocation.

**A wrong guess.** [The applier](applier.md) put a short path's gain at 3%. That was of a whole node, by a benchmark whose code and op never left the nearest cache.

## The design
`kv/shortpath.go` parses a batch's `SET` on the stack, and runs it without an op. It has conditions, lifetimes, sessions, tokens and inputs, and reads the old value once, where an op with a lifetime read it twice.

The price is a second statement of what a `SET` does, and a difference would fork the nodes. Three things bound that:
- It knows only the usual outcome. It decides before it changes anything replicated, and leaves every repeat, refusal, deferral, error and overdue key to an op.
- What it changes goes through the op's own functions: `show`, `settleChange`, `addToStream` and `announce`.
- `TestTheShortPathChangesNoResult` runs random and damaged commands both ways, and compares every byte. Each of 28 mutants fails it within a second. It passed 1,500 logs.

A tester ran it beside 0.11 through a kill and a pause. 892,000 entries were equal on both.

The simulator's mutant that leaves a batch's keys unmarked survived at first, since its `SET`s no longer passed the patched line. Each way now has one.

The comparing test also found that a restart can bring back a broken watch of the first release, with or without the short path. It needs such a watch in a log of level 4, which no release writes, and was not traced.

## What each change gains
These ran on four cores of a very busy Xeon, so they are rough. `BenchmarkFollower` ran both builds side by side.

| change | ns of the applier | before | after |
|---|---|---|---|
| The short path | a session; with shares | 1,236; 1,731 | 889; 1,189 |
| | a token; with shares | 1,440; 1,918 | 1,004; 1,389 |
| | a session and a lifetime; with shares | 2,037; 2,913 | 1,308; 1,886 |
| | one real node at 150,000 a second; and its loop's parsing | 2,399; 238 | 1,351; 73 |
| The next three, together | one real node, for a key's `SET … PX` and its expiry, at 110,000 a second | 2,710 | 1,970 |
| A burst of prefetches dropped what it had no room for, which was most of an expiry's 256 keys. | the expiry's part of that | 42% | 26% |
| A deleted key's entry stays in its place until it is removed, and its note is no allocation. | | | not timed apart |
| The filter of deadlines is fetched ahead, and not written if it has the key. | its part | 4.2% | under 3% |
| A session's filter of numbers grows with its replies. An overloaded edge's writes passed each other by over 8,192, and all nodes indexed them. | that index's part, on 30 servers | 12% | a test shows that none is built |

Not timed apart: a shard's directory has a cache line that no write changes, a session's replies slide within their buffer, and the window's older entries are fetched ahead.

With all of it, one node at 100,000 writes a second took these ns to apply one. Its slots were small, so its loop ran most of them. Each is one run.

| | before | after |
|---|---|---|
| `steady`, 20,000 keys | 1,900 | 1,393 |
| `hot`, 2 million keys | 2,904 | 1,645 |
| `sessions`, a million keys | 3,143 | 2,496 |

The whole node's time did not fall there: at 13 µs a write, its rounds and sockets hide the gain.

## Five nodes of four cores
`TMPDIR=/dev/shm DURATION=12 internal/lab/cases/writes.sh ./perch --keys 2000000`, in turn on a 32-core EPYC virtual machine that ran nothing else. The second load adds `--client in-order`, after `perch shares enable`: all nodes keep the window, and all keys.
The new build also has six commits by others to the generator and to clocks and recovery. No answer was wrong. A star marks a run that failed writes, so that its time for each says little.

| | 24b9a6be | 241c30eb |
|---|---|---|
| sessions: thousands carried a second | 192*, 275, 275 | 275, 275, 275 |
| the applier's µs | *, 3.09, 3.17 | 2.22, 2.18, 2.21 |
| the loop's µs, of which parsing | *, 1.37 (0.37), 1.29 (0.35) | 1.34 (0.22), 1.38 (0.20), 1.24 (0.21) |
| the leader's cores | *, 3.10, 2.99 | 2.85, 2.76, 2.81 |
| read p99, and `PING`'s, ms | 1,369 (42), 31 (9.7), 26 (7.9) | 3.1 (2.9), 5.1 (3.9), 3.3 (2.9) |
| write p99 | ∞, 331, 419 | 291, 297, 294 |
| tokens and shares: thousands carried | 164*, 275, 247* | 275, 275, 275 |
| the applier's µs | *, 3.54, * | 2.97, 2.94, 2.94 |
| the leader's cores | *, 3.42, * | 3.21, 3.20, 3.22 |
| read p99, and `PING`'s | 692 (44), 228 (5.8), 385 (8.8) | 24 (4.9), 17 (3.6), 15 (3.6) |
| write p99 | ∞, 726, ∞ | 324, 307, 310 |

On 30 crowded servers, the median applier took 2.3 µs before and 2.0 after, at 210,000 and 240,000 writes a second under tokens. With shares at 100,000 it took 3.6 and 3.2. Those were different hosts.

## What failed, or was not built
- **A second goroutine for the table** (5f37dab4) was measured only as a bound, with no read of a pending write and nothing waiting for one. The applier fell from 950 to 1,060 ns to 540 to 570. With shares it fell from 1,140 to 1,180 to 890 to 950, for up to a quarter more processor time.
  If only the short path may run ahead of the table, each other command must wait for it, and a few `DEL`s or `INCR`s in a hundred would end the gain. If any may, then the window's view, the stream's tip, notices, waiters, large headers, the check of inputs and every reply must follow the table, in the second stage.
  We judged the short path enough, by the Xeon's figures. The EPYC's came too late to build this and have it attacked. **It is the next step.**
- **One cache line for a slab** (136bc2b9) took the table from 40 to 42% of the applier to 38 to 40%. The prefetches cost no less, so they probably wait for pages, and not for lines. It gained nothing on the EPYC.
- **Four more variants** ran on the EPYC, with the five nodes and sessions, for 9 s each. A thread of the applier's own saves it an eighth, but reads and writes were slower in both runs. None was kept.

  | | the applier's µs | read p99, ms | write p99 |
  |---|---|---|---|
  | as it is | 2.17, 2.11 | 2.3, 2.1 | 287, 287 |
  | one line for a slab | 2.16, 2.11 | 3.5, 2.1 | 290, 286 |
  | `runtime.LockOSThread`; with that slab | 1.90; 1.88 | 11.7; 4.8 | 338; 299 |
  | prefetches for reading, in place of writing | 2.16 | 2.4 | 289 |
  | groups of 4 keys, or of 40, in place of 16 | 2.08; 2.28 | 2.7; 3.4 | 288; 291 |

  There the table is 37% of the applier, the session 14% and the stream 9%. No line of code but the prefetch has over 2.2%.
- **The search for due keys stays on the applier.** At 110,000 expiries a second it is 14% of the applier's time, or 0.03 cores. Every node runs it, though only the leader's chores are used.
- **Pipelined pops are still slower at level 5:** 154,000 a second against 0.11's 208,000, in one run each. The escrow is about 30% of the applier there, and has a record to save and delete for each pop. We removed only a needless note, which was 4%, and did not time it again.
- **Other writes** take the general path, at 1.6 µs in `BenchmarkFollower/mixed`, where a `SET` takes 0.9.
