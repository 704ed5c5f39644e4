# A clean stop made go-redis apply a write twice

Status: fixed.

**How it was closed.** The farewell is gone, and every client now gets [the same lull](../closing-a-connection.md), which outlasts a stall of 3 s, or 2.1 s in a pipeline that begins meanwhile. Both tests that were expected to fail pass, for each way of parting, as `server.TestNoPartingCutsAStalledPipeline` and `TestNoPartingCutsAPipelineThatBeginsInItAndStalls`.
A longer stall between two commands looks exactly like an idle client, and is an assumption. A farewell covers longer stalls of three libraries [again](one-rule-for-closing-costs-some-clients.md).
The rest of this page describes the code of 4277865, and the patches before it.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** One SIGTERM made five or six `INCR`s count twice through go-redis with its defaults, and no pipeline reported an error.

**Cause.** A handover's hold could begin between two writes of one pipeline. The node then announced the new master, and go-redis hung up and sent all of the pipeline there.
Two relatives cut a pipeline in the same way: closing a connection that belongs at another node, and closing every connection at the end of any clean stop.
A node that had been removed exited without closing its connections in order at all.

**Fix.** Once a write of a pipeline has started, all of that pipeline runs and is answered, and only then is the connection held or closed (`server/pipeline.go`).
`sequence.Lull` finds the pipeline's end. It keeps the replies back, so that a client that waits for them must fall silent, and takes 0.4 s of silence for the end.
A pipeline that is still arriving after 1 s has its other writes refused, in words that no stock client retries, so that it ends with errors and is not resent.

**Tests.** `server.TestNoPartingCutsAPipelineWithALatePacket` and `TestNoPartingCutsALongPipeline` try a handover, a stray's close and a shutdown, on simulated time. Mutants remove each guard.
The simulator of the protocol has no handovers, so it does not run this. `TestAHoldStopsNewWritesAndDrainsTheRest` demanded that a write be held right behind one in flight, which was
the bug. It now sends those commands after the drain has waited for the pipeline's end, and demands the same of them.

**Cost.** A handover or a stop takes 0.4 s longer if any open connection has written without a token, and up to 2 s longer behind a long pipeline. Such a connection's replies wait for about 0.4 s once, reads too,
and a blocked `XREAD` on it returns empty. A named connection is held for 2.5 s in place of 2, so that its client has about as long as before to act on the announcement.
A plain client whose input streams without a break for over 1 s now gets `TRYAGAIN` in a handover.

**Second reading.** We looked for hangs, replies out of order and late answers, and found no hang and no disorder. Three faults showed, and are mended. Each test fails without its fix.

- A node without Sentinel clients first left, and then waited for lulls. So for 0.4 s every connection that had ever written got `NOLEASE` or `TRYAGAIN`, where it used to be closed, and
  clients take only a closed connection to another node. On real processes, 20 such connections of 20 got an error at each stop. Every node now closes its clients before it leaves
  (`node.TestAPlainClientIsClosedAtSIGTERMAndGetsNoRefusal`). The cost is that its port is closed while it hands over, and while a voter waits up to about 3 s for a neighbour that has only just started.
- On a shared connection, a lull kept a write's `UNKNOWN` until 4.07 s. The replies now go out once a write has waited for 3.2 s (`server.TestALullKeepsNoWriteWaitingBeyondThePromise`).
- A held write was answered only when the hold ended, and a drain of up to 4 s is followed by a notice of up to 2 s. That is older than this fix, which made drains longer.
  Such a write now gets `TRYAGAIN` after 2.8 s (`server.TestAHoldKeepsNoWriteWaitingBeyondThePromise`).

A stop now allows its clients 6 s in place of 5, since a write may arrive 2 s into it. We did not see a reply lost for that reason.
Afterwards we stopped a real node six times, with and without Sentinel and a frozen majority, under plain, pipelining and shared connections. No reply was lost, none took over 3.3 s, and each stop ended with status 0.

## The farewell

The lull left a pipeline that stalled for over 0.4 s between two commands, or was still arriving after 2 s. We read what each client does when its pipeline is cut.

| client | when the connection ends | what it does not retry |
|---|---|---|
| go-redis 9.24 | It resends the whole pipeline. | A reply that it cannot parse. An error reply is not enough, since the next command would still meet the end. |
| redis-py | 4.3 does not resend. Later versions do, but we could not run one. | In 4.3, a reply that it cannot parse is no error of the connection. We rely on that for later versions. |
| node-redis 6.4, in Sentinel mode | The same, also after a reply that it cannot parse. | An error reply. |

**Fix.** After the lull, a connection of those clients that has written gets such bytes behind its last reply, and runs nothing more (`server/farewell.go`). So they can never answer a write that then runs, and they are not a null.
The node discards further input, so that the client can finish sending. Before it announces or closes, it waits for up to 5 s until the kernel has had the farewell acknowledged, and until a client that is known to be at work has hung up.
It closes a stray of those clients only when the client has, or when it stops. For all clients, a connection that is owed no reply must now be silent for 1.2 s, and the 2 s count from the pipeline's first sign.
A named client that acts on announcements is held until it hangs up, for up to 6.5 s after the announcement. With 2 s, a starved node-redis applied one write twice, in one of about 30 runs with a handover.
We think that it acted on the announcement after the hold, but did not trace that. `sentinel.TestANamedClientThatIsSlowToFollowHasNoWriteRun` fails with 2 s.

