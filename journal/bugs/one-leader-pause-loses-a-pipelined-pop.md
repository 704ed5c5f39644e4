# One pause of the leader lost a pipelined pop's element

Status: fixed.

Found by a test of the fixes for clients on real processes, by someone who did not write them. [An earlier fix](pop-in-doubt-repeats-its-pipeline.md) caused it.

**How it showed.** go-redis 9.24 sent an edge `INCR done; BLPOP q 3`. The job came just under 2 s later, and the leader froze. The pop got `UNKNOWN` at 2.75 s and lost the job, though its client would have waited for 5 s.

**Cause.** The edge took every such client to time out after 3 s. That was go-redis's default only before 9.22.

**Fix.** `Library.TimeOuts` goes by the name and version that a client gives. Later go-redis, and redis-py, have 4.75 s.

**Tests.** `edge.TestAPopInDoubtHasNearlyAllOfItsClientsTime`, which has a mutant, and `resp.TestALibrarysFirstTimeOutGoesByItsVersion`. The simulator does not run this.

**What is left.** An attempt that starts about 1 s before its client's default time-out still has less than a takeover's time, and a client that gives no version is held to 3 s. Such a pop [can lose its element](pop-in-doubt-loses-its-element.md). To wait longer would lose it too with the defaults, and repeat the other write.
