# After an interrupted `perch init`, its repeat said that nothing was left to do

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** Ctrl-C came between the cluster's start and the end of `perch init`. The repeat said that it "needs no repeat". But the cluster was at feature level 0, so keys were read 20 ms past their deadline.

**Cause.** The command raises the level as its last step, and the repeat's refusal did not look at the level.

**Fix.** It now says that the level is low, and to run `perch upgrade`. So does a repeated `perch restore`.
It does not raise the level itself. An earlier release may have formed the cluster from the same file, and a raise would close the way back to that.

**Test.** `admin.TestFoundingID`.

**Cost.** None.
