# Closing a connection

## The problem

Several clients send a whole pipeline again if its connection ends before the last reply. The Redis protocol does not say where a pipeline ends.
Up to 4277865 a node kept its replies back until a client had been silent for 0.4 s, and then sent three libraries a *farewell*, which they take for an error that they do not retry.
It recognised them by name and by spelling. That [missed other clients](bug-clean-stop-repeats-pipeline.md), [crashed some](bug-farewell-crashes-other-clients.md), and [failed plain ones](bug-handover-fails-plain-clients.md).

One rule must serve every client, apply no write twice, and refuse nothing to a pool that sends one command at a time.

## The rule

A connection is *open* for 2.1 s after a write has started. A write that arrives meanwhile may be the end of that pipeline, so it must be answered. It waits, unstarted:

- If nothing follows it for 2.1 s, its pipeline is whole. It runs and is answered.
- If more follows after 0.4 s, it is refused, and so are all writes until the connection is no longer open.

The connection ends once the client's machine has acknowledged those replies. `sequence.Lull` has the rule.

Waiting *before* the write runs matters. If the reply were kept back for 2.1 s instead, a client with a time-out of 1 or 2 s would resend a write that had run.
The 2.1 s cannot be 3 s, since the write must still run and be answered before go-redis 8 times out.

In a hand-back, connections with no name stay open. After its first lull, such a connection's writes run after 0.7 s of silence, until the successor is about to be named, and then wait until 1 s after that.
The two waits add up, and the sum must stay under 2.5 s. So the time that a pipeline may stall and the time that news may be late share one budget, if no plain client is to fail.

## What no server can avoid

A client that stalls between two commands has sent the same bytes as one that is idle. A node that stops must leave the idle one at some time. Only a reply that the client did not ask for could warn it, and that crashes other clients.

One thing still goes by the library, and closes nothing: go-redis gets [a tab after `TRYAGAIN`](bug-late-packet-repeats-pipeline.md). A wrong guess changes one space.