**A relative: removing a member.** Beside CPU load, `compat.TestStockClientsOfARegionWhoseOnlyNodeIsRemoved` showed node-redis applying writes twice, in two runs of two. A removed node ended its loop first, and then closed its clients.
So its writes in flight never got a reply, and it waited for them in vain. The loop now runs until the clients are closed, and answers those writes with `UNKNOWN`.
That was not enough: the peers no longer hear a removed node, so they named another master as soon as its port closed. The port now stays open until the node has handed over. `node.TestARemovedNodeAnswersEveryWriteThatTookEffect` fails without that, because the node leaves writes unanswered.

**Tests.** `server/farewell_test.go` plays each client and each parting on simulated time, and the real go-redis through a stop. `compat.TestNodeRedisResendsNoPipelineThatAStopCuts` does that for the real node-redis, whose one increment gives 2 without the farewell.
`TestAHandoverCutsNoPipelineThatStallsForLong` is unchanged and now passes. Mutants remove each guard. The handover in `pipeline_test.go` allows the drain the 8 s that the sentinel now does.

**Cost.** A handover or a stop takes 1.2 to 1.7 s, where it took 0.4, if an open connection has written. Behind a stalled client it takes up to 8 s, and held writes get `TRYAGAIN` after 2.8 s.
A handover now disconnects plain go-redis and node-redis connections that have written. An idle go-redis connection over TLS costs its client a retry, unless that has heard of a new master. node-redis failed one write at each handover.

**Not chosen.** A reset after the farewell would spare that idle connection, since go-redis retries a command that it cannot send. But it would also make a paused client resend.
Withholding replies for longer than 0.4 s would make a client with a short time-out resend. We did not use the kernel's count of segments out of order, since the farewell covers a lost packet without it.

**Second reading.** We read how go-redis takes the farewell in commands, pipelines and transactions. No reply can shift, since the farewell follows the last reply and nothing runs after it. Two faults showed, and are mended. Each test fails without its fix.

- Over TLS, go-redis took the farewell on an idle connection as the reply to its next command, and failed even a read that it used to retry elsewhere (`TestAFarewellFailsNoReadOfAnIdleGoRedisOverTLS`).
  Its farewell now begins with 64 `READONLY` errors. It resends a pipeline only if the first reply is one of them, and then none of that pipeline has run. `TestGoRedisResendsNoPipelineThatAStopCuts` now cuts off 1, 2, 64 and 65 commands, and expects that word.
  Each idle connection still costs one retry, as a closed one does, and a pipeline of over 64 commands still fails.
- While a farewell was due, every reply waited for the last. So a write's `UNKNOWN` came after 4.9 s (`TestAFarewellKeepsNoWriteWaitingBeyondThePromise`). Only the last reply waits now.

By its limits a stop can take about 29 s, before the store closes. The guide allowed 30 s, and now allows the 60 s of the systemd unit. We could not run redis-py 5.

**Second reading, of those 64 errors.** We read how go-redis 9.0.5, 9.7.3, 9.12.1, 9.17.2 and 9.24 take them, and ran only 9.24, with a stand-in for TLS. All resend a pipeline only for its first reply, and no reply can shift.
But go-redis does not clear a pipeline's errors between tries. An idle connection met the farewell, the retry ran at another node, and its replies were lost. Every command but the first then still said "did not run this command", although it had run
(`TestAFarewellLeavesNoRefusalOnAWriteThatARetryRan`, which fails without the fix). Now only the first error is `READONLY`, and the other 63 are `UNKNOWN`. So `TestGoRedisResendsNoPipelineThatAStopCuts` expects `UNKNOWN` again for the last of 2 or 64 lost commands.
The first command can still keep its `READONLY`, if a retry fails while it is being sent. So that error now speaks only of its own connection. The settings of docs/clients.md never retry a write.
A removed node waits only 5 s for its handover, although a drain may take 8 s. Waiting longer would gain nothing, since its peers name another master after those 5 s of silence.

**What no server can avoid** is a client that is itself paused or cut off for longer than a stop can wait. docs/clients.md has the argument and the bounds, and docs/guarantees.md lists it as an assumption.

## go-redis 8

It says nothing of itself, so it got no farewell. With the real go-redis 8.11.5 and real nodes, a pipeline whose end was lost at a SIGTERM counted its `INCR` twice with no error, in three runs of three.

**Fix.** It spells commands in lower case, so an unknown connection that writes in lower case now gets a farewell (`noteSpelling`). The same three runs then counted once, and ended with an error.
ioredis and `redis-cli` are told apart by the `INFO` or `COMMAND DOCS` with which they open, since ioredis throws at a reply that it did not ask for.
The tests of `server/farewell_test.go` now play this client too, and fail without the fix.

**Second reading.** That farewell [crashed five other clients](farewell-crashes-other-clients.md), and is now an unfinished line. With it the real go-redis 8 still counted once, and ended with an error, in two runs of two.

**Cost.** Each connection of go-redis 8 that has written is ended by a handover or a stop, and fails its next command or pipeline, with no effect. A handover also disconnects other clients that have written in lower case, which may fail one command.

## What is left

A client that is not recognised gets no farewell. That includes a connection of go-redis 8 that sent `INFO` before its first write. No ending suits every such client: one may resend after any error,
and those that we know of take a closed connection to another node, but not a farewell. `TestAHandoverCutsNoPipelineOfAnUnknownClientAtWork` shows this part, and is expected to fail.

`TestAHandoverCutsNoStalledPipelineOfAnUnknownClient` used to stand for it, but fails just the same if its client gives the name of go-redis. It shows the pause that no server can cover, and is expected to fail too.
A longer wait would only move that bound, and hold every other client's writes meanwhile.
