# Testing the deadline of pipelines, slow readers and an edge's successor

By someone who did not write them, at d77b2f7e and just after. redis-py was Debian's 4.3, with the greeting, time-out and retries of version 8, since no later release could be installed.

## Found

One call of `BLMOVE` from redis-py 8 moved two jobs at an edge, in an outage of 6.5 s: in 2 of 2 runs, and at a24aee12 too. `LMOVE` did not.
A blocking command that came by itself had no deadline for any library, but only go-redis's typed methods stretch their time-out for one.
It has been mended: at db6ff80a the same script got `UNKNOWN`, and one job moved. `Do("BLMOVE", ...)` of go-redis can still repeat, since it sends the bytes of the typed method.

## Tried, and held

| | |
|---|---|
| Six SIGUSR2s within 12 s, some while a successor was starting or an old edge still ran, and then a frozen node. 24 clients pipelined up to 2,000 `INCR`s, with pauses around the 5 s of silence. | 5,220,359 acknowledged, and each ran once. Connections that were still busy after the minute got `TRYAGAIN` at the stop, as the manual says. |
| `edge.TestGoRedisRepeatsNoPipeline`, on 120 new seeds | Passed. |
| Seven outside scripts for repeated pipelines and pipelined pops, once each | Quiet. |

## The changed tests

Each case of `late_test.go` and the old `patience_test.go` has a row in the new table, on simulated time, with a time and the commands that ran. The tests and mutants of `resends.go` went with it, and the search judges what they were for.

- A pipeline with a pop from a recent go-redis used to be held to 3 s until it had waited, and now has 5 s. So a client that has set 3 s must state that. The changelog says so.
- The test of a stop that cuts a pipeline of over 10 s was expected to fail, and is gone. SIGTERM still does that, which is now a stated assumption. Only SIGUSR2 mends it.

## Not tried

Slow readers and the reprieve beyond a reading, TLS, systemd, ioredis, and a real redis-py 6 to 8.
