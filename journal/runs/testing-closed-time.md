# Testing closed time

A model that wrote none of [closed time](../closed-time.md) read it against the traps of its design, and tried it on real processes. **It found no wrong answer.** The machine was overloaded, so no latency here counts.

## What was tried

A checker of its own set three keys with one deadline, one of them a large set. It read them every few milliseconds around that deadline, at every node and edge: by `GET`, `MGET`, `PTTL`, `SMEMBERS`, `KEYS`, a script, a transaction and a pipeline behind `TIME`.
Meanwhile `PERSIST`, `PEXPIRE`, `SET NX`, `APPEND`, a script or a watched `EXEC` raced the deadline. It demanded one order in real time, no torn read, and no end earlier or later than the clocks explain.

| cluster | faults | replies judged | last shown; first absent, in ms after the deadline |
|---|---|---|---|
| `kestrel`, clocks 50 ms apart | none; leaders paused and killed, a region cut, an edge paused, all restarted | 190,000 | 25; 26 |
| the same, with the keys' responders changed every 1.3 s | leaders paused | 270,000 | 25; 25 |
| `rough`, no bound | as in the first row | 100,000 | 22; 122 |
| `far`, a bound of 2 ms | a leader paused, all nodes stuttering | 113,000 | 0.5; 1.7 |
| `kestrel`, 2 ms, regional writes; notices were on for a part of two runs of three | a leader, a node and an edge paused | 410,000 | 1.0; 1.4 |
| three nodes, one clock 200 ms slow, 200 ms fast or a year ahead | each node led in turn | 145,000 | 96; 10 |
| three nodes and old edges, from a24aee12 to level 4 | rolling restarts | 70,000 | 20; 44 |

- **The checker can fail.** With `isClosing` taken out of the gate and one clock 200 ms slow, it found 25 keys of 64 that came back. With right clocks and no bound, it did not notice that build.
- **A key that has just ended is like one that never was.** 84 commands, on small and large values, alone, between writes, in `MULTI`, under `ONCE` and behind a `WATCH`, at a node and an edge: none of 1,680 cases differed.
- **A jump of all clocks by a year** ended about as many of 600,000 keys in 1.6 s as before: 221,000, 254,000 and 385,000, against 164,000, 352,000 and 418,000 at a24aee12. In 1.2 s neither ended any.
- A TTL of 140 s, which is beyond the agenda's ring, ended on time.

One oddity is as the code says, and breaks no promise. In `MULTI`, `TIME`, `GET`, `EXEC` at a node that must forward the read, `TIME` tells when that was started. So it was up to 286 ms before the deadline of a key that the `GET` missed.

## The tests that it replaced

- They are as strict about what a client sees. The simulator's judges now allow a key to be absent before its `EXPIRED`, but not before the log has passed its deadline, which they did not check before. The lock in `outrun_test.go` must count from between its sending and its reply.
- Three tests and their mutants went with the waits behind `TIME` and the shared endings. The last of those held that reads of a hot due key share one slot. Below level 4, and after a jump of the clocks, they no longer do. The changelog says so for the first case.
- The other change to the clocks, by which a named clock allows for its error, loosened one limit. One node of `random-9` may now have a read p99 of 2 ms plus the wait that it reports, where all had 3 ms together. The others are each held to 3 ms, which is stricter. Its three mutants with new tests must fail in the same way as before.

## Not tried

Time daemons, readers, catching up by a snapshot, backups and restores, recoveries, keyspace events and tracking, full disks, keys that are only on disk, and the figures for latency and for clearing.
