# A clean stop or a handover made ioredis and node-redis run a transaction without its watch

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** Twelve buyers for each client took numbered tickets with `WATCH`, `GET`, `MULTI`, `SET` and `EXEC`, and the settings of docs/clients.md. Their node got one SIGTERM, and then returned.
With node-redis one ticket was sold four times, and with ioredis two were sold twice. Each buyer was told that its `EXEC` had succeeded.

**Cause.** A watch ends with its connection, and both clients go on with the transaction on their next one. The node made them do so in two ways.

1. A hold kept a watched `EXEC` waiting, like any write, and counted on the client to send it to the new master. node-redis did, from the `MULTI` on.
2. A handover, a stop and the closing of a stray all took a connection with an open watch for idle, and a hold let new watches begin. ioredis connects again between `WATCH` and `MULTI` without a word.

A relative needs no watch: if ioredis sends a transaction's steps one at a time, those that follow a new connection run on their own. We read that in its source, and did not run it.

**Fix.** `server/parting.go` has the rules. They apply wherever a node parts from a client: a stop, a removal, handing a region back, giving one up after a lapse, and closing a stray.

- An open `WATCH` or `MULTI` counts as a pipeline that has begun, and no lull ends that before the `EXEC`. Replies are not withheld meanwhile.
- A handover or a stop waits for 3 s from the last `WATCH` or `MULTI`, and refuses a further `WATCH` after 1.5 s. That ends before the peers of a removed node name another master. A stray is waited for without limit.
- A hold stops a new `WATCH`, and a `MULTI` that nothing follows yet. A `WATCH` that is still queued when its connection is closed fails.
- A watched `EXEC` that comes too late gets null at once.

**A crash.** The new node gets the same bytes from a transaction that has lost its watch as from one that never had one. So no server can refuse the first and run the second, unless the client says which it means.
It now can: a connection whose name has the part `only-watched` runs no `EXEC` without a watch, and no write outside a transaction. Both clients give their name again on each connection, so that takes only a setting, and no timing.
The refusal is `UNKNOWN`, since node-redis may have sent a first copy that ran. docs/clients.md has the settings, and docs/guarantees.md says what is assumed without them.

We froze and killed the node of go-redis 9.24, rueidis 1.0.80 and redis-py 4.3, both before `MULTI` and behind `EXEC`, once each. None ran the transaction, so they need no such name.

**Tests.** `server/parting_test.go` plays each parting at many moments of a transaction, on simulated time. Mutants remove each guard. The simulator of the protocol has no handovers, so it does not run this.
`compat.TestNoCrashMakesATransactionRunWithoutItsWatch` runs the page's settings on the two real clients, and fails for both without the name.
The buyers sold tickets twice with both clients in a further run without the fix, and none in three runs with it. So did a plain ioredis and one with default Sentinel settings, and none in two runs with it.

**Cost.** A handover or a stop takes up to 4.5 s longer behind an open transaction. Other clients' writes are held meanwhile, and get `TRYAGAIN` after 2.8 s. A `WATCH` now waits as a write does, with the reads behind it, also if its `EXEC` has a token.
A connection that has watched is treated as one that has written, so it may get a farewell. A stray whose application leaves a watch open does not come home until that watch ends.
A lull's 2 s run on during a transaction, so after a long one a client that gets no farewell is more exposed to [a cut pipeline](clean-stop-repeats-pipeline.md).

**A fault of the first fix.** A second tester's connection opened one `MULTI` after another, and so held a handover for its whole 8 s. The 4.5 s now count from the start of the handover (`TestAHandoverEndsAlthoughOneMultiFollowsAnother`).

**Not chosen.** We read two guards in the clients, and ran neither. An ioredis application could check for a `close` event before its `MULTI`, but ioredis queues a transaction that is sent while it is hanging up, before that event.
`maxCommandRediscovers: 0` stops node-redis from resending, but also makes it give up at its first failed look for a master. [A wrapper](node-redis-resends-writes.md) now does the first without the second.
A new master could refuse unwatched transactions for a while after a switch. That would fail sound ones, and still go by time.
