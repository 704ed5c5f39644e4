# An import from a cut-off replica reported success

Status: fixed.

Found by a test of the operator's tools at c49dba51, by someone who did not write them.

**How it showed.** The import and `--compare` exited 0, and Perch lacked 1,000 of the master's 2,000 keys.

**Cause.** Redis and Valkey call a replica's link up for 60 s after a cut, and the import believed that.

**Fix.** Whatever a replica lacks is always named as left out, so such a run needs `--partial`.

**Test.** `movein.TestWhatIsLeftOutIsNamed`.

**Cost.** None.
