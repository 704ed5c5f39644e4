# A recovery on an old disk can lose a write even if it fails

Status: open.

**How it shows.** Two voters of three, B and C, acknowledge a write, and crash before C's disk knows that it is chosen. B comes back on an old disk. `perch recover` with A and B proposes another value for that slot, and fails.
A second recovery uses A and C, whose disks are good, and the write is lost. `TestR14FailedRecoveryOnAnOldDiskLosesNoWrite` shows this, and is expected to fail.

**The cause.** Phase 1 takes A's value, which has the higher ballot.

**Why no rule for phase 1 can mend it.** Take a second history, in which every disk is good. Only C ever had the write, so nobody acknowledged it. The recovery with A and B chose A's value, and B has applied it.
A and C hold exactly the same in both histories. The first needs C's value, and the second needs A's.

**What we weighed.** None of these was built.

| option | outcome |
|---|---|
| Prefer C's value unless a disk knows that the first recovery has chosen something. | In the second history that replaces a chosen slot, so recoveries on good disks would fork logs and strand B. |
| Refuse to recover when the two values differ. | That is the usual state after a leader was cut off and one recovery failed. Good disks could then never go on. |
| Let the recovery take effect only after one more round. | That moves the moment after which A must assume that it has. A crash just after that moment still makes the command fail. |
| Sync that a write is chosen before it is acknowledged. | That does close this case, since C's disk would tell the histories apart. It adds a round trip and a sync to every write. And if A has learnt that its own value is chosen, the two logs differ and an operator must still choose. |

So a `perch recover` that fails may have taken effect, like a write that times out. What it may lose is what it would have lost by succeeding, and the command warns of that before it starts.
A write that C's disk knows to be chosen is not overwritten. The guide tells operators to copy the folders first if one may be old.
