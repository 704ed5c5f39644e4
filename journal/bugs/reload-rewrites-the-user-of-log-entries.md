# Removing a user changed its past entries of perch:log

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** Once a user had left the cluster file, its entries said `#6e5bdf9d` for `support`. Nodes differed until all had reloaded.

**Cause.** An entry has only a hash of the name, and each node turned that back by its present users.

**Fix.** From feature level 1, a write carries its user's name until its origin finds that in the state. So names are in snapshots and backups too. A chore of the leader was not chosen, since the leader's file may never have had the user.

**Tests.** `server.TestAnEntryKeepsTheNameOfAUserWhoIsRemoved`.

**Cost.** One record for each user who has ever written. The name of a user who has not written since `perch upgrade` was never logged, and still comes from the node's file.
