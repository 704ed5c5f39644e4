# A follower at an edge could never get past a large entry

Status: fixed, from feature level 5.

Found by a tester of the log, in release 0.11.

**How it showed.** One transaction copied a sorted set of 4 KiB to 2,700 keys. A node gave the entry, of 34 MB, but an edge answered each `XREAD COUNT 1` with "the reply is too large".

**Cause.** `noteCopied` in `data/kv` did not bound what it lists, and an edge passes at most 32 MiB.

**Fix.** [The bound on a command's listings](renaming-script-exhausts-every-nodes-memory.md) mended this too: the later copies get `RELOAD`.

**Test.** `cluster.TestAnEdgePassesAnEntryOfManyCopies`, which fails at level 4.

**What is left.** Only a command's limit of work bounds the `STORE` forms. The largest entry that we could make of `ZRANGESTORE`s and copies had 22 MB, which is no proof.
