# Real nodes, edges and clients on simulated time

## The problem
[The simulator](simulator.md) runs the protocol, but none of `server`, `edge`, `client` or the store. A quarter of all bugs were in the client connection, and its tests ran in real seconds.
So they were slow, [failed on a busy machine](bugs/flaky-tests.md), and some had excuses for that which also hid faults. Others forged a connection's clock, or set an option that existed only for them.

## The options

| option | result |
|---|---|
| Rewrite `server` and the store as state machines for the simulator. | Not tried. It would replay exactly, but Pebble and go-redis cannot be rewritten. |
| Run them unchanged in a `testing/synctest` bubble. | **Chosen.** A trial changed 40 lines, and ran 33 s of faults in 1.4 s. It used a global, had no bounded buffers, and took the path that macOS does. |
| Also patch Go's runtime, so that a seed fixes the order of goroutines. | In that trial 18 of 20 runs repeated their trace, against none of 100 without. Not kept: CI would depend on an overlay, and still not replay. |

So there are two simulators. `sim` replays, and freezes a node at any instant. The bubble has the real adapters.

## The seams
- `node.Options.Host` gives a node its ports, its dialler, its boot clock and the time of a sync. With one, the node also leaves Go's runtime alone.
- The edge, the Go client and the admin client take a function that dials.
- A connection in memory is a `poll.Lender` with a `poll.Meter`. So guests, spools, hang-ups and the dating of input run as on Linux. The owner's goroutine stands in for the workers.
- The lock of a node's connection is a `queue.Mutex`. That is the only change on a local read's path: a test for nil at each lock and unlock. Such a pair took 13.3 to 13.8 ns, against 12.7 to 13.4, in three runs each. It comes once for each packet.

`bubble.TestAConnectionBehavesAsOnLinux` plays the same cases on the network in memory and on the machine's TCP.

## What went wrong
**A goroutine that waits for a `sync.Mutex` stops the clock.** A watchdog outside the bubble now names it within 10 s. It asks whether any goroutine can run, so a slow machine cannot set it off.

| who held a mutex while time had to pass | first try | now |
|---|---|---|
| Pebble, during a sync | We slept in every sync, which hung at the first restart. To sleep only in the log's own goroutine hung under megabytes of writes. | The node sleeps before it saves a batch. So a power cut seldom finds data that is written but not synced; `lab/powercut` still does. |
| A node's connection, during a write to a slow reader | The lock was polled. But a poller that sleeps may hold another mutex. | It waits on a channel, in a bubble only. |
| go-redis, during its first handshake | It hung 3 of 376 seeds. | Tests turn off the notifications that it asks for there. Perch declines them anyway. |
| rueidis, while it asks a sentinel | Not tried: it does so by design. | Its tests stay on real processes. |

