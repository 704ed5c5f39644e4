# An import succeeded with elements missing from the middle of a list

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** A writer kept a list of 20,000 jobs at that length, by `RPUSH` and `LTRIM`. Five imports of five succeeded. Each copy lacked 7 to 14 jobs that the source had all along.

**Cause.** A list is read in pages by index, and the indexes shifted. Only the lengths were compared afterwards.

**Fix.** A list of several pages is read a second time. If the hashes of the two readings differ, the key is named as changed, Perch keeps its old value, and the run fails.
Sets, hashes and sorted sets are scanned, and a scan gives every member that is there throughout. Changes to those during the run may still be missed, like changes to a key that has been copied already.

**Test.** `compat.TestAnImportNamesAListThatShiftedAtASteadyLength`, which failed before.

**Cost.** The source sends each large list twice.
