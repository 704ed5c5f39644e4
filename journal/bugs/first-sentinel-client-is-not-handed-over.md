# A cluster's first Sentinel client could apply a write twice

Status: fixed.

Found by a tester who wrote none of the code, in a check from outside.

**How it showed.** In run L2 of [the fifth check from outside](../runs/outside-check-5.md), one pipeline of 30 `INCR`s counted twice, and go-redis reported no error. It was in Sentinel mode with its default settings, which resend.
That was within a second of the cluster's start, when a stand-in gave a region back to its own node. Starting clusters and such clients again, with 1% of packets lost, showed it twice in 28 starts.
The settings of docs/clients.md turn resending off, so they were not affected.

**Cause.** A master hands its clients over only once it has heard that some node has had a Sentinel client. A sentinel named a master to the first client at once, before that news had spread.
The master meanwhile dropped its claim with no hold. The client then heard of the change, hung up, and sent its writes in flight to the new master.
The logs of one of those starts show just that. Those of L2 fit it, but do not show which node the client was at.

**Fix.** A sentinel that has only just learned of such a client waits before it names a master: for the longest round trip and 0.2 s, but at most 0.4 s. By then the masters have heard, and a change that one made before that has come back.
Like the rest of a handover this goes by time, so a longer delay between the nodes can defeat it.

**Test.** `sentinel.TestTheFirstClientIsNotSentToAMasterThatLeavesWithoutAHandover` fails without the wait. On real processes, none of 32 starts failed with it, which is too few to confirm the fix.
`TestNodeRedisLearnsOfALostReplicaOnceItsReadsHaveFinished` now has its sentinel in use a minute before it asks, and demands the same waits as before.

**Cost.** Questions about a master wait for up to 0.4 s, once in the life of each process.

**Second reading.** We compared the wait with each stock client's time-out. Only that of redis-py is near it: 0.5 s with the settings of docs/clients.md, and then it tries the next sentinel.
So if the only sentinel that it can reach is over 0.1 s away, its first write can fail with `MasterNotFoundError`, with no effect. The real redis-py did so against a stand-in for a sentinel 0.14 s away, and not at 0.07 s.
The changed test is as strict as it was.
