# Users who together could shut out another

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

The fault of `ONCE` before `FENCE`, which was found with these, has [its own page](once-fence.md).

**How it showed.** A user who could only monitor opened all 16 status pages of a node, and the operator got 503. Two users held all of a node's connections, and the administrator could not log in.
Two users could likewise take all the memory for large commands.

**Cause.** The pages were one pool. Connections and their memory had a ceiling for each user, and no floor.

**Fix.** When all pages are open, the oldest page of the user who has the most gives way (`admin/viewers.go`). The eighth of the connections and the quarter of the memory that one user
could never have are now kept for the other users, in equal parts (`server/shares.go`). One user alone gets as much as before.

**Tests.** `admin.TestNoUserCanKeepAnotherFromTheStatusPage`, `server.TestTwoUsersCannotShutOutAThird` and `TestTwoUsersCannotTakeAllMemory`.

**Cost.** What is kept for an idle user is not lent to the others. With three users, two busy ones can have 15/16 of the connections and 7/8 of the memory.
A node that has more users than half of its connections keeps no connections.

**Tokens.** Each user who filled its share of the memory for tokens left a fifth of what was free. So about ten, one after another, left a newcomer no room for a `ONCE` write until their tokens expired.
Each tick now states how many users the leader's file has, and an eighth of the memory is kept for them in equal floors (`kv/quota.go`). A tick of an earlier release states no number and gives no floor,
so entries that are already in a log do what they did. The floors decide only whether a new token is admitted, so none is forgotten early.

`kv.TestSeveralUsersLeaveAnotherRoomForTokens` now tells the quota the number of users, as a tick does. `TestEachUserCanAlwaysReachItsFloor` and `TestTheLogSaysWhetherUsersHaveFloors` are new, with the mutants `tokens/floors_*`.

One user can still take 80%, and with two users nothing changes. With eleven, a second busy user has 10% at once where it had 16%. A floor is small: with eleven users and `--memory 1GiB`, it is about 120 `ONCE` writes a second.
After an upgrade, a new user or a lower `--memory`, a floor may be out of reach until older tokens expire. 9c4e987 would skip the longer tick, so this needs disk format 5 and peer version 8.

**Second reading, before the tokens.** We checked the sums of what is kept and what is common, for two users and for more, and found no fault. The case that first showed the bug stays quiet.

**Second reading, of the floors.** We found no fault by reading. A floor depends only on the latest tick and on the charges, and a restart or a snapshot restores both. A tick without a number of users leaves the old sums as they were.
The floors are kept by count, so a user who was taken out of the file uses up one of them until its tokens expire.
