# UDP that loses half its packets is not left for TCP

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A firewall dropped half of the UDP packets between three voters, and none of TCP's. Under 0.9 MB of writes a second, 30 to 43% failed for as long as that lasted. With all UDP dropped, none failed.

**Cause.** The pacer took any loss over 11% for congestion, so the log fell behind. UDP was left only if it stayed silent for 150 ms, and half of the reports still arrived. UDP whose rate was limited passed for a narrow link.

**Fix.** A path is *poor* if it loses 16% of its packets for half a second, or if lanes wait 0.3 s for a limit that came with loss but no queue (`peer/datagram/quality.go`). It is then left if TCP does better (`peer/transport/poor.go`):
the control lane's connection has lost nothing for a second, and answers a question in time. A path whose probes are still being lost is not taken up again.
Where TCP loses as much, UDP is kept, and [the pacer no longer throttles it](snapshot-crawls-on-a-lossy-link.md). The change of way is the one that blocked UDP causes, so no answer rests on this.

**Tests.** `transport.TestPoorUDPIsLeftForTCPUntilItIsMended` has loss of 30 to 80% and three policers. Thirteen of its 18 cases failed before, with the log up to 11 s behind. `TestUDPIsKeptUnlessTCPIsBetter` holds the other side.
On real processes no write now fails.

**Second reading.** No test had late answers. One that came just before the path counted as poor was not judged, and vouched for TCP, so UDP was left for a way that was no better.
Every answer is now judged. `TestUDPIsKeptUnlessTCPIsBetter/a_relay_hides_TCP's_losses` failed before. After any late answer, poor UDP is kept for up to a second longer. That change was not run on real processes.

**Cost.** A narrow link with under 3 ms of queue looks like a policer, and may be left for TCP for some seconds. Only a load shows a policer, so such a path is tried again, at intervals that double up to four minutes.
Each try delays the log by up to 0.6 s. After a long spell of loss, UDP may return that much later.
