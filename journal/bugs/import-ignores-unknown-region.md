# `perch import` took a misspelt region without a word

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** `perch import --region zz` reported success on a cluster with no such region. The keys were right, but they went through the nearest region.

**Cause.** The Go client falls back to other regions when it reaches no node of its own, and the command did not check the name.

**Fix.** The command refuses a region that the cluster file lacks, as `perch bench` does.

**Test.** `TestImportRefusesARegionThatTheClusterLacks` in `cmd/perch`, which fails without the check.

**Cost.** None.
