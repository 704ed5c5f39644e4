# only-watched did not guard its own pipeline

Status: fixed.

Found by a test of the known limits by someone who did not write the code.

**How it showed.** A pipeline had a command that waits, `CLIENT SETNAME only-watched`, and an unwatched transaction. The transaction ran.

**The cause.** The name changed in its turn, and writes were judged by it on arrival.

**The fix.** `demandWatch` judges a write or an `EXEC` when its turn comes. That also covers taking the name off. A transaction that has `SETNAME` among its steps keeps the commands behind it from being taken, since writes would otherwise start beside it. `region=` was only ever read in turn.

**The test.** `server.TestANameGuardsTheRestOfItsPipeline` failed before.

**The cost.** None.
