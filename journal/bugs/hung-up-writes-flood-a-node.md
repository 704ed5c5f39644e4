# A user who hangs up behind pipelines of writes floods a node

Status: fixed.

Suspected by the review that listed the bugs of 580e070, and then shown by the developers.

**How it showed.** Three nodes had `--memory 512MiB`, and shared four cores with their clients. Two processes of one user connected to one node, sent 8,000 `SET`s, hung up, and began again.
In 6 s that node grew to 1,070 MiB, and 6 s of the same with `FENCE` took it to 1,980 MiB. Another user, writing one key at a time, got 13 and 4 writes through, and `TRYAGAIN` 5 and 6 times. With no flood it got 3,016 through.

**The cause of the growth.** After a refused write, a connection's queue looks every 10 ms for the end of the pipeline (`sequence.Queue.lookForPause`). Time does not count while commands wait and nothing is read.
The commands of a connection that has died never leave, so the timer ran for ever. It kept the connection and all its commands in memory, and nobody was charged for them. Any client that went away in the middle of a refused pipeline could leave such a timer.

**The fix.** The timer stops once the connection is dead. The same floods then ended at 226 to 234 MiB. `sequence.TestARefusalLeavesNoTimerOnceTheClientHasGone` fails without that. It costs nothing.

**The cause of the refusals.** After that fix the other user still got only 18 to 35 writes through in 6 s, and some got `TRYAGAIN`. The loop's inbox was one queue for all users.
It refused everyone when it was full, and any command that had waited 400 ms behind the flood.

**Their fix.** The inbox has a line for each user, and the lines take turns (`queue.Fair`). One user has as much room as before, and leaves room for others. A connection stays in the line of its first login,
so that its commands keep their order. Only a connection's last `UNWATCH` can now overtake its commands, as it already could at admission.

| on four shared cores, one run each | before | after |
|---|---|---|
| the victim's writes that succeed in the rows `hang-up-behind-writes` and `hang-up-behind-fences` of `TestAbuse` | 95 to 96% | 100% |
| the first case: writes in 6 s, one at a time | 19 and 10 | 70 and 95 |
| refusals | 4 and 4 | none |
| the slowest write | 1.0 s | 0.3 s |

The other user's writes still share one log and those cores with the flood, so they took about 75 ms each, against 1.5 ms with no flood.

**Tests.** `node.TestOneUserCannotFillTheLoopsInbox`, `TestAConnectionKeepsItsOrderInTheInboxAcrossALogin`, and those two rows.

**Cost.** Several users together can have twice as many bytes in the inbox as one.

**An attempt that failed.** We kept a dead connection's memory on its user's account until the loop had given back all its commands. The node still grew to 1,186 MiB. Together with the fix it made no clear difference, so we took it out.

**Second reading, of the timer.** We found no fault by reading. A connection that is dead stays dead and sends no more replies, so the refusal that now stands on it withholds nothing from a client. We did not repeat the flood.

**Second reading, of the lines.** We followed each way into the inbox, and found no fault. Every write carries its connection's line. Forwarded reads and barriers go by the present user instead, but their connection has already put them in order.
An empty line is dropped, so the memory is bounded by the bytes that wait.
