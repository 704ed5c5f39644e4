# The load generator: pacing and checking

## Pacing
The read target is 2 ms at p99 from when a request was due, so the generator's own delay must be well below that.

How late a 200 µs sleep ends, 5,000 times each, on a 32-core Linux virtual machine:

| way | p50 | p99 |
|---|---|---|
| `time.Sleep` | 921 µs | 2,161 µs |
| `nanosleep` | 105 µs | 1,206 µs |
| `nanosleep`, locked thread, no timer slack | 48 µs | 365 µs |

An idle Go runtime waits in `epoll_wait`, in whole milliseconds. `nanosleep` is precise, but holds a thread and its processor while the
goroutines that it has just woken wait to be stolen. A periodic `timerfd` wakes the runtime as a socket does, and the pacer parks like any
other goroutine. That is what is built; `nanosleep` was not tried in the whole generator.

Whole runs of `steady` against a fake server in another process, 6 s each. The machine was shared, and its host took up to
4 cores' worth of steal time, so the tails are mostly the machine's: a bare `nanosleep` loop beside the runs was 0.3 to 2.7 ms late at p99.

| | keys a second | read p50 | lateness p99 |
|---|---|---|---|
| `time.Ticker`, one run | 50,000 | 1.04 ms | 6.9 ms |
| `timerfd`, the runs before and after it | 50,000 | 0.54, 0.62 ms | 6.7, 3.2 ms |
| `timerfd`, quieter host, two runs | 50,000 | 0.36, 0.42 ms | 1.4, 3.0 ms |
| `timerfd`, `GOMAXPROCS=1`, two runs | 50,000 | 0.31, 0.31 ms | 0.8, 1.5 ms |
| `time.Ticker`, one run | 500,000 | 0.51 ms | 1.5 ms |
| `timerfd`, the runs before and after it | 500,000 | 1.23, 0.40 ms | 13.9, 0.6 ms |

