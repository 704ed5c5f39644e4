# UDP that loses half its packets is not left for TCP

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A firewall dropped half of the UDP packets between three voters, and none of TCP's. Under 0.9 MB of writes a second, 30 to 43% failed for as long as that lasted. With all UDP dropped, none failed.

**Cause.** The pacer takes any loss over 11% for congestion, so the log falls behind. Such a path is in doubt most of the time, since its chunks are stuck. But `chooseWay` in `peer/transport/ways.go` looks at that only while the path is overdue, and half of the reports still arrive. In 15 simulated runs of 10 s, it was never overdue for the 150 ms that `blockedAfter` demands.

**Test.** `transport.TestUDPThatLosesHalfItsPacketsCarriesTheLogOrIsLeft` is expected to fail. After 10 s the log is 6 s behind. It passes at 2% loss.

**What is left.** No fix has been tried. `bestWay` could treat a path in doubt as overdue. That needs measuring on full links, and where TCP loses as much.
