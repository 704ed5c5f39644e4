# A stopping edge cuts a pipeline that is still being sent

Status: open.

Suspected by the review of c38c3840, and shown on real processes while [its leads](../verdicts.md) were checked.

**How it showed.** A raw client sent one pipeline of 200,000 `INCR`s in 100 bursts, and the edge got `SIGTERM` once the first had applied. If sending took 3 s, every command was answered. If it took 4.5 or 8 s, the connection ended after 2,000 had applied, so a client that resends would repeat those. Each was run once, and no stock library was run.

**Cause.** `sequence.Lull` takes a pipeline for ended 3 s after its last write started, if three looks in a row find the input between two commands. Bursts of whole commands look like that. Any other pipeline is given up after 6.5 s.

**Test.** `edge.TestAStopDoesNotCutAPipelineThatIsStillArriving` is expected to fail. A write arrives every 100 ms on the connection's clock, and the connection ends after 3 s.

**What is left.** No fix has been tried. The protocol does not mark a pipeline's end, and `edge.TestASteadyWriterDoesNotHoldUpAStop` wants such a connection closed within 10 s, so a longer wait only moves the limit. Nodes use [the same rule](one-rule-for-closing-costs-some-clients.md), and were not tried.
