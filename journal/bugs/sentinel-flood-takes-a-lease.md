# A flood of questions at a sentinel port could take a node's lease

Status: fixed.

Found by the developers, with `TestAbuse`.

**How it showed.** In the row `sentinel-flood` of `TestAbuse`, 300 connections send pipelines of `SENTINEL MASTERS`. About a second after they began, their node lost its lease for 0.4 s.

Six more runs of the row did not show it, so we know the cause only from the code and the timing.

**The likely cause.** A cluster's first questions about a master [wait until one moment](first-sentinel-client-is-not-handed-over.md). They had passed the turnstile before that, so all of them
then went on with their pipelines at once, ahead of the protocol. They also waited on the poller's workers, which must never wait: to those, `SENTINEL` looked like an unknown command, which is quick to refuse.
Each such worker held up the port's other connections until it was replaced.

**The fix.** The workers leave every command at the sentinel port to the connection's own goroutine, and that passes the turnstile again after each answer.

**The test.** `server.TestASentinelsAnswerWaitsOnNoWorkerAndYieldsAfterwards` fails without either half. [suspected.md](../suspected.md#the-whole-of-testabuse) has the runs of the row.

**The cost.** Each packet at the sentinel port wakes a goroutine. We did not measure that.
