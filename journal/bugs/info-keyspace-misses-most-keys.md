# `INFO keyspace` missed most keys once data exceeded memory

Status: fixed.

Found by a test of c38c3840 by someone who did not write it.

**How it showed.** With 12,500 values of 8,000 bytes and 128 MiB of memory, every voter reported 1,000 keys, while `DBSIZE` was right. It may explain the ["1,323 keys of 12,500"](../sorted-files.md) of an earlier run.

**Cause.** `countInFiles` counted only one of several first-level files that overlap, since it could not tell new keys from rewritten ones. Compactions wait for many such layers, so an idle node stayed wrong.

**Fix.** If the files hold half as many entries again as that count, the store walks 16 runs of 64 keys, and scales the entries by the share that was live.

**Test.** `store.TestKeysInOverlappingFilesAreEstimated` got 800 keys for 4,800 before the fix.

**Cost.** Such an estimate reads up to a thousand keys, or 32 MiB, from the disk. Our first version had no bound on bytes, and `TestAnEstimateReadsLittleOfLargeValues` fails with it. It is reused for a hundred times as long as it took, up to 10 s.

**Left.** It is still an estimate. While the files hold over 2 MiB of deleted data, no sample is taken, and the count can be as low as before. The walks begin at files' ends, so hot keys there make it too low. So do files whose counts Pebble has not yet loaded, in the moment after a start.
