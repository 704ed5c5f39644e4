# Users who together could shut out another

Status: partly fixed.

The fault of `ONCE` before `FENCE`, which was found with these, has [its own page](bug-once-fence.md).

**How it showed.** A user who could only monitor opened all 16 status pages of a node, and the operator got 503. Two users held all of a node's connections, and the administrator could not log in.
Two users could likewise take all the memory for large commands.

**Cause.** The pages were one pool. Connections and their memory had a ceiling for each user, and no floor.

**Fix.** When all pages are open, the oldest page of the user who has the most gives way (`admin/viewers.go`). The eighth of the connections and the quarter of the memory that one user
could never have are now kept for the other users, in equal parts (`server/shares.go`). One user alone gets as much as before.

**Tests.** `admin.TestNoUserCanKeepAnotherFromTheStatusPage`, `server.TestTwoUsersCannotShutOutAThird` and `TestTwoUsersCannotTakeAllMemory`.

**Cost.** What is kept for an idle user is not lent to the others. With three users, two busy ones can have 15/16 of the connections and 7/8 of the memory.
A node that has more users than half of its connections keeps no connections.

**Still open.** Each user who fills its share of the memory for tokens leaves a fifth of what was free. So about ten, one after another, leave a newcomer no room for a `ONCE` write until their tokens expire.
`kv.TestSeveralUsersLeaveAnotherRoomForTokens` shows it, and is expected to fail. No fix was tried: the log does not know the users, and a floor would change what entries that are already in a log do.

**Second reading.** We checked the sums of what is kept and what is common, for two users and for more, and found no fault. The case that first showed the bug stays quiet.