- **The race detector crashed** in 2 of 3 runs. All timers of a bubble share one of its contexts ([Go's issue 78156](https://github.com/golang/go/issues/78156) looks like this). Under `-race` a bubble runs on one processor, and about ten times slower.
- **The Go client retried for ever at the instant of its deadline,** since it asked whether that had *passed*, and then slept for the rest. On real time that lasts a nanosecond. The watchdog does not see such a loop, so always give a `-timeout`.
- **A killed node took its closed port for a failure,** and left without closing its store. A killed process's `Accept` now waits.
- A packet takes 50 µs even within a host. A test that closes a socket and expects the server to know at once fails here.

## What was moved

| tests | before | in a bubble |
|---|---|---|
| All of `api/edge` that start an edge | 77 s, of which 13 were CPU | CPU only |
| All of `client` that use fake nodes, but for the test of DNS | | CPU only |
| `TestGoClient`, from `lab/compat` to `client` | 145 s | 12 s of one core |
| 99 of `api/server`, which waited or judged a time | up to 15 s each | mostly under 1 s each |
| 12 of `lab/compat`, with faults and no other program | | 0.1 to 19 s each |

The figures before are from two busy cores, and those after from one run on a shared machine. Every mutant that names a moved test still dies.

No limit became looser. Five excuses for a busy machine went, and so did the edge's option for a longer wait at a stop. `TestGoClient` now holds each command to 1 s through every fault; the slowest took 458 ms.
Two things are weaker. The test that a pipeline of 100 MB ends in 5 s now sees only waits, and no work. And a freeze here holds a node's sockets, and not its goroutines. `node`, `verify`, `blackbox` and the stock clients' tests still send real signals, and `sim` freezes for real.

31 more of `server` followed, with the same limits. They wait for a pause in the input, for a blocked command, or for an edge's deadline.

The other tests of `server` stay on real sockets, where they also cover `poll`. Those of `node` stay on real processes: they are about commands, signals and folders, and judge answers and not times.

## The search
`lab/bubble/search` runs three to seven nodes, two edges, go-redis and two Go clients. Six episodes each overlap a few faults: crashes, power cuts, stops, freezes, slow and empty disks, resets, and cuts one way or both.
Package `history` judges the replies and every node's log. The search itself adds only that go-redis with its defaults never times out at an edge, and that all recover.

A seed takes about 8 s of one core, for 40 simulated seconds and 10,000 commands. A profile shows no hot spot: it is the nodes' ordinary work.

We chose 32 mutants by name, before any run, and gave each six seeds. The search caught 17: 13 by a wrong answer or log, one by a time-out, and three as a cluster or a test that broke down.
It missed those that need a true pause of a process, an exact instant of a power cut, overload, or a pipeline that arrives in parts. It has since learned to send packets late. So it adds to the simulator and the unit tests, and replaces neither.

Without a mutant it found no wrong answer in about 1,000 seeds, half of them with late packets. Five seeds failed through the search itself: three on go-redis's mutex, and two because it took a node's farewell for a result.

### With shares
The search had only whole nodes, so it could not find [flushed keys that came back](bugs/flushed-keys-return-at-a-keeper.md). And [a check from outside](runs/outside-check-22.md) missed builds that take a keeper's answer that is too old or too new.
`TestSeedsWithShares` adds seeds with seven nodes, of which a third have no whole node. The older seeds are unchanged. A `node.Probe` makes tables of 256 or 512 KiB and windows of 16 or 64 KiB, so both turn over all the time.
Applications use 300 keys, look up absent ones, and run `FLUSHALL` every few seconds. Every other episode stalls a disk and starves some appliers. A seed takes about 25 s of one core.

| build | seed 1 finds it in | by |
|---|---|---|
| flushed keys come back, with the assertions off | 8 runs of 8 | a fork, a wrong reply or a wrong fill |
| a fact that is too old is taken | 8 of 8 | 11 to 39 wrong fills |
| a fact that is too new is taken | 8 of 8 | 16 to 37 wrong fills |

Each is a mutant. The last two took some tries:

- **Replies alone showed no fact that was too new,** since the gate holds the reads of a key that is being written, and the window overrides an input. So the probe also shows what the table has after each fill, and the search holds that to the log at the node's position. Facts that are too old showed in replies too.
- **Distances made no fact too new.** We put a region next to its keepers and far from a responder, and none of 2,000 facts was ahead of its asker. Probably a keeper's reports bring the release as fast as its answer. It takes an applier that is late.
- That same region made every write wait for it, and so left few facts to be overtaken by a `FLUSHALL`. One far region without a keeper does that.

## What it found
- [An edge's standoff outlasted a shortage of memory](bugs/standoff-outlasts-a-shortage.md), and go-redis ran a write twice. The test for it had passed on real sockets.
- An edge took a client that read steadily for stalled, since a full buffer showed the same size at each look. It now notes its own writes.
- [A run of events deadlocks rueidis](bugs/run-of-events-deadlocks-rueidis.md). We found that by reading why it cannot run here.

## What it cannot show
Work takes no time, so there is no overload, and no speed to measure. There is no epoll, no lost TCP packet and no DNS. Python and Node clients need real processes.
