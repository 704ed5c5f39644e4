# A sorted file that was overwritten by another gave wrong values

Status: fixed.

Found by a check of damaged disks on real processes, by someone who did not write the store.

**How it showed.** One sorted file of a running node was overwritten by another of its own. The node served 75 wrong values, in one try of four.
It shows every time if the two files have the same layout, or if blocks of equal length change places within a file. Done to a running node of c49dba51, that gave 886 wrong replies of 2,000. With the fix the node gave none, and repaired itself.

**Cause.** Pebble's checksum covers only a block's own bytes, so a sound block passes in any file and at any offset. Misses, scans, compactions, backups and the scrub all trusted it.

**Fix.** Each sorted file has a companion, `N.sums`, with a checksum for each page of 4 KiB (`data/pagesum`). It is made as the file is written, and lies under Pebble, so all of Pebble's reads are checked.
The catalog reads by ways of its own, and keeps the checksums in memory. A page that differs is damage like any other.

A companion that is missing, torn or another file's says nothing. So earlier releases can still use the folder. The scrub makes those that are missing.

**Tests.** In `store`: `TestACatalogReadsNoBlockOfAnotherFile` and `TestNoReaderTakesABlockOfAnotherFile`, each with a mutant, `TestTheFilesOfASnapshotHaveChecksums` and `TestTheScrubGivesChecksumsToTheFilesOfEarlierReleases`.
`pagesum.TestABadCompanionCostsNoData` guards against false alarms.

**Cost.** A thousandth more disk, and twice as many files. With more data than memory, the catalog takes 1 MiB more for each GiB of files, and a miss reads 8 or 12 KiB in place of about 4. We did not time that.

**Rejected.** To salt Pebble's own checksums would close the way back to earlier releases. To compare a block's keys with the index would miss an older version of the same keys, and all of Pebble's own reads.

**What is not noticed.** A file of an earlier release is taken on trust when the scrub first reads it. [A power cut no longer takes a companion](companions-of-old-and-new-files-are-lost.md). Readers that had it open by then check it only from the next start; the scrub and backups do at once.
