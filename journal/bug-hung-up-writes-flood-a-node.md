# A user who hangs up behind pipelines of writes floods a node

Status: partly fixed.

**How it showed.** Three nodes had `--memory 512MiB`, and shared four cores with their clients. Two processes of one user connected to one node, sent 8,000 `SET`s, hung up, and began again.
In 6 s that node grew to 1,070 MiB, and 6 s of the same with `FENCE` took it to 1,980 MiB. Another user, writing one key at a time, got 13 and 4 writes through, and `TRYAGAIN` 5 and 6 times. With no flood it got 3,016 through.

**The cause of the growth.** After a refused write, a connection's queue looks every 10 ms for the end of the pipeline (`sequence.Queue.lookForPause`). Time does not count while commands wait and nothing is read.
The commands of a connection that has died never leave, so the timer ran for ever. It kept the connection and all its commands in memory, and nobody was charged for them. Any client that went away in the middle of a refused pipeline could leave such a timer.

**The fix.** The timer stops once the connection is dead. The same floods then ended at 226 to 234 MiB. `sequence.TestARefusalLeavesNoTimerOnceTheClientHasGone` fails without that. It costs nothing.

**Still open.** The other user got only 18 to 35 writes through in 6 s. The slowest took 0.7 s, and one or two in each run got `TRYAGAIN`, saying that the node has too much work waiting.
That error comes from the loop's inbox, which is one queue for all users. It refuses everyone when it is full, and any command that has waited 400 ms.
`node.TestOneUserCannotFillTheLoopsInbox` shows the first of those, and is expected to fail. A queue for each user was not tried.

**An attempt that failed.** We kept a dead connection's memory on its user's account until the loop had given back all its commands. The node still grew to 1,186 MiB. Together with the fix it made no clear difference, so we took it out.

**Second reading.** We found no fault by reading. A connection that is dead stays dead and sends no more replies, so the refusal that now stands on it withholds nothing from a client. We did not repeat the flood.
