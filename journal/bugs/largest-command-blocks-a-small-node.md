# A command of nearly 4 MiB never ran at a small node, and blocked its other writes

Status: fixed.

Found by a tester of the limits, on real processes.

**How it showed.** At `--memory 256MiB`, every `MSET` of 3.7 MB got `TRYAGAIN` after 2.5 s. Meanwhile two thirds of another user's small writes were refused.

**Cause.** The bound on unfinished writes was asked twice: as a command came, and as it left its queue. By then the command was counted itself, and alone it passed the bound. It also used up the room that is kept for light users.

**Fix.** Only a new write is asked. To leave a queue adds nothing to what the node holds. And no command counts for more than the heavy users' bound, so the light users' reserve is always behind it.

**Tests.** `cluster.TestTheSmallestNodeRunsTheLargestCommand` and `sim.TestOneCommandBeyondTheBoundOnFlightLeavesLightUsersTheirReserve`.

**Cost.** A small node may hold two of the largest commands, where it held one.
