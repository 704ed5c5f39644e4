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
