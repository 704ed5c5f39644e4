# The edge held a refusal past 3 s, so a write applied twice

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** Writes stalled for 3.5 s under a pipeline of two. go-redis timed out and sent it again, and one `INCR` counted twice.

**Cause.** The last reply of a refused pipeline is withheld until the client has paused for 250 ms. That pause was counted from the refusal, at 2.75 s.

**Fix.** At an edge the pause counts from the client's last input. The Go client's last retry no longer sleeps past its deadline either.

**Test.** `sequence.TestASilenceBeforeARefusalCountsAsItsPause` fails without the guard.

**Cost.** None.
