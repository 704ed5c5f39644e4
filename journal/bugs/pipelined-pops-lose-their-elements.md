# A pipeline of pops lost its elements on a healthy cluster

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** One client drained 12,000 jobs of 10 kB in one pipeline of `LPOP`, and read at 200 Mbit/s. About 3,300 jobs left the list and reached nobody. Each got `UNKNOWN there is no memory to keep the reply`.

**The cause.** `mailbox.post` dropped any reply once 64 MiB were waiting for the client, or the node's buffers were full. The writes had run by then.

**The fix.** The reply to a write that may take data is never dropped. `kv.Command.MayTakeData` says which those are: pops, `GETDEL` and its kin, scripts, and transactions that both show and write.
A reply that finds no room is kept as an overdraft. Until it has been read, that connection's other such writes get `TRYAGAIN`, with no effect. They are asked at the last moment before the log, also after a wait for admission.
So an overdraft is at most the replies to the work that one user may have in flight. If all overdrafts pass a quarter of the buffers, the users who have one are refused on their other connections too. A connection that then reads nothing for 30 s is closed.

**The test.** `compat.TestNoPopOfALongPipelineLosesItsElement` has a real node, and failed before. `server.TestNoReplyIsDroppedThatHasTheOnlyCopy` covers six kinds of write, and fails under its mutant.

**The cost.** One or two small allocations for each write that may take data. A pipeline whose replies outrun its reader by 64 MiB is refused from there on, and not slowed: in the case above, 9,642 jobs arrived and 2,358 stayed in the list.

**Not chosen.** To reserve the largest possible reply for each pop would allow 64 in flight, or about 300 a second across the world. An estimate from earlier replies is no bound, since the next element may be far larger.
