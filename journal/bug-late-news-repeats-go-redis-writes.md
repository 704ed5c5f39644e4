# A late packet from a sentinel made go-redis apply writes twice

Status: fixed.

**How it showed.** Real nodes, 80 ms apart, took 100 `INCR`s a second from go-redis 9.24 in Sentinel mode, with its default retries. The master then got SIGTERM. The client's own sockets delayed what it read from its sentinel.
The settings of docs/clients.md turn resending off, so with them such writes would fail instead.

| what was late | writes that counted twice, with no error | in four runs with the fix |
|---|---|---|
| nothing | 0 | 0 |
| one answer in five, by 210 ms, as if its packet was lost once | 44 | 0 |
| the news of the new master, by 620 ms, for a client with no name | 1 | 0 |

**Cause.** go-redis asks for the master whenever it opens a connection, and believes whatever it heard last. A handover makes it open many.
An answer with the old master that arrived behind the announcement made it close its connections to the new master, and resend the writes that had started there.

The second case has another cause. A node cannot tell a Sentinel client with no name from a plain one, so it ran the held writes after 0.4 s and two round trips. The client then heard the news, hung up and resent them.

**Fix.** A sentinel tells go-redis of a new master, by an answer or an event, only 0.3 s and the longest round trip after the switch (`awaitLateAnswers`). That is shorter than the hold.
When the hold ends, the old master closes a go-redis connection with no name in place of running its first write (`BarWrites`). A plain client connects again, and a Sentinel client first asks its sentinel.
That is safe because no write of that connection has run. One that had written has had a [farewell](bug-clean-stop-repeats-pipeline.md#the-farewell).

**Tests.** `sentinel.TestGoRedisHearsOfANewMasterOnlyAfterALostAnswerHasArrived` and `TestGoRedisWithoutANameThatIsSlowToFollowHasNoWriteRun`, on simulated time. Each fails under its mutant.
`TestANamedClientThatIsSlowToFollowHasNoWriteRun` now shares its set-up with them, and demands the same.

**Cost.** go-redis reaches a new master 0.3 to 0.7 s later, also after a crash. A handover costs a plain go-redis one retry for each connection that writes within 6.5 s. A transaction, or any write with `MaxRetries: -1`, then fails with no effect.

**Its limits.** Like the rest of a handover this goes by time. An answer that is lost twice can still be too late, and the sentinel port cannot recognise go-redis 8.
Other clients with no name are still held for only 0.4 s and two round trips. docs/clients.md says so, and docs/guarantees.md has the assumption, which used to speak of "seconds".

**Not chosen.** Holding unnamed connections for longer would bring their writes near the 3 s after which go-redis 9.17 times out and resends.
