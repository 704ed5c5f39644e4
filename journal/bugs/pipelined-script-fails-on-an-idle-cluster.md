# A pipelined script failed on an idle cluster

Status: fixed. The whole fix applies from feature level 2.

Found by the developers, and shown by a test of the commands by someone who did not write them.

**How it showed.** In 300 pipelined runs of one script, the one that looped 20,000 times got `ERR the command outgrew its estimate`. The later ones ran.

**Cause.** A script's allowance comes from its earlier runs, and a pipelined one could not be sent again without changing the order.

**Fix.** From feature level 1, any command may pass its allowance while its user's account in the log lasts. That is 750 ms of work, so the 26th of 40 large commands still failed.
From level 2 the log then [defers](../deferred-commands.md) the command and the rest of its connection, and their node sends them again with better estimates.

**Limits.** A write is still answered within 4 s. What cannot start in that time gets `TRYAGAIN`, with all behind it, as in any overload. Estimates that are too high use that time up too.
With regions up to 220 ms apart, 100 short runs and 40 of 25 ms all succeeded. With 150 more short ones behind them, a node refused the last 123, since it now took them for long ones. An edge sent those again.
A read that only its own node runs cannot be deferred. It gets `NOLEASE` once its user's reads have passed their estimates by 750 ms.

**Tests.** `kv.TestACommandMayPassAWrongEstimate`, `kv.TestWorkBeyondEstimatesIsBounded`, `sim.TestAWrongEstimateOnlyDelaysAPipeline` and `sim.TestTooMuchUnforeseenWorkIsRefusedInOrder`.
The third takes the place of a test of the state machine alone, which could not send a command again.
The offence `surprising-scripts` of `lab/abuse` demanded this bug's error. It now demands that of the limit on work.

**Cost.** One user's wrong estimates can hold up the log for about 750 ms, as its scripts already could. Its deferred commands may then take half of the applier for 2 s.
