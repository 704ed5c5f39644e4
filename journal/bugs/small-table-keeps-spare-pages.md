# A small table stayed over its limit after a burst

Status: fixed.

Found by a reading of changed tests, with a test of the store.

**How it showed.** A table of 13.5 MiB was overfilled with unsaved data. Once that was saved, it stayed at 16.4 MiB for good in 5 of 10 runs.

**Cause.** Eviction worked. But the arena kept up to 4 MiB of freed pages resident, whatever the table's limit, and a table of steady size never uses them.

**Fix.** It keeps no more than a sixteenth of the limit. Tables of 64 MiB or more are as before.

**Test.** `table.TestASmallTableReturnsToItsLimitAfterABurst`. A table of 8 MiB held 12 without the fix.

**Cost.** A node with little memory makes more system calls if it replaces values of over 1 MiB. That was not measured.
