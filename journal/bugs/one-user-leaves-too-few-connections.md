# One user left another too few connections

Status: fixed.

Found by a tester who wrote none of the code, in a check from outside.

**How it showed.** In the row `every-subscriber` of `TestAbuse`, one user takes every connection that it may. In [the check from outside](../runs/outside-check-4.md), 8 of another user's 194 new connections then ended with EOF.
With all processes on three cores, the row failed in seven runs of eight, with up to 21% of the new connections closed.

**The cause.** The lobby was suspected, but it evicted nobody at the client port. Each login was refused because the victim already had 64 connections, of the node's 1,536.
One user could take seven eighths, and the rest was split among all other users, although two of the three were idle. On starved cores the victim's pools grew to its part. Its client reported the refusal as EOF.

**The fix.** One user must now also leave enough for any one other to have an eighth (`shareOf` in `server/shares.go`). What is kept for each user is as before. The row then passed five runs of five on three cores.

**The tests.** `server.TestIdleUsersDoNotShrinkWhatOneUserLeavesAnother` failed before. `TestTwoUsersCannotShutOutAThird` demands exact numbers, which went from 28, 2 and 2 to 26, 4 and 2.

**The cost.** In a cluster with more than two users, one may have fewer of a node's connections: down to three quarters, with many users.

**Second reading.** The new numbers are as strict as the old, and the third user keeps its two. But the second user's eighth held only while there were no more users than an eighth of the places.
Beyond that each user's one kept place came out of it: with 64 places it failed from 10 users on. The first user's ceiling now allows for those places, and so can fall to three eighths. The same test now has up to 103 users.

**The same fault in memory.** One user could take three quarters of the memory for large commands, and the rest was split among all others. With 4 MiB and 33 users, another user's `SET` of 100 KiB then got `TRYAGAIN`.
By the arithmetic, a node of 512 MiB with 15 users would have refused a value of 1 MiB. The kept parts now leave enough for any one other user to have an eighth (`keptMemory`).
The cost is that, with over three users, the part that each keeps against *several* greedy users is smaller, by up to half. The test is `TestIdleUsersDoNotShrinkTheMemoryThatOneUserLeavesAnother`.
