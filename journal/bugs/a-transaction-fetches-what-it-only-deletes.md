# With shares, a transaction fetched the large values that it only deleted

Status: fixed.

Found by a tester of shares.

**How it showed.** A transaction of 40 `DEL`s and an `INCR` brought its origin 60 MB from far keepers, for values of 20 MB in all.

**Cause.** Its inputs went by each step's need, but the loads before them took every transaction to need all values.

**Fix.** The loads go by each step's need too. Our first fix asked only for heads unless every step read values. A tester showed that pipelined transactions then fetched their large values one after another.

**Test.** `cluster.TestATransactionFetchesNoValueThatItOnlyDeletes`.
