# The example of a log consumer skipped writes after a forced recovery

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** `examples/logconsumer` followed three real nodes. `perch recover` then went on from an old disk, which lost two writes, and three more were made.
The consumer had printed the two lost writes. It passed over the two new ones that had their ids, printed the third, and gave no warning.

**The cause.** It went by ids alone, and never asked for `LOGID`.

**The fix.** It asks before its first read at a node and after every read, and stops if the name has changed. `-log` carries the name over a restart of the consumer. In the same run it stopped, and said why.
docs/commands.md now tells consumers to do so.

**The test.** `compat.TestTheLogConsumerStopsAtAnotherLog` fails without the comparison.

**The cost.** The example makes one more round trip to its node for each read.
