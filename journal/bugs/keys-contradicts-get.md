# `KEYS` and `GET` saw two writes in opposite orders

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** With no fault, `GET` found a write to a narrow range and missed an earlier one to a wide range, while an overlapping `KEYS` gave the wide key alone. That was 27 rounds of 30 on real processes.

**Cause.** `KEYS`, `SCAN` and `DBSIZE` read the saved state, which is a prefix of the log. `GET` reads the table, which got writes in the order of release, and that was not the log's.

**Fix.** [Slots are released in log order](log-order-release.md). The scans did not change.

**Tests.** The simulator now issues `KEYS`, `SCAN` and `DBSIZE`, in scripts and in random runs, and its audit holds them to the same positions in the log as every other read (`sim/prefix.go`).
`TestScansAgreeWithGet` fails under the mutant `R5/log_order_for_scans`, and `TestTheAuditNoticesReadsOfNoPrefix` shows that the audit can fail for each command.
The simulator runs the real barrier and `kv.Scan`, but has its own few lines for the server's wait for the disk. The demonstration showed it in 0 rounds of 30.

**Cost.** That of the log order.

**Second reading.** It rests on the order of release alone, and [that reading](log-order-release.md) found no wrong answer.
