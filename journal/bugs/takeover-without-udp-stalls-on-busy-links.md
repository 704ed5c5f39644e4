# Without UDP, a takeover on busy links stalled two regions for seconds

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Five voters had links of 5 Mbit/s with 100 ms of queue, a log of 3.2 Mbit/s, and no UDP. After the leader paused, the slowest voter resumed in 1.7 to 5.3 s, and up to 900 writes failed.

**Cause.** `ss -ti` showed it. A lane that stands by keeps a window of about 170 packets, and the new leader sent its backlog at over 20 Mbit/s. The queues overflowed, and two voters heard nothing from it for 160 ms.
They replaced it, and the next leader did the same.

**Fix.** Once an opening has found a link narrow, trains of fillers measure it (`peer/transport/survey.go`). The kernel then holds the log's lane to 93% of that (`throttle.go`). The limit gives way if the log needs nearly as much,
or if a backlog lasts 2 s and makes no queue. A link that proves to be wide is opened again after a second, in place of ten minutes. Only the timing of bytes changes.

**Tests.** Without the survey, `transport.TestANewLeadersBacklogMakesNoQueueOnANarrowLink` shows a queue of 267 ms, and `TestAWideLinkThatSeemedFullIsSoonOpened` fails too.
On real processes the slowest voter now resumed after 0.76 to 0.78 s in six pauses of six, and no write failed.

**Cost.** A narrow link without UDP carries about eight trains of 35 ms in ten minutes.

**Limits.** It needs Linux with BBR, and a link of under 3 MB a second. A lane is measured only while it is quiet, which takes about 3 s. A link that narrows after its lane was opened may never be measured.
[Other faults on such links](one-pause-stops-writes-for-minutes.md#what-is-still-open) stay open.

**What failed.** The most that an opening delivered was up to a quarter too high to serve as the width. Trains on the leader's own lanes, on top of the log, caused takeovers themselves.
