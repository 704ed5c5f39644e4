# `TIME` showed a key to be due that was still there

Status: fixed.

Found by a test of 918943ab on real processes, by someone who did not write it. Another such test found the faults of the first fix.

**How it showed.** With most voters over 220 ms away, `TIME` was up to 58 ms past a key's deadline, and the `GET` or `SET … NX` behind it still found the key. So it was with the `TIME` of a read-only script. That took no fault and no wrong clock.

**Cause.** `TIME` told the node's own clock. Keys end by the time that the node can vouch for, which is behind that by half a round trip, less 125 ms.

**Fix.** `TIME` tells the moment at which it was asked, or the state's clock if that is later. The connection's next commands wait until the node can vouch for that time, and so does a transaction with a `TIME`. See `server/timewait.go`.
A `TIME` between writes is also dated by the same reading of the clock as they are. The finder saw a TTL count from 3 to 8 ms before such a `TIME`, 4 times in 9,527. That this was its cause is only a reading, and no test shows it.

**What failed.**
- To tell the time that the node vouches for. At a node that was cut off, that fell 0.85 s behind, so a lock seemed held after another client had it. On a link that grew slow it went back by 0.2 s. It also missed scripts.
- To make `TIME` itself wait. It then took up to 1 s at such a node, and scripts were still missed.
- At first, reads that had waited did not end their keys together, so 200 of them took up to 12 s. They now do so when their wait ends.

**What stays.** The wait ends after 1 s, so it does not cover a node whose links take over 2 s. Other connections do not wait, but [an edge's other clients do](one-clients-time-slows-an-edges-other-reads.md).

**Tests.** `server.TestTimeIsTheClockByWhichKeysEndWhereTheVotersAreFar` and the six after it, with mutants among `told/*`. The simulator does not run the server. The finders' three scripts were quiet, once each.

**Cost.** At such a node, the commands right behind a `TIME`, or behind a read-only script that was held or forwarded, wait for that lag: about 60 ms with the voters 300 ms away, and nothing within 220 ms.

[Closed time](../closed-time.md) has replaced this wait: only a command that meets a due key waits now.
