# A clean stop made go-redis apply a write twice

Status: partly fixed.

**How it showed.** One SIGTERM made five or six `INCR`s count twice through go-redis with its defaults, and no pipeline reported an error.

**Cause.** A handover's hold could begin between two writes of one pipeline. The node then announced the new master, and go-redis hung up and sent all of the pipeline there.
Two relatives cut a pipeline in the same way: closing a connection that belongs at another node, and closing every connection at the end of any clean stop.
A node that had been removed exited without closing its connections in order at all.

**Fix.** Once a write of a pipeline has started, all of that pipeline runs and is answered, and only then is the connection held or closed (`server/pipeline.go`).
`sequence.Lull` finds the pipeline's end. It keeps the replies back, so that a client that waits for them must fall silent, and takes 0.4 s of silence for the end.
A pipeline that is still arriving after 1 s has its other writes refused, in words that no stock client retries, so that it ends with errors and is not resent.

**What cannot be fixed.** go-redis resends whenever its connection ends in a pipeline, and it ends them all when it hears of a new master. After an answered write, a client that is idle and
one that has stalled before its next command have sent the same bytes. A node that is to stop must leave the first in a bounded time, and so leaves the second too.
So some bound is needed. It is 0.4 s for a stall exactly between two commands, and 2 s for the whole of a pipeline's arrival. docs/clients.md states both.
`TestAHandoverCutsNoPipelineThatStallsForLong` shows what is left, and is expected to fail. The close of a stray has no deadline, and could be made safe by never closing a connection that has written.
But redis-py's writers would then never come home, so it uses the same 0.4 s.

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
