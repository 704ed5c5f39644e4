# One pause of the leader lost a pipelined pop's element

Status: fixed. [One deadline](../pipeline-deadline.md) has since replaced the times and most of the tests below.

Found by a test of the fixes for clients on real processes, by someone who did not write them. [An earlier fix](pop-in-doubt-repeats-its-pipeline.md) caused it.

**How it showed.** go-redis 9.24 sent an edge `INCR done; BLPOP q 3`. The job came just under 2 s later, and the leader froze. The pop got `UNKNOWN` at 2.75 s and lost the job, though its client would have waited for 5 s.

**Cause.** An attempt could start with as little as 750 ms left, which is less than a takeover and a write. And every client was taken to time out after 3 s, which was go-redis's default only before 9.22.

**The first fix** gave later go-redis, and redis-py, 4.75 s. That only moved the loss to jobs that came after 3.5 s. It also made a client with a time-out of 3 s, which the manual allows, repeat its writes in an outage. Another test on real processes found that.

**Fix.** No attempt starts with under 1.5 s left. The pop waits on, and gets `TRYAGAIN` if an element comes, which then stays in its list. A pipeline has 3 s, unless waits for elements have used up too much of that. Only then does it go by its library's default: see `edge/patience.go`.
With regions 280 ms apart, jobs that came between 0.6 and 4.5 s just as the leader froze were all delivered or kept.

**Tests.** `edge.TestEveryAttemptOutlastsATakeoverAndEndsBeforeItsClientsTimeOut`, `TestAPopThatIsCalledTooLateTakesNothing` and `TestAPopThatHasWaitedHasNearlyAllOfItsClientsTime` have mutants. The simulator does not run this.

**Cost.** With no fault, a pop behind another write gets `TRYAGAIN` for an element that comes 3.25 to 5.1 s into the pipeline, whatever the client's real time-out. That starts at 1.25 s for go-redis before 9.22 or without a version, and for pops that have not waited. A pop that is sent by itself is not affected.

**What is left.** An outage of over 1.5 s can still give such a pop `UNKNOWN`, and [lose its element](pop-in-doubt-loses-its-element.md). The edge cannot see a client's time-out, so one that is below its library's default may pass in a pipeline that has waited.
