# One rule for closing connections costs some clients what the farewell gave them

Status: open.

Found by the developers and by a tester, who compared real clients against 4277865.

**How it shows.** Each row is a stop or a hand-back, with [the rule that recognises no library](../closing-a-connection.md).

| who meets it | now | at 4277865 |
|---|---|---|
| go-redis or node-redis with resending on, whose pipeline stalls between two commands for over 3 s, or for over 2.1 s if it began in the move | The first part applies twice. | An error, if the client read the farewell before the news. |
| a connection that many callers share: ioredis, node-redis, rueidis | `TRYAGAIN` for 3 s, with no effect | Its writes waited. |
| redis-py without retries | Writes that wait at the close fail, with no effect. | They ran. |
| a pool, where a write takes over 0.8 s | The write that waited gets `UNKNOWN`: 16 of 16 with three times the world's round trips. | It succeeded. |
| a client with a time-out of 5 s, whose node freezes for 3 s while it stops | The 2.1 s of waiting add up with the freeze, and it resends: 6 writes applied twice. | The wait was 0.4 s. |
| the clients of a healthy master that is removed | No write for 4.8 s. | 1.2 to 1.9 s. |

**Cause.** A client that stalls between two commands looks idle, and only a reply that it did not ask for could warn it. That reply [crashed other clients](farewell-crashes-other-clients.md).
Without it, a node must refuse a write or let it wait for long. A removed node is shut out of the log at once, so it cannot name its successor.

**What to do.** Use `perch edge`, or the settings of docs/clients.md, which resend no write. Repeat writes that get `TRYAGAIN`. Stop a node before you remove it.

**Tests.** `server.TestNoStopCutsAPipelineThatStallsForLong`, `TestAHandoverRefusesNothingOnASharedConnection` and `TestAStopAnswersAPoolWhoseWritesAreSlow` are expected to fail. They show the first, second and fourth rows.
`compat.TestNodeRedisResendsNoPipelineThatAStopCuts`, which passed at 4277865, shows the first with the real node-redis. It loses the pipeline's end between two commands, so the node has nothing to go by. We built no remedy.

**Not tried.** `perch member remove` could ask the node to hand its regions over first, which would end the last row.
