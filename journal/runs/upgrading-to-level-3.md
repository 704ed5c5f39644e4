# Upgrading to feature level 3 under load

Both checks ran on real processes of feb65efb, on four cores that were shared with other work. Each ran once.

## Under every changed command
`operate.TestNoNodeForksAsTheLevelIsRaisedUnderEveryChangedCommand` ran with `-release` and the binaries of c38c3840, c49dba51 and 918943ab. All three passed, in 43 to 51 s.

Three nodes of the old release were replaced one at a time: one was emptied, so that it took a snapshot, one was killed, and one was stopped. `perch upgrade` then raised the level to 3, and all three restarts were repeated.
Meanwhile checked counters ran at every node, beside pipelines with each command that a level has changed. Their replies are not judged, but the nodes compare results. No node forked or set data aside, and all ended with the same hash of the stream.

## Under a checked record
A recorder from outside the project upgraded four nodes and three edges from c38c3840, one at a time, while links failed. It raised the level to 3 after 88 s.
Two nodes were then killed, and one was emptied and took a snapshot. It recorded 468,807 commands and 15,406 entries in 132 s, and replayed the log on Valkey.

No check failed. Among them, none of 14,703 acknowledged writes was lost, none of 445,521 reads was stale, and the check for overdue keys passed in all of its 2,274 cases.

## Not covered
The record's kills and snapshot came after the raise. Neither check aims at the commands of a node that doubts the time. Later changes to `TIME` and to scans were not in this build.
