# A cut of a few minutes lost popped elements

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A region was cut off for 160 s while pops were on their way. They got `UNKNOWN`, and their jobs never came back.

**Cause.** The log forgot a pop's receipt and its reply with the tokens.

**Fix.** From level 5 it holds the reply until the holder settles it, for up to a day: see [putting back](../putting-back.md).

**Tests.** `cluster.TestPopsOutlastALongCutAndASnapshot` and `kv.TestEveryKindOfHeldPopIsReturnedOnce`.

**Cost.** Each pop saves and deletes a record. That page has the figures.
