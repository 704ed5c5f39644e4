# An empty node panicked when a cache renewed its sub-lease

Status: fixed.

Found by [the outside check](../runs/outside-check-16.md#the-repeat-on-8f9406a), and repeated by a test of c38c3840 by someone who did not write it.

**How it showed.** A node started with an empty folder while an edge cached its keys. It exited with a nil dereference in `View.RangeOf`, by the fourth such start in 5 runs of 6.

**Cause.** A replica's two ledgers had no view until the first checkpoint came. About a hundred uses each relied on some earlier test of `empty`. `survey` had none, and passed the nil to `Meetings.Note` whenever a cache had named a key.

**Fix.** A new replica begins with `emptyLedger`, whose view has the default roster and no members. So no use can meet a missing view. Nobody responds for any key in that view, and no count of its voters is a majority.

**Test.** `sim.TestAnEmptyNodeRejoinsWhileACacheRenewsAtIt` panicked in the same line before the fix.

**Cost.** None.
