# A SIGHUP ended a node or an edge that had just started

Status: fixed. The Go runtime's own start, of a few milliseconds, is beyond Perch.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** A reload up to 10 ms after a start ended the process. systemd counts that as a clean exit, and would not have started it again.

**Cause.** The signal was caught only after all packages had initialised, and the cluster file had been read.

**Fix.** Package `hangup` imports only `os/signal`, so it is among the first to initialise. It catches the signal for `serve` and `edge`, and keeps it for the first reload. No Go code can run before the runtime, so the systemd units also restart a process that SIGHUP has ended.

**Test.** `TestAHangUpBeforeMainReloadsAServerAndEndsAnyOtherCommand`, in `cmd/perch`.

**A first version** lost every reload, because opening the log ignored SIGHUP and so cancelled the early handler. That line is gone. `operate.TestPasswordsAndCertificatesChangeUnderLoad` fails with it.

**Cost.** None.
