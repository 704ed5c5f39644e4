# A reload moved an edge to a new, empty cluster

Status: fixed.

Found by a review of the journal, and shown on real processes.

**How it showed.** An edge's cluster was down, and a newly formed one of the same name had its address. After SIGHUP, as for new certificates, the edge read an acknowledged ban as absent.

**Cause.** SIGHUP both reloads certificates and lets the edge follow a restore. And that word admitted any cluster of the name, although the manual said that it did not.

**Fix.** The word admits only the client's own cluster, or one that was restored under its name. A SIGHUP that brings new certificates, or bad ones, is no such word, so a renewal cannot move an edge to a drill's copy or an old side either.
A command of its own that names the new log would be stricter. It would end the manual's step for every restore, to guard against a timer that sends SIGHUP with no new files, during both an outage and a drill. That case stays, as the operator's word.

**Tests.** `logid.TestTheWordMovesNoClientNeedlessly` and `perch.TestAReloadKnowsWhetherItHasNewCertificates`.

**Cost.** A restore that comes with new certificates needs a second SIGHUP.
