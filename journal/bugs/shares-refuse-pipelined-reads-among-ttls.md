# With shares, a healthy node refuses pipelined reads while keys expire

Status: fixed.

Found by a tester of shares.

**How it shows.** One connection mixed `GET`s with writes on 2,000 keys, some of which expired. Up to 20 commands of 8,000 got `NOLEASE`, with no fault.

**Cause.** By reading: a read between writes takes the log, and `gathering.fill` checks that a foreign key is there, but pins nothing. A deleted key's entry leaves the table a second later, perhaps while the read is on its way.

**Fix.** A pending read [holds its keys in the table](../held-keys.md) until it ends. If holds already take a quarter of the table it gets none, and can still be refused like this.

**Test.** `cluster.TestPipelinedReadsOfDeletedKeysAreAnswered` failed before. [Writes to deleted keys](deleted-keys-stall-writes-without-a-near-keeper.md) suffer from the same removal.
