# `TIME` showed a key to be due that was still there

Status: fixed.

Found by a test of 918943ab on real processes, by someone who did not write it.

**How it showed.** With most voters over 220 ms away, `TIME` was up to 58 ms past a key's deadline, and the `GET` or `SET … NX` behind it still found the key. That took no fault and no wrong clock.

**Cause.** `TIME` told the node's own clock. Keys end by the time that the node can vouch for, which is behind that by half a round trip, less 125 ms.

**Fix.** `TIME` tells what keys end by, as it does in a script: the time that the node vouches for, or the state's clock if that is later. See `Options.timeToTell`.
A `TIME` between writes is also dated by the same reading of the clock as they are. The finder saw a TTL count from 3 to 8 ms before such a `TIME`, 4 times in 9,527. That this was its cause is only a reading, and no test shows it.

**Tests.** `server.TestTimeIsTheClockByWhichKeysEndWhereTheVotersAreFar` and `TestTimeIsNotBehindAWriteThatHasEndedAKey` each have a mutant. The simulator does not run the server.

**Cost.** At such a node, `TIME` is that much behind true time, and moves with each new measurement of the voters' clocks. One that comes between a `TIME` and the next command can set it back by the jitter of the links.
