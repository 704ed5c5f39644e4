# One user's flood could outrun one very slow disk

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** In the simulator, one voter of three has a disk that takes 4 MiB a second, and room for a backlog of 8 MiB. One user offers 7.5 MB of writes a second, for 8 s.
Another user, who writes at every node, had 48 writes fail. With a disk of 6 MiB a second none failed, and the slowest took 2.8 s. No read was refused.

**The cause.** A write needs only a majority's disks. Heavy users were held back for the slowest disk only while the log brought 8 MiB a second, so that one sick disk could not slow the whole cluster.
See [strangers.md](../strangers.md#two-rows-on-quiet-machines). Writes of under 4 KiB, and those that came one at a time, were never held back. Each of the two could outrun that disk as well.

**The fix** is at the origins, in `feedsFlood` and `outrunsADisk` of `replica/admit.go`. It decides only when a write starts.
- While a light user has written in the last minute, a heavy user is held back from 1 MiB a second on, whatever the size of its writes.
- That also holds for a node which has handed back its lease because its disk is slow, as long as it keeps up with the log. Its clients' writes would otherwise fail.
- A disk that has saved nothing for 5 s is not waited for under this rule.
- Once the disk has caught up, an origin of such a cluster lets go at most an eighth of a second's log at a time. With the threshold alone lowered, 96 writes failed, because three origins each let go 2 MiB at once.

A first version took ticks for the commands of a second user, and so held back a user who was alone. The row `mass-expiry` of `TestAbuse` then could not store its values in time.
`TestAUserWhoIsAloneIsNotHeldBackForASlowDisk` holds that.

**The tests** are in `internal/lab/sim`: `TestASmallerFloodDoesNotOutrunAVerySlowDisk`, `TestAFloodOfSmallWritesDoesNotOutrunAVerySlowDisk`, `TestLargeWritesOneAtATimeDoNotOutrunAVerySlowDisk`
and `TestAHungDiskHoldsBackAHeavyUserOnlyBriefly`. In the first, the other user's slowest write now takes 151 ms.
Their mutants went with that rule, which [pacing by debt](../pacing-by-debt.md) has replaced, and the second and the fourth now have none. No real slow disk was tried.

**The cost.** In a cluster with a light user, one slow disk now holds a heavy user to that disk's rate, down to 1 MiB a second, and a hung one does so for 5 s. A cluster with one user is as before.
A disk that cannot take 1 MiB of log a second counts as a failed node, which its clients must leave. Some such line is needed, or one broken disk could stop a user altogether.

**Second reading.** The rule first held whenever two users wrote. So with two users who each wrote 1.5 MB a second, one hung disk of three failed 179 of their 3,400 writes at the leader, and one that took 1.5 MB a second failed 935.
Neither user was light, so both were held back and nobody was spared. The rule now needs a light user (`reviewWriters`), and none of those writes fails. The test is `TestEqualUsersAreNotHeldBackForASickDisk`,
with the mutant `work/equal_users_wait_for_no_disk`. The cost above remains: beside a light user, a heavy one can get `TRYAGAIN` for up to 5 s after one disk hangs. A single long save looks the same from outside.
