# Hanging up behind pipelined WATCHes flooded the log

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A user who could only read pipelined 8,000 pairs of `WATCH` and `UNWATCH`, and hung up, about 200 times. The node grew to three times its `--memory`, and acknowledged no write for minutes.

**Cause.** Each `WATCH` opens a list as it is parsed. When the connection died, the server submitted two `UNWATCH`es for every list, although only the first had left the connection's queue.
Nobody was charged for them, and each that was refused was tried again every second, without end.

**Fix.** A list is released only if one of its `WATCH`es was handed to the log. Those run one at a time, and their user pays for them. A refused `UNWATCH` is tried eight more times, at waits that double, and the list is then left to expire.

**Tests.** `server.TestHangingUpBehindWatchesCostsTheLogLittle`, and the row `hang-up-behind-watches` of `TestAbuse`.

**Cost.** After a node has refused writes for some time, a list may stay on its user's account for about as long again.

**Second reading.** We looked for a way by which a `WATCH` reaches the log without its list being marked as sent, and found none. The case that first showed the bug stays quiet.
