# A reload took a certificate that no client accepts

Status: fixed.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** After a reload with a certificate that lacked server usage, or the node's host, every new client connection failed.

**Cause.** `certs.Load` checked only what peers check.

**Fix.** A start and a reload both demand server usage. A reload also refuses a certificate that lacks a host at which the node serves, if the present one has it. A start does not check hosts, since clients may know the node by another name than its file does.

**Cost.** None.

**Tests.** `certs.TestACertificateThatClientsWouldRefuseIsNotTakenUp`.
