# An import took a lost reply for success

Status: fixed.

Suspected by a reading of the import by someone who did not write it. It was not seen on real processes.

**Cause.** `REPLYLOST` counted as "it has run". From feature level 1, only a write that changed no key gets that reply, such as one that was refused.

**Fix.** It ends the run like any other error.

**Test.** `bulk.TestALostReplyIsNoSuccess`.

**Cost.** None.
