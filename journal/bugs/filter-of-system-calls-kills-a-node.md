# A filter of system calls killed every command

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** Under a filter that kills for `sched_getattr` and `sched_setattr`, `perch serve` ended at once with `SIGSYS`.

**Cause.** The optional boost of priority made those calls without knowing whether it may.

**Fix.** Under any filter, `perch` first has a copy of itself try them. If that dies, there is no boost.
A first fix did so in applications of the Go client too, and a later test saw those start twice, or hang. They now make the calls untried, so such a filter still kills them.

**Tests.** `priority.TestAFilterOfSystemCallsCostsAtMostTheBoost`, and `TestAnApplicationOfTheGoClientIsNotStartedTwice`, which builds such an application and failed under the first fix.

**Cost.** Under a filter, as in most containers, each command starts one short process more. A filter that kills for starting a process would now be fatal.
