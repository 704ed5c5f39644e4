# One stuck subscriber got all of a node's subscribers closed

Status: fixed.

Found by a test of the bounds on users by someone who did not write them.

**How it showed.** At a node of 512 MiB, one subscriber stopped reading a channel that carried 40 MB/s. All three subscribers of another user's quiet channel were closed.

**The cause.** When the clients' queues were full, the courier waited 250 ms before it closed anyone. Meanwhile the queue of notices overflowed, and a gap there cuts every subscriber.

**The fix.** The courier ends its wait when that queue is half full, and closes the clients that are furthest behind. The queue is twice as large, so a burst that used to fit still closes nobody.

**The test.** `notify.TestAStuckSubscriberOfABusyChannelTakesNobodyWithIt`.

**The cost.** In a burst, notices may take twice as much memory: about 5 MiB more at that node.
