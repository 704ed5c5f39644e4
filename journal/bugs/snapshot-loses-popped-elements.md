# A node that caught up by a snapshot lost popped elements

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A pop got `UNKNOWN` at a node that was cut off until it needed a snapshot. Its job never came back.

**Cause.** A node learned a late reply only by applying the pop's slot, which a snapshot skips.

**Fix.** From level 5 a node numbers its pops, and asks the log about one in doubt, as an edge does: see [putting back](../putting-back.md).

**Tests.** `cluster.TestPopsOutlastALongCutAndASnapshot`.

**Cost.** A pop at a node takes 19 more bytes of the log. At level 4 this loss remains, and is not counted unless the cut lasted 2 minutes.