Earlier runs, with the machine busier still, were 14 to 260 ms late under either timer. Only three runs were not void. Their read p99 was 1.9 and 3.0 ms at
50,000 and 4.3 ms at 500,000, with `PING` no faster. So the gain of `timerfd` shows only in the median at low rates, and a p99 under 2 ms was shown only later, on a quiet machine ([planner.md](planner.md#against-the-baseline)).

Fewer threads looked a little better, as each wake-up of another core can meet steal time. The difference is within the noise, and was not acted on.

## Packets and garbage
At first every command woke its connection's writer, and every pacer served every region. A profile at 500,000 keys a second had 23% of the CPU in
`write`. It also showed 233 MB of garbage in 6 s, from two things that looked free: a key's buffer escaping through a generic function, and
a retry's closure capturing an error variable on every path. With those fixed, with `Queue` and `Flush`, and with a pacer for each region at high
rates, two alternated pairs of runs took 18.8 and 20.5 CPU-seconds against 26.6 and 27.9.

## A million reads a second
Every run at full load was void, and one generator could not send the 1.2 million keys a second of a region that brings 60%. We suspected the checker's
growth, Zipf's law and the collector. Zipf took 1.4% of the profile, and there was no collection. The time went to **cache lines passing between cores**: ten pacers and six readers
shared the checker's locks, one client's connections and one tally.

- A filter of the keys that the checker has any record of lets all other reads be judged without a lock. The verdicts are the same.
- Each pacer has a client and a tally of its own.
- The client keeps waiting calls in an array by tag, not in a map, and no longer holds a connection's lock while it looks through them all for time-outs.
- A pacer takes 200,000 requests a second, not 80,000. With 300,000 the generator was cheaper still (1.8 cores against 2.4 with 150,000 and 3.1 with 80,000, at 400,000 keys), but a request
  costs its pacer 1.9 µs, so a machine half as fast would fall behind.

One region of `steady` with 200 million keys and 5,000 writes a second, against a fake server that computes its values. Three runs of 4 s in turn, on a busy machine:

| | before (fc03199) | after |
|---|---|---|
| 1.2 million keys a second on six cores: lateness p99, ms | 111 / 649 / 486 | 0.47 / 0.45 / 0.94 |
| cores used | 5.4 / all / all | 4.4 / 4.6 / 4.5 |
| 400,000 on **two** cores: lateness p99, ms | 4.0 / 5.5 / 6.0 | 3.7 / 6.1 / 4.6 |
| cores used | 1.4 / 1.8 / 1.6 | 1.4 / 1.4 / 1.4 |

With as many writes in 80 s as a run of 15 minutes has, lateness p99 was 0.31 ms (one run, six cores, 400,000 keys a second).

So it is punctual only with cores to spare. On six, at 400,000, the old one was punctual too (0.31 ms), so its second of lateness in one region at full load was not reproduced.

## Checking every answer
The obvious check, "a read must return a version at least as new as the last acknowledged", needs an order among a key's writes. Allowing one write
in flight for each key would give one, but would also remove what `hot` is meant to measure. Recording the history for a full search does not
fit two million reads a second.

So the checker uses the zone test for registers with unique values, keeping two timestamps for each key and one for each write
(`internal/lab/bench/checker.go`). One timestamp for each key is not enough: a slow read that rightly returns the old value would hide the
evidence against a later one that wrongly does.

On 1,200 random histories of a true register, with writes in doubt, refusals and tied clock readings, it raised no alarm. When one read in ten
returned the previous version, it objected to 800 of 800 histories with one generator, and to 395 of 400 with two that knew nothing of each other.

## Stock clients
Until now the generator spoke only `TAGGED`, which no stock client does. So it could not see that one held read delays all those behind it on a connection.
[`--client`](details/benchmarks.md#clients) adds three kinds that speak plain Redis. These were the choices:

- **Connections of our own, not go-redis.** A blocking client needs a goroutine for each request in flight, and has no way to pipeline an open-loop load. This was not measured.
- **The pacer writes to the socket itself.** The Go client wakes a writing goroutine for each packet. The stock kinds try a write that cannot block, and start a goroutine only if the kernel's buffer is full.
  We expected this to save CPU, and it did not. The median read is about 0.07 ms quicker at 400,000 keys a second, and no quicker at 20,000.
- **A region has 4 connections to a node however many pacers it has.** With 4 for each pacer, a held read would delay a smaller share of the others just when the load is highest.
- **A pool is in proportion to its reads**: 16 connections for 4,000 a second. Rounding up to 80 would make a small run five times easier than a large one.

One region of `steady` against one real node, 200,000 keys, 4 s, on 32 cores with a load average of 35 to 45. Times are in ms:

| client | keys read, writes a second | cores used | lateness p99 | read p50 | read p99 | `PING` p99 |
|---|---|---|---|---|---|---|
| `tagged`, two runs | 400,000, 5,000 | 1.9, 2.0 | 1.08, 1.48 | 0.47, 0.48 | 3.8, 4.1 | 3.8, 4.1 |
| `in-order`, in turn with those | 400,000, 5,000 | 2.0, 2.0 | 0.38, 0.72 | 0.39, 0.42 | 1.2, 2.6 | 1.2, 2.4 |
| `pool` | 400,000, 5,000 | 8.8 | 3.86 | 1.14 | 5.5 | 7.2 |
| `tagged` | 20,000, 2,000 | 0.7 | 0.28 | 0.28 | 0.55 | 0.54 |
| `in-order` | 20,000, 2,000 | 0.7 | 0.44 | 0.29 | 1.4 | 1.5 |
| `pool` | 20,000, 2,000 | 1.4 | 2.67 | 0.31 | 5.4 | 5.5 |

A pool makes a system call for each request, and was the latest of the kinds. Its pacers then took 25,000 requests a second, and now take 10,000. In five alternated pairs at 20,000 reads, lateness p99 was
1.39, 2.51, 0.38, 0.27 and 2.31 ms before, and 0.84, 1.22, 0.34, 0.37 and 0.48 after. It was not run again at 400,000, where it has yet to be seen punctual.

**A hole in the checker.** A new test made a node answer with another key's value, as it would if it mixed up the order of replies. A value depended only on the key's hash XOR the version, so every
value was also a well-formed value of every other key, with some other version. Under `--skip-load` the checker took that for an earlier run's write, and then blamed right answers in other regions. Under `--regions`
it would have passed as another generator's write. The key now enters each word of a value. Keys that an older generator loaded must be loaded again.

### The first release, by kind of client
Nodes of b12bfda on `kestrel`, with the default clocks. 200,000 keys, 20,000 reads and 2,000 writes a second, 10 s of warm-up and 20 s measured, four cases side by side:

```sh
go run ./internal/lab/cases -cases internal/lab/cases/reads.txt -only '^kinds/' -parallel 4 ./perch-b12bfda
```

**Every one of these runs is void.** The 32 cores were busy with other work, and the generator was more than 1 ms late. Believe only what is far above `PING`, and least of all the last four rows.
Figures are for the worst region, in ms, and are p99 but for the first. The last column is from an earlier round, three side by side, at load averages of 68 to 100. No answer was wrong, and the leader never moved.

| clocks | workload | client | read p50 | read | contended | read-back | write | `PING` | lateness | load average | earlier: read (`PING`) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `steady` | `tagged` | 0.5 | 35 | 234 | 62 | 287 | 5.4 | 2.7 | 35 | 56 (40) |
| 1 | `steady` | `in-order` | 1.1 | 122 | 226 | 106 | 290 | 7.6 | 4.8 | 35 | 128 (52) |
| 1 | `steady` | `pool` | 0.5 | 33 | 157 | 65 | 291 | 12 | 7.7 | 35 | 243 (140) |
| 1 | `steady` | `shared` | 279 | 319 | 324 | 323 | 294 | 12 | 5.7 | 35 | 365 (34) |
| 1 | `hot` | `tagged` | 0.3 | 7.1 | 11 | 61 | 301 | 5.3 | 3.8 | 43 | 25 (18) |
| 1 | `hot` | `in-order` | 50 | 2,816 | 2,863 | 2,769 | 302 | 5.8 | 4.0 | 43 | 3,752 (53) |
| 1 | `hot` | `pool` | 0.4 | 16 | 18 | 61 | 301 | 7.3 | 4.0 | 43 | 2,308 (1,099) |
| 1 | `hot` | `shared` | 281 | 324 | 325 | 323 | 287 | 4.9 | 3.3 | 43 | 420 (53) |
| 50 | `steady` | `tagged` | 0.3 | 21 | 160 | 62 | 287 | 5.0 | 3.3 | 41 | 43 (23) |
| 50 | `steady` | `in-order` | 0.6 | 111 | 203 | 112 | 287 | 5.5 | 3.8 | 41 | 117 (12) |
| 50 | `steady` | `pool` | 0.3 | 33 | 156 | 63 | 291 | 9.4 | 6.0 | 41 | 158 (137) |
| 50 | `steady` | `shared` | 277 | 318 | 332 | 327 | 290 | 6.6 | 4.3 | 41 | 335 (15) |
| 50 | `hot` | `tagged` | 3.6 | 101 | 118 | 71 | 370 | 94 | 59 | 105 | 55 (11) |
| 50 | `hot` | `in-order` | inf | inf | inf | inf | 407 | 97 | 84 | 113 | inf (14) |
| 50 | `hot` | `pool` | inf | inf | inf | inf | 404 | 120 | 96 | 113 | inf (36) |
| 50 | `hot` | `shared` | 313 | 1,256 | 1,353 | 972 | 1,320 | 73 | 57 | 105 | 321 (4.5) |

On `hot` with 50 ms clocks, `in-order` and `pool` fall ever further behind, until most reads time out after 5 s. `shared` does not, and its reads take about as long as a write on either workload.

## Three times the peak
Offered a million writes a second, the generator's eight cores were full, it took 6.7 GiB, and it ran 500 ms late. It now runs 2 to 5 ms late on eight cores, and 1.2 on ten, in 2.2 GiB. **Such runs are still void,** and it still takes 7 µs for a request.
The first column is one region of a flood on a busy Xeon. The second is five regions on a quiet EPYC, where the nodes changed between runs too.

| change | µs a request | lateness p99, ms |
|---|---|---|
| before | 5.4 | 495, on the Xeon |
| The Go client copied a refusal's text twenty times to classify it, which made 1.6 KB of garbage. It also woke its second connection's writer for each write. | 5.1 | |
| Huge pages, and a call asked for ahead of its reply | 4.0 | |
| The client looks through its calls only if one can have ended. That was 13%. | | 18, 14, 220 |
| The checker keeps its states in arrays, and asks for them ahead. To begin a write took 17% of the time, and now takes 2. | | 2.0 |

**Each pacer taking its own replies did not pay,** and is not in the tree. It saves a fifth of the processor time at 275,000, but a burst of replies then makes the pacer late: 1.5 ms, against 0.5. In the flood it was 3.5 late, and pacers that only made their own writes 5.3.
Reads still share their connections with writes. Connections of their own would flatter the node.
