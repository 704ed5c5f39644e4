# One large message left an edge's subscribers connected and deaf

Status: fixed.

Found by a tester of the edge, on real processes.

**How it showed.** A message of 1 MB went to 400 subscribers of an edge with `--buffers 64MiB`. Two heard it. The rest got no byte until the edge restarted, and other clients' large commands got `TRYAGAIN`.

**Cause.** When parts of replies fill the memory, a few inboxes at a time get a turn to exceed it. Each reader had to give its turn back by hand, and the subscribers' reader did not.

**Fix.** The inbox ends its turn itself, when any of its bytes are used or it is released. No reader names a turn any more. It asserts that it never reads on with the turn of a reply that is over. That costs one comparison for each read.

**Test.** `cluster.TestEverySubscriberOfAnEdgeHearsALargeMessage` and `edge.TestAnInboxGivesItsTurnBackHoweverItsReplyEnds`. Every test in the edge's harness now ends by checking that all turns are back.
