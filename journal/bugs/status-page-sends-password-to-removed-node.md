# The status page sent its viewer's password to a removed node

Status: fixed.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** A node was removed, and taken out of every cluster file. A server with its key, at its admin address, then got the password of whoever opened the page of a node that had not restarted.

**Cause.** The page polled the nodes of the file with which its node had started.

**Fix.** It polls those of the file as it is now, less the names that the log has removed. Before each request it checks that neither they nor the authorities have changed, and otherwise ends, so that the browser asks again. It also [asks the other nodes](status-sends-password-to-a-removed-node.md), in case its own is behind. Added nodes now show without a restart.

**Cost.** With passwords, a page opens 2 s later while a node is silent.

**Tests.** `node.TestARemovedNodeGetsNoOperatorsPassword`.
