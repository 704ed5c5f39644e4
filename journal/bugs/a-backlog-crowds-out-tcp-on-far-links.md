# A backlog crowds out TCP on far links with short queues

Status: open.

Found on simulated time, when a change to idle paths moved the one seed of `TestABacklogSharesALinkWithTCP`. It is as old as dd46bdd5 at least. It was not tried on real links.

**How it shows.** A backlog of the log shares 50 Mbit/s with one CUBIC flow, over a round trip of 300 ms. That test holds the two within a factor of four. These are the log's bytes for each of TCP's, in ten other seeds.

| the link's queue | least | median | most | seeds over four |
|---|---|---|---|---|
| 10 ms | 2.2 | 4.7 | 15.7 | 7 |
| 25 ms | 2.6 | 4.0 | 5.7 | 5 |
| 60 ms | 0.3 | 1.4 | 1.9 | 0 |
| 250 ms | 0.5 | 0.7 | 1.1 | 0 |

So two of that test's cases pass by the luck of their seed, and any change to the timing of packets may fail them.

**Cause.** The rules are in `peer/datagram/rivals.go`. The backlog's first burst takes the whole link, and leaves TCP a tenth of it or less. Both then follow CUBIC, which evens out shares only when the queue overflows.
Over 300 ms that is once in 12 s, so in the seed that was traced TCP had a third of the link after 40 s.

**A fix that failed.** With CUBIC's fast convergence, a sender whose share is falling returns to 85% of it. That mended the queue of 25 ms (at most 2.1). At 10 ms, four seeds of ten were still over four, and the two flows used as little as 77% of the link, where 85% is asked. It was not kept.

**Test.** `datagram.TestABacklogSharesAFarLinkWithAShortQueue` is expected to fail.
