# A user who may only read stalled others' blocked pops

Status: fixed.

Found by a test of the bounds on users by someone who did not write that code.

**How it showed.** Behind 100 `AWAITKEYS` of such a user, a `BLPOP` timed out 19 s after a push, with the job still in the list.

**The cause.** Each `AWAITKEYS` that was called kept the element from the others for a second.

**The fix.** A plain `AWAITKEYS` is an onlooker, which gets no turn. Only a named one holds a place, and that needs the right to write its keys. A named waiter whose connection ends leaves at once. If its edge freezes, it leaves a second after its round.

**The test.** `server.TestOnlookersHoldNoTurn` and `TestOnlyAUserWhoMayPopWaitsInLine`.

**The cost.** Edges and Go clients of c38c3840 send the plain form. So at a new node one element wakes all their waiters for its key, and each makes an attempt. Upgrade those first where many workers share a queue.
