# One small script tripled every node's memory

Status: fixed, from feature level 5.

Found by a tester of the limits, on real processes.

**How it showed.** A script renamed a list of 4 KiB 7,000 times. Three nodes of 256 MiB each passed 700 MiB, and all writes stopped for up to 4.9 s.

**Cause.** For the followers of a prefix, each `RENAME` or `COPY` of a small collection noted all its items. The command paid only for the record's bytes, and nothing bounded the notes.

**Fix.** Small collections count toward the limit on listings that large ones had, at a price for each item, and their user is billed. Beyond it, a `RENAME` is noted as a move, and a `COPY` as unlisted. The tester's nodes now peak at 114 MiB, and writes stop for 0.1 s.
To charge the command itself would have failed transactions that work today, and made origins misjudge every small `RENAME`. The listing of a collection that a command has just made, as by `SUNIONSTORE`, is still free, since making it was paid for item by item.

**Test.** `kv.TestSmallCollectionsAreListedOnlySoOften`. `TestEffectsAloneKeepAMirror` has seeds in which nothing may be listed.

**Cost.** A follower gets `RELOAD` for the copies that one command makes beyond about 200,000 items. At level 4 the record is frozen, so the bug stays until `perch upgrade`.
