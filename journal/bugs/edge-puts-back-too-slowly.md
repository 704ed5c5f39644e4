# An edge put back only 125 pops a second, and lost the rest

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** An outage of 3 s left 41,782 pops in doubt, at round trips of 250 ms. The log forgot 21,739 before their turn came.

**Cause.** Only 64 were asked about at a time, and each held its turn for two writes.

**Fix.** All questions go in one pipeline, and then all pushes. From level 5 a push has up to 10,000 pops: see [putting back](../putting-back.md).

**Tests.** `cluster.TestAHundredThousandPopsInDoubtAreBackWithinTenSeconds`.

**Cost.** An edge may hold 64 MiB of replies for each user, beyond `--buffers`, and refuses pops meanwhile. Level 4 is about seven times slower than level 5.
