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
(`internal/bench/checker.go`). One timestamp for each key is not enough: a slow read that rightly returns the old value would hide the
evidence against a later one that wrongly does.

On 1,200 random histories of a true register, with writes in doubt, refusals and tied clock readings, it raised no alarm. When one read in ten
returned the previous version, it objected to 800 of 800 histories with one generator, and to 395 of 400 with two that knew nothing of each other.
