# A watched key is shown after its deadline has stopped a transaction

Status: open.

Found by a reading of the code, by someone who did not write it. It was reproduced in a test of one server whose clock is set back, and not on real processes.

**How it shows.** A watched transaction of reads replies null, since a watched key that it does not name is due. A node whose clock is slower still shows that key, for as long as the clocks differ.

**Cause.** `watchesAnOverdueKey` goes by the transaction's date. But one that only reads neither ends the key nor moves the state's clock.

**What was considered.** Nothing was built. To move the clock is not enough, since a node that has not applied the transaction would still show the key. The transaction must mark and end it, which changes what a logged command does.

**Test.** `server.TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain` is expected to fail.
