# `REPLYLOST` could stand for a write that had failed

Status: fixed.

Found by a tester of the clients, by reading. We showed it in a test of the state machine, and not on real processes.

**How it showed.** A user has filled its share of the memory for long replies. Its write under `ONCE` then fails, as with `WRONGTYPE`, and the reply is lost on the way. The repeat got `REPLYLOST`, which docs/commands.md says means that the write took effect.

**Cause.** A token pays for a reply of 24 bytes, and nearly all errors are longer. So an error was dropped like any other long reply.

**Fix.** The first 19 bytes of a long error are kept with its token (`gistOf` in `kv/once.go`). They hold its code, and a repeat gets them if the whole error has been dropped.

**Test.** `kv.TestARepeatOfAWriteThatFailedGetsItsErrorEvenIfNoLongReplyFits`, with a mutant.

**Cost.** None that the token had not paid for. Nodes do not compare their tokens' records, and an earlier release reads the new ones as short replies, so the format stays. A node of such a release still answers `REPLYLOST`.
