# An import stored a cut line, and reported success, when its file shrank

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** The file was exported again, in place, during the load. The import reported 9,298 of a million keys, and the last had half its value.

**Cause.** The file is read twice, and nothing tied the second reading to the one that was checked.

**Fix.** `bulk.Spool` keeps a hash of each 64 KiB block. A later reading fails before it gives any byte of a block that differs or is short. It also fails if the last line has grown.

**Cost.** 8 bytes of memory for each block.

**Test.** `bulk.TestOnlyWhatWasCheckedIsLoaded`.
