# Writes of many keys take leases from nodes that are short of processors

Status: open.

**How it showed.** In the row `many-keys` of `TestAbuse`, one user sends legal writes of 10,000 keys each. With three nodes, the offender and the victim on three cores, it failed in three runs of three.
In one, a node lost its lease. In two, all three did, and in one of those 1.3% of the victim's `SET`s got `TRYAGAIN`. The nodes waited almost 4 s for a processor for each second that they had one. On four cores, one run passed.

**The cause** was not traced this time. [work-account.md](work-account.md) found rounds of 60 to 240 ms under such writes, and says what was done about them.

**The test.** `abuse.TestWritesOfManyKeysTakeNoLease` may show it. It would starve other tests, so it runs only on request:

    taskset -c 0-2 go test ./internal/lab/abuse -v -abuse 10s -run TestWritesOfManyKeysTakeNoLease

**No further fix was tried.** Leave half of a node's cores idle, as [operations.md](../docs/operations.md) advises.
