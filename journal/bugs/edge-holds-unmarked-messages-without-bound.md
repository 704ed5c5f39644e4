# An edge did not bound the messages that all its feeds held

Status: fixed.

Found by reading, in [a test of notifications](../runs/testing-notifications.md) by someone who did not write them. It was not shown on real processes.

**How it showed.** A feed holds one command's messages until its node marks their end. Each could hold 32 MiB, so a thousand subscribers could take 32 GiB.

**Cause.** Nothing counted the feeds together.

**Fix.** The edge counts them. Once they pass the size of its buffers, it closes a subscriber that holds several messages and over 16 KiB.

**Test.** `edge.TestTheUnmarkedMessagesOfAllFeedsAreBounded`.

**Cost.** Such subscribers must reconnect, and read the state again. A feed may still hold one message of any size.
