# A late packet from a sentinel made go-redis apply writes twice

Status: partly fixed.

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
   That is safe because no write of that connection has run. One that had written has had a [farewell](bug-clean-stop-repeats-pipeline.md#the-farewell).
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
They now apply only to go-redis 9: see `TestAHeldWriteInLowerCaseIsAnswered`. Part 2 also [fails writes of a plain go-redis with the default retries](bug-handover-fails-plain-clients.md).

**What is left.** The sentinel port cannot tell go-redis 8 from ioredis, so that gets the news at once, and is held only as other clients are. `TestOldGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived` shows that, and is expected to fail.
A late connection is closed only 5.5 s after the announcement, or after 2 s if it has a name, and a second switch before then can still cut its write.
Like the rest of a handover, all this goes by time. Other clients with no name are held for only 0.4 s and two round trips. docs/guarantees.md has that assumption, which used to speak of "seconds".
