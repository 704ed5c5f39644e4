# Large hashes and sets do not come in byte order

Status: open.

Found by the review that listed the bugs of c38c3840. It showed on real processes with 20,000 members.

**How it shows.** 4277865 gave the fields of any hash, and the members of any set, in byte order. Those of over 4 KiB now come in another order. Redis promises none, and the changelog says so.

**Cause.** [A large collection](../large-collections.md) keeps its members in pages, in the order of their hashes.

**Test.** `kv.TestALargeSetComesInByteOrder` is expected to fail.

**Why it is open.** No fix was built. Scripts see that order, so a change needs a feature level. A sort would add to the work of each such read, and could not order the steps of `HSCAN` and `SSCAN`.
