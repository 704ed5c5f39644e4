# One user's watches forked the nodes

Status: fixed, at every feature level.

Found by a tester of the guards between users, on real processes.

**How it showed.** A user who could write one prefix took another user's label, had eight transactions stopped, and filled its account for watches. Nodes then logged "the data has forked", and refused their clients.

**Cause.** A stopped transaction is counted on the account of the watch that stopped it. `judgeHeir` picked that watch while it ranged over a Go map, trusting that a label has one owner. But a label is an XXH3 of a user and an address, and `CLIENT FOR` takes any IPv6 address. With two owners the nodes' accounts differed, and near 8 MiB a `WATCH` failed on only some of them.

**Fix.** The oldest of the equally bad watches is blamed. With one owner that changes no result, so it needs no level. The watches of a label are no longer in a map. [From level 5](reader-aborts-another-users-transactions.md) an heir meets only its own user's.

**Tests.** `kv.TestUsersWhoShareALabelDoNotForkTheNodes` and `kv.TestLogsOfUsersWhoseLabelsCollideHaveOneResult` fail if the tie is left to chance. The second replays random logs of three users on two labels, with restarts. The older test of random logs runs only at level 0, where no watch has a label.

**The same mistake elsewhere.** `kv.TestNoResultRestsOnAMapsOrderOrAUniqueHash` type-checks the state machine, and fails for any function that walks a map, or compares or looks up a hash, unless the test says why no result depends on that. It found six other walks, and all are sums, sorted, or outside the log.
Three hashes do stand for their keys: labels, the history of put-backs at level 4, and the watches of the first release, whose logs must replay. Each gives every node the same result. The search goes by types and names, so it cannot follow a hash into a variable that is called something else.

**Cost.** None. A node of 0.11 can still be forked in this way, also during an upgrade.
