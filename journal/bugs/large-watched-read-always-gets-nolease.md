# A large watched read gets NOLEASE at every node

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** On an idle cluster, a watched transaction with an `MGET` of 60,000 keys got `NOLEASE` at all three nodes. Without `WATCH` it was answered.

**Cause.** A watched read goes through the log, which takes fewer keys. `overdraft` in `data/kv/account.go` answers as it does for any read in the log, which another node might serve locally. No node can serve this one.

**Test.** `server.TestALargeWatchedReadIsAnsweredOrRefusedForGood` is expected to fail.

**What is left.** No fix has been tried. The reply should be the values, or an `ERR` that names the limit. A change to a logged reply needs a feature level.
