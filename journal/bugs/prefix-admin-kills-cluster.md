# A user who administered one prefix could grow the roster without bound

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A user with `admin` over `game:` pinned prefixes of 700 kB. Seven pins broke `perch status`, and about a hundred took
every node to four times its `--memory`, also after a restart.

**The cause.** Nothing bounded an order's prefix or the number of ranges, and the whole roster is part of every checkpoint and every status.

**The fix.**
- The admin port refuses a prefix that is longer than a key may be, and an address of over 300 bytes. It drops repeated responders.
- A cluster has at most 1,024 members. Changes of members go one at a time, so the origin can check that.
- An order that would take the roster past 256 KiB, or the ranges under its user's prefix past 32 KiB, has no effect and gets an error.
  Every node decides that in log order. A check at the origin alone would let through any number of orders that were given at once.
- Only entries that say `Bounded` are held to this, so those of earlier releases replay as they first ran. A change that does not enlarge
  the roster always passes, so a roster that is too large already can be cut down.

**The tests.** `TestOrdersKeepTheRosterSmall` in `internal/lab/sim`, with the mutants `orders/*`; `TestOversizedOrdersAreRefused` in `internal/api/admin`;
and the rows `huge-pins`, `long-pins` and `many-pins` of `TestAbuse`.
All three rows fail on 580e070. In 10 s, `huge-pins` took a node to 1,173 MiB of 512, and `long-pins` cost two nodes their leases. `many-pins` did no harm in that time, and failed only because no pin was refused.

**The cost.** A roster change in the log has two more fields. Eight users who all fill their shares fill the roster, and then nobody can pin more
until somebody unpins.

**Second reading.** No fault was found. With real processes, a prefix's admin gave about 5,500 orders from 300 connections, with long prefixes, prefixes that end in `0xff`, and extreme budgets.
Meanwhile every status, pin and move of the leader by the operator succeeded, as did every write of another user, and one `unpin` of the whole prefix was taken afterwards. The replay of old entries was checked by reading only.

**Third reading.** The order itself was bounded only at 1 MiB, and was parsed before its rights were known. A list of 340,000 empty members fits in that. When a prefix's admin sent such orders on 50 connections (the row `huge-orders`),
the node reached 716 MiB of 512 and lost its lease, and about 30% of another user's requests failed. Unless a user administers all keys, its orders may now have 16 KiB. That holds the longest prefix and about 150 responders with the longest names,
so to pin more of them a user must name regions. The test is `admin.TestOnlyTheClustersAdministratorMaySendALargeOrder`. The row `wide-orders` stays just within the new limit.
