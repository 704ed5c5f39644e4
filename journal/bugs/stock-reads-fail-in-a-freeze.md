# With the documented settings, a short freeze failed reads in go-redis and node-redis

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

The first part of this fix, and its measurements, come from the work after 580e070 that did not land.

**How it showed.** At 2,000 reads a second, a freeze of 3 s of a region's only node failed up to 508 reads in go-redis, and over 2,000 in node-redis. None was answered wrongly.

**Cause.** Both gave up by themselves, on time-outs that docs/clients.md recommended so that they would leave a frozen node. go-redis never retries a read whose new connection timed out.
node-redis also destroys a replica's connection, with its reads in flight, when a node that wakes without a lease takes itself off the list. The sentinel holds that news back for at most 0.7 s, and a starved node needs longer.

**Fix.** The documented time-outs are 5 s, and node-redis's settings have a line that sends a dropped read again.

**Tests.** `compat.TestNodeRedisDropsNoReadWhenItsNodeIsSlowToWake`. The freeze in the other tests of the stock clients now demands that no client gives up on a read, and at SIGTERM no read may need sending again.
That work also demanded that the node refuse no read in a freeze. Here that failed in four runs of four, on a starved machine, with up to 298 `NOLEASE`: a node without a lease sheds reads while its connections queue
for a processor, and that work's forwarding between edges did not pass this check.

**Cost.** The reads of those two clients wait for a frozen node, where some used to go to another.

**What failed.** go-redis with eight retries and a longer wait for its pool still failed about 400 reads in two runs of three.

**Left out.** The other changes of that work to the server, the Go client, the sentinel and the poller served its features or its speed: the proxy, fencing, forwarding between edges, dedicated workers and an earlier hedge.

**Second reading.** At 580e070 the freeze asserted nothing about reads, and the assertion at SIGTERM is unchanged. So the tests are stricter than they were then.
But the stricter assertion that was dropped was not wrong: docs/clients.md said that such reads wait or go to another node, and healthy nodes could have answered them. On four busy cores it failed
in four runs of six, with up to 734 reads of one client, all shed by `node.Read` or failed behind one that was. `node.TestAShortFreezeFailsNoRead` showed it in two runs of eight.

**The node's own refusals.** A node that wakes looks overloaded: it has no lease, its connections queue for a processor, and its commands have waited long. So it shed reads, which is meant to keep a real overload from costing its peers their leases.
But a backlog is bounded, and an overload goes on. The node now has an allowance (`node/allowance.go`): it passes on 16,384 small reads at once and then 1,000 a second, and sheds only the rest. Such a read takes the usual way to a responder, so no answer changes.

`TestAThrongedNodePassesOnABacklogAndShedsAFlood` and `TestAReadThatAFreezeKeptFromTheLoopIsNotShed` hold both halves on a simulated clock, and `sim.TestNoReadFailsInAShortFreeze` holds the protocol's part.
`TestAShortFreezeFailsNoRead` is an ordinary test again, and the stock clients' tests allow no read to be shed in a freeze. `TestAThrongedNodePassesReadsOnOnlyIfItSitsOut` now starts with the allowance spent, and demands the same.

The cost is that an overloaded node sends its peers that many reads more. We did not measure an overload again.

**A stale clock.** `TestAShortFreezeFailsNoRead` still failed in 4 of 48 runs under the race detector beside load, each time with `NOLEASE` just after the node woke.
The replica read its clock only for a peer's message and at a flush. If a client's command came first after a freeze, it was dated from before the freeze, and its time was up at once. A write then got `UNKNOWN`.
The first command of each round now checks for a pause. `sim.TestAFreezeDoesNotCountAgainstTheCommandsAfterIt` fails without that.

**Second reading, of the stale clock.** By reading, we found no wrong answer: the check only reads the clock earlier than a flush would. A freeze in the middle of a round still dates the rest of that round from before it, so those commands may fail. We did not show that.
