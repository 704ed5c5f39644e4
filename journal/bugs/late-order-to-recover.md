# An order to recover that was held up could start a recovery long afterwards

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** In the simulator, `perch recover` was interrupted while its orders were held up for some seconds. They then started a recovery that nobody was watching, also
at processes that had started since, perhaps on other disks. That happened in 4 seeds of 4.

**The cause.** An order named no process, and its 10 s counted from its arrival.

**The fix.** A node's status has a `moment`: its incarnation, and the time on its monotonic clock. The order quotes the moment that the command last saw. Only that process obeys it, and only until 10 s after that moment.
An incarnation belongs to one process, so the order cannot reach another cluster either.

**The test.** `TestR14LateOrderToRecoverGivesNoConsent`, with the mutants `R14/order_names_its_process` and `R14/order_is_dated`.

**The cost.** The `perch recover` of an earlier release is refused by these nodes.

**Second reading.** We read the fix, and found no fault.
