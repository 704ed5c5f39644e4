# A pipelined script failed on an idle cluster

Status: partly fixed.

Found by the developers, and shown by a test of the commands by someone who did not write them.

**How it showed.** In 300 pipelined runs of one script, the one that looped 20,000 times got `ERR the command outgrew its estimate`.

**Cause.** A script's allowance comes from its earlier runs, and a pipelined one cannot be sent again without changing the order.

**Fix.** From feature level 1, any command may pass its allowance, up to the limit on work. The log's own account of each user pays for that, so the excess stays bounded: 750 ms of work ahead of the log's clock.

**What is left.** Once that account is spent, commands fail as before, and later ones of the connection may pass them. That takes some 25 commands of the greatest size at once, all estimated low.
To mend it, the log would have to stop the rest of that connection, and its node or edge send them all again. That is not built.

**Tests.** `kv.TestACommandMayPassAWrongEstimate` and `TestWorkBeyondEstimatesIsBounded`. `TestNoPipelineFailsForItsEstimates` shows what is left, and is expected to fail.
The offence `surprising-scripts` of `lab/abuse` demanded this bug's error. It now demands that of the limit on work.

**Cost.** One user's wrong estimates can hold up the log for about 750 ms, as its scripts already could.
