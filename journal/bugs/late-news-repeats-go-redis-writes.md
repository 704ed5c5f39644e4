# A late packet from a sentinel made go-redis apply writes twice

Status: fixed.

**How it was closed.** [The log now names the masters](../naming-masters.md). No sentinel names the old master in the last second or more before the new one, whichever client asks. At a stop or a failure the old master closes its connections first, so it does not matter when a client hears.
`sim.TestR22NoAnswerWithTheOldMasterArrivesBehindTheNews` and `TestR22AStopRepeatsNoWriteOfAClientThatStallsAndHearsNothing` hold that, and `compat.TestNoStopOrHandBackMakesAClientWithDefaultsWriteTwice` runs the real go-redis 8 and 9.
In `perch master home`, a connection with no name stays open, so its client must act on the news within 0.9 s. That page says why no server can do without such a time.
The rest of this page describes the code of 4277865, and the patches before it.

Found by a tester who wrote none of the code, in a check from outside.

**How it showed.** Real nodes, 80 ms apart, took 100 `INCR`s a second from go-redis 9.24 in Sentinel mode, with its default retries. The master then got SIGTERM. The client's own sockets delayed what it read from its sentinel.
If one answer in five came 210 ms late, as a lost packet does, 44 writes counted twice, with no error. If the news came 620 ms late and the client had no name, one did.
With 1% of all packets really dropped, 41 of 11,092 writes counted twice in ten stops and returns. The settings of docs/clients.md turn resending off, so with them such writes would fail instead.

**Causes.**

1. go-redis asks for the master whenever it opens a connection, and believes whatever it heard last. A handover makes it open many.
   An answer with the old master that arrived behind the announcement made it close its connections to the new master, and resend the writes that had started there.
2. A node cannot tell a Sentinel client with no name from a plain one, so it ran the held writes after 0.4 s and two round trips. The client then heard the news, hung up and resent them.
3. A connection whose first packet was lost opened at the old master after the news, and go-redis kept it. It closed it at the next switch, for which that node held nothing.

**Fix.**

1. A sentinel tells go-redis of a new master, by an answer or an event, only 0.7 s after the switch (`awaitLateAnswers`). Its writes are held for at least 0.9 s.
2. When the hold ends, the old master closes a go-redis connection with no name in place of running its first write (`BarWrites`). A plain client connects again, and a Sentinel client first asks its sentinel.
   That is safe because no write of that connection has run. One that had written has had a [farewell](clean-stop-repeats-pipeline.md#the-farewell).
3. Such connections that open within 3.5 s of an announcement are then closed once, as strays are (`expectLatecomers`).

With 1% dropped and two go-redis clients with no name, six stops and returns made 192 of 16,375 writes count twice without the fix, in one run. With it, none of 28,206 did, in two runs.
One did in three runs of an earlier form of the fix, by the second switch that is described below.

**Tests.** In package `sentinel`, on simulated time: `TestGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived`, `TestGoRedisWithoutANameThatIsSlowToFollowHasNoWriteRun`
and `TestAGoRedisConnectionThatOpensJustAfterAHandoverIsEndedOnce`. Each fails under its mutant. `TestANamedClientThatIsSlowToFollowHasNoWriteRun` now shares its set-up with them, and demands the same.

**Cost.** go-redis reaches a new master 0.7 s later, also after a crash. Where round trips are under 250 ms, a handover holds a plain go-redis's writes for up to 0.5 s longer.
It costs a plain go-redis up to two retries for each connection that writes. A transaction, or any write with `MaxRetries: -1`, may then fail with no effect.

**Attempts that failed.** A wait of 0.3 s and a round trip was too short: in one handover, 33 writes counted twice. We think that an answer was lost twice, but did not trace it.
Holding all clients for 0.9 s made rueidis fail some writes, where it had failed none. We did not hold unnamed connections for seconds, since go-redis 9.17 times out after 3 s and resends.

**Second reading.** Parts 2 and 3 also took in every connection that wrote in lower case, as go-redis 8 does. So `redis-cli incr n` during a SIGTERM got no reply, where 5f1066c had answered it.
They now apply only to go-redis 9: see `TestAHeldWriteInLowerCaseIsAnswered`. Part 2 also [fails writes of a plain go-redis with the default retries](handover-fails-plain-clients.md).

**go-redis 8.** It names no library, so a sentinel cannot tell it from ioredis 5.4, and at first it had none of this. But it too asks before it opens each connection.
So a sentinel now delays only its *answers* to a client that spells in lower case and names no library. No write of that client can then start at the new master for 0.7 s.
A late answer may send it back to the old master until then. So that node holds such a client's writes 0.7 s longer than others', even if none is connected, and then runs them.

We did not delay events too. Whoever hears late must be held for longer, and on the client port such a client may look like any other. Holding all would make more writes too late to run.

Real nodes, 80 ms apart, took 100 `INCR`s a second from each go-redis 8.11.5, with its default retries, while their master stopped and returned.

| writes that counted twice | before: 4 stops and returns | after: 6 |
|---|---|---|
| one answer in five is 210 ms late | 441 of 13,195 | 2 of 58,392, from three clients |
| the same, at half the rate and with `INCR` in upper case | 56 of 6,662 | 1 of 9,826 |
| one answer in five is 620 ms late | 265 of 13,141 | 102 of 19,375, all in one handover |
| none is late | 0 of 13,237 | 1 of 19,590 |

In that one handover the client acted on an old answer 0.74 s after the switch. We think that the single writes used a connection that was left from an earlier handover, as in cause 3, but did not trace them.
ioredis 5.4 had no write fail or count twice in either run. The five clients of docs/clients.md had none count twice, and about as many fail in each handover as before.

A first form of this ended the longer hold 2.5 s after the handover began. After a long drain that was too soon, and 35 and 38 writes counted twice in two runs. Connections that open late are now held in full.

`TestOldGoRedisIsSentToANewMasterOnlyAfterALostAnswerHasArrived`, `TestOldGoRedisThatALateAnswerBringsBackHasNoWriteRun` and `TestAHeldWriteInLowerCaseIsAnsweredAfterALongDrain` each fail under their mutant.
So does `TestAWatchInLowerCaseWaitsOutTheLongerHold`: a held `EXEC` is refused, so the wait must come at its `WATCH`.

That costs go-redis 8, ioredis 5.4 and `redis-cli` in lower case 0.7 s on their way to a new master, also after a crash. The slowest write of ioredis 5.4 took 2.6 s, against 2.0 s.
A plain client that writes in lower case may wait 0.7 s longer in a handover, and a node that hands over may take that much longer to stop.

**What is left.** go-redis 8 gets events at once. If it has no other question open, a late answer leaves it at the old master, and it resends a write in flight when it next asks.
`TestOldGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived` shows the early event, and is expected to fail. Nor are its late connections closed (cause 3), since that would fail a command of whatever only looks like it.
If it has missed the event, it learns of the switch 0.7 s later than it did, and the longer hold does not cover a write in upper case.
A late connection of go-redis 9 is closed only 5.5 s after the announcement, or after 2 s if it has a name, and a second switch before then can still cut its write.
Like the rest of a handover, all this goes by time. Other clients with no name are held for only 0.4 s and two round trips. docs/guarantees.md has that assumption, which used to speak of "seconds".
