# One rule for closing connections costs some clients what the farewell gave them

Status: partly fixed.

Found by the developers and by a tester, who compared real clients against 4277865.

**How it shows.** Each row is a stop or a hand-back, with [the rule that recognises no library](../closing-a-connection.md).

| who meets it | as found | at 4277865 |
|---|---|---|
| go-redis or node-redis with resending on, whose pipeline stalls between two commands for over 3 s, or for over 2.1 s if it began in the move | The first part applies twice. | An error, if the client read the farewell before the news. |
| a connection that many callers share: ioredis, node-redis, rueidis | `TRYAGAIN` for 3 s, with no effect | Its writes waited. |
| redis-py without retries | Writes that wait at the close fail, with no effect. | They ran. |
| a pool, where a write takes over 0.8 s | The write that waited gets `UNKNOWN`: 16 of 16 with three times the world's round trips. | It succeeded. |
| a client with a time-out of 5 s, whose node freezes for 3 s while it stops | The 2.1 s of waiting add up with the freeze, and it resends: 6 writes applied twice. | The wait was 0.4 s. |
| the clients of a healthy master that is removed | No write for 4.8 s. It is now [as at a stop](#removing-a-master). | 1.2 to 1.9 s. |

**Cause.** A client that stalls between two commands looks idle, and only a reply that it did not ask for could warn it. That reply [crashed other clients](farewell-crashes-other-clients.md), so no client got it.

**What is mended.** Every row but the second and third, for the libraries that 4277865 covered. [The design](../closing-a-connection.md#clients-that-resend) has the rules.

| case | test in `server`, unless it says otherwise |
|---|---|
| A pipeline begins in the move, and stalls for up to a minute. | `TestNoWriteStartsInAPartingIfItsClientMayResend` |
| It began before, and stalls for 5 s. | `TestNoStopCutsAPipelineThatStallsForLong`, `TestNoClosingCutsAPipelineOfAResenderThatStallsForFiveSeconds` |
| Its end never comes. | `TestGoRedisResendsNoPipelineThatAStopCuts` and `compat.TestNodeRedisResendsNoPipelineThatAStopCuts`, with the real clients |
| A client without a name stalls in a hand-back, or follows 6.5 s late. | `sentinel.TestAHandBackRunsNoWriteOfAnUnnamedFollowerThatStallsOrIsSlow` |
| A pool's write takes 0.9 s. It now has 1.8 s. | `TestAStopAnswersAPoolWhoseWritesAreSlow` |
| A blocked read behind a write is answered within 2 s again. | `TestAHandoverAnswersABlockedReadBehindAWrite` |

**Cost.** A node's process can take 5.2 s to close a silent connection, in place of 3. The next master does not wait for that.
Clients that write in lower case, and redis-py 6, get `TRYAGAIN` at a stop. `perch master home` can close plain clients of a library that also has Sentinel clients without names.

**What is left.** A shared connection gets 3 s of `TRYAGAIN`, and `TestAHandoverRefusesNothingOnASharedConnection` is expected to fail. Use `perch edge`, or repeat those writes.
redis-py 4 without retries still fails the writes that are dropped with its connection.

## Removing a master

`perch member remove` now asks a master to give up its regions. It waits for that, and 2 s more for the readers, but at most 12 s in all. If the removal does not follow, the request lapses after 10 s.
A removal that the leader then refuses has cost the clients one move. Nodes of 6106633 are not asked.

Four nodes 80 ms apart and five real clients shared two cores of a busy machine. Only the command differed, in two runs of each. No write applied twice.

| | the command of 6106633 | now |
|---|---|---|
| longest gap between writes: go-redis, redis-py | 4.4 to 4.5 s | 2.1 to 2.2 s |
| the same: rueidis, ioredis, node-redis | 4.4 to 4.7 s | 3.3 to 3.9 s |
| failed writes: go-redis | 52, 53 | 3, 3 |
| failed writes: the other four | 66 to 89 | 47 to 66 |
| failed reads: go-redis; rueidis | 10, 40; 246, 261 | none |
| the command takes | 0.2 s | 5.6 s |

We did not look into go-redis's three. At first only the writers were moved, and 214 reads still failed. The readers of a node that is no master still get no notice of its removal.
The tests are `admin.TestARemovalWaitsForAMastersClientsToLeave` and `sentinel.TestAMasterThatWasAskedToLeaveIsWillingAgainLater`.

## Why the rest stays

- **A shared connection.** Some write is the first that does not run. It may be in one pipeline with the one before, so it must be answered, and only a refusal is true. The same holds for each write within the bound on stalls.
  ioredis and rueidis resend no answered write, so theirs could wait instead. But the move lasts for longer than a write may wait, so most would be refused all the same.
- **9.5 s at an edge, for a library that gives no name.** A shared connection and a client that is still sending one long pipeline send the same bytes. The edge cannot see whether small replies have been read.
  To close the first after 3 s would cut the second, which then repeats its writes.
- **A stalled pipeline of an unknown library.** One client has had its reply and is idle. Another has stalled between two commands. They have sent the same bytes, so a node must send them the same and close both. A longer wait only moves the bound.
- **2.1 s, and not 3.** A pool's write must be answered before a time-out of 3 s. What follows the answer may be its next write or a pipeline's end. To run or refuse each would keep the pool for ever, or fail it.
