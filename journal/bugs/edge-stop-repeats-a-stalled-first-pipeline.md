# A clean stop of an edge applies part of a connection's first pipeline twice

Status: fixed.

This is what is left of [a bug](edge-stop-repeats-a-stalled-pipeline.md) that a test of the edge found, by someone who did not write it.

**How it shows.** A connection has written lately, but never pipelined. During a stop it sends one write, and the rest of that pipeline over 2.1 s later. The write runs and the connection ends, so the client may send it again.

**Cause.** The write looks like the lone write of a pool, which runs after that silence.

**Fix.** The edge and the node now share `resp.Library`, which knows the libraries that resend. A stop starts no write of theirs. go-redis gets the refusal in the wording that it retries, as at a node.
A connection that has been silent since its last write gets 5.2 s. Other clients keep [the limits of a node](one-rule-for-closing-costs-some-clients.md).

**Test.** `edge.TestAStopStartsNoWriteOfAFirstPipeline` failed before, and has a mutant.

**Cost.** Those clients get `TRYAGAIN` where one write used to run after 2.1 s. A stop can take 5.2 s in place of 3.
