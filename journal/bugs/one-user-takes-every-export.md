# One user takes every place for exports

Status: open.

Found by a tester of exports.

**How it shows.** A user who may read one prefix piped two exports from each node into slow loaders. The administrator's export then failed after 15 s, with "it is sending 2 exports already".

**Cause.** `exporter` in `api/admin` has one semaphore of `maxExports` for all users.

**Test.** `cluster.TestOneUserLeavesOthersAPlaceForAnExport` is expected to fail.
