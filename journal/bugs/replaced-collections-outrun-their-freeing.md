# Collections that are replaced quickly outrun their freeing

Status: open.

Found by a tester of the store.

**How it shows.** `COPY … REPLACE` replaced over 8,000 collections a second. After a minute, 101 keys of 4.2 KB took over 2,200 MiB of disk.

**Cause.** `orphanSearch.suspects` in `data/kv` takes 2,048 orphans in each round of 250 ms. `MoreChores` goes on only with expiry, and no brake counts orphans.

**Test.** `kv.TestFreeingKeepsUpWithCollectionsThatAreReplaced` is expected to fail. It admits every write, so a fix that slows the writers must have the test ask its brake.
