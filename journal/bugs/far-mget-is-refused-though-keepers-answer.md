# An `MGET` is refused, although every keeper that it asks answers

Status: fixed.

Found by a tester of shares.

**How it shows.** A region's only keeper of a share was down, and the next was 150 ms away. Each `GET` took at most 0.31 s, but an `MGET` of 150 values of 70 kB got `TRYAGAIN` after 5.6 s.

**Cause.** `getForeign` in `api/server` fetches one key at a time. Nothing fetches ahead if values exceed 64 KiB.

**Fix.** The read gives up its builder, and [fetches its large values in growing rounds](../held-keys.md). That `MGET` takes 1.1 s. A pipeline of 100 such `GET`s took 15 s on simulated time, and now asks for eight at once: `cluster.TestAPipelineFetchesItsLargeValuesTogether`.

**Test.** `cluster.TestAnMGETOfLargeValuesIsAnsweredByAFarKeeper` failed before.
