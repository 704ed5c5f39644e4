# A watched key was shown after its deadline had stopped a transaction

Status: fixed.

Found by a reading of the code, by someone who did not write it. It was reproduced in the simulator and in a test of the server, and not on real processes.

**How it showed.** A watched transaction replied null, since a watched key that it does not name was due. A node whose clock is slower still showed that key, for as long as the clocks differ.

**Cause.** `watchesAnOverdueKey` goes by the transaction's date, but the transaction neither marks nor ends such a key.

**Fix.** The result names a *sequel*: a read that marks and ends that key. The transaction's own node puts it through the log, and only then gives the null: see `replica/sequels.go`.
If that fails, or the transaction's time runs out, the null is given anyway. It then stands for a refusal, as it can for any watched transaction. So it does for a repeat under `ONCE`, which waits for no sequel.

To have the transaction itself mark its watched keys would need a feature level, and would hold up other nodes' reads of them at every `EXEC`. Every release since level 1 can run the sequel.

**Tests.** `sim.TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain`, with a mutant each for the sequel and for the wait, and the server's test of the same name.

**Cost.** A transaction that is stopped in this way takes two writes' time.
