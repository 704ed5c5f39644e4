# Waits on many keys, or on one key many times, stopped all writes

Status: fixed, at every feature level.

Found by a tester of the guards between users, on real processes.

**How it showed.** A user who could only read sent 30 `AWAITKEYS` of 130,000 keys, and another user's `RPUSH` waited for over 20 s. So it did behind 21 `BLPOP`s that each named one key 9,999 times, once the last was woken in vain.

**Cause.** The applier needs the waiting room's lock for each change of a list. A waiter held it while it took or gave up all its places, and to get its places back it walked each whole queue, once for each mention of a key. The applier itself took each waiter that it called out of all its lines. None of that was charged, nor was the memory of the places.

**Fix.** One rule: nobody handles more than 16 places for one hold of the lock.

- A waiter takes and gives up its places on its own goroutine, a stride at a time. Waiters queue at a second lock first, so the applier is behind one of them at most.
- To call a waiter touches only the line that calls it. Queues are heaps, so a place is regained without a walk.
- If a change has more waiters to call than a stride, a goroutine calls the rest.

A wait has one place for each different key, and the room charges its user's share of the node's buffers for them, and for the lines that it begins. One that does not fit is refused. `AWAITKEYS` may name 10,000 keys, like the pops that it stands for.

**The first fix starved an edge's pops,** as a tester found. It charged each wait to its connection, at the price of a whole line for each key. An edge has all its clients' waits on a few connections, so 1,000 clients on 100 lists passed that connection's 16 MiB, and got no job. `server.TestOneConnectionCarriesManyWaitsOnTheSameKeys` shows it.

**The charges showed a leak.** The pops of a connection that was killed could stay in the room for good, since only a finished pop left it. `server.TestAConnectionThatDiesLeavesNoWaiter` holds that.

**Attempts that failed,** on paper. A limit on keys alone leaves the product of waiters and keys. A mailbox from the applier to a goroutine needs a bound of its own, and would make every wake-up asynchronous, which the simulator cannot replay.

**Tests.** `blocking.TestTheApplierWaitsForNoCrowdAndCallsOnlyAFew`, `TestTheApplierGetsInWhileAWideWaiterComesOrGoes` and `server.TestWaitsPayForEachDifferentKey`. Each has a mutant.

**On real processes,** three nodes on four cores of a busy machine, one user sent seven loads of waits, watches and first `EXEC`s at their limits. Another's slowest `RPUSH` or `BLPOP` took 27 to 117 ms under six of them, at levels 4 and 5.
Under 90 connections that kept sending waits on 10,000 keys it took 122 to 172 ms in four runs, and 331 ms in one. With `EXISTS` of as many keys, on 30 connections, it took 98 and 125 ms.

**Cost.** A wait on over about 60 keys is refused while its user's buffers at that node are full. A note from the applier takes 58 ns where it took 54, and to join, be called and leave 1.3 µs where it took 1.1, before the room did its own charging.
