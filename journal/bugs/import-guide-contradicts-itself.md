# The guide to `perch import` promised two things after a restore

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** An import was stopped, and an earlier backup restored. The import then refused to go on: "this cluster lacks" the last key that it had loaded, "delete that file". Nothing was lost or wrong.

**Cause.** [The guide](../../docs/import.md) promised that refusal, and also that an import starts from the beginning after a restore. Both cannot hold if the restore has lost that key.

**Fix.** Only the guide has changed: it now says that the refusal comes first. A restored cluster has a new identity, just as a wrong one has. To start again without asking would load the whole input into a wrong cluster too.

**Test.** There is no new one, since no behaviour changed.

**Cost.** None.
