# An import held twice its source in memory

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** A source of 786 MiB, in 400 lists, made the import take 1,669 MiB.

**Cause.** It read 2,000 members of each of 512 keys before it applied its limit on bytes in flight.

**Fix.** Reads keep to [a budget](import-evicts-keys-from-its-source.md), and wait while 8 MiB is unwritten. The same source now takes 99 MiB. `--compare` reads in the same way.

**A failed attempt.** Bytes alone let 200 parts of one sorted set wait at a node. It refused them in turn for their work, until one ran out of time. Such parts now count for more, so about eight are in flight.

**Cost.** `--compare` still keeps 16 bytes for each member of the set, hash or sorted set at hand.

**Tests.** `compat.TestAnImportAsksForFewBytesAtOnce`.
