# Writes of many keys take leases from nodes that are short of processors

Status: partly fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** In the row `many-keys` of `TestAbuse`, one user sends legal writes of 10,000 keys each. With three nodes, the offender and the victim on three cores, it failed in every one of seven runs.
Up to three nodes lost their leases, up to 2.4% of the victim's `SET`s got `TRYAGAIN`, and up to 11% of its `SCAN`s timed out. The nodes waited almost 4 s for a processor for each second that they had one.

**The cause.** Admission counts units of work, which assume an idle processor. It let nine such writes in at once, and then more than the nodes could run. Each cost a node about 50 ms of processor time, most of it
outside the loop. Rounds took 40 to 260 ms, and a renewal has to pass through three of them within a lease of 300 ms.

**The fix** is in admission, so no log entry does anything new. It concerns commands of 4,000 keys or more (`admission.WideKeys`).
- Each node times them, and charges their user eight times that if it is more than the usual debt. The user's window shrinks by the same factor, and its first such write goes alone.
- A node asks for leases that are up to 300 ms longer while such a command is on its way, unless that user's have proved quick there, and for 5 s after one has run slowly (`expectWide`).

In twelve runs on three cores, on a machine with a load average of over 100, at least 99% of each kind of the victim's requests succeeded every time. Ten runs lost no lease.

**What stays open.** In each of the other two, one node lost its lease once, for under 0.1 s, in about the first half second of the flood. A longer lease needs a renewal too, and by then the processors are already taken.
Leave half of a node's cores idle, as [operations.md](../../docs/operations.md) advises.

[Gaps between costly commands](../log-order.md) have since been added. Five runs with them lost no lease, against two of eight before. That is too few to call it fixed.

**The tests.** `sim.TestWritesOfManyKeysTakeNoLeaseFromStarvedNodes` and `sim.TestLeasesAreLongerOnlyUntilWritesOfManyKeysProveQuick` run on simulated time, and fail under the mutants `work/*wide*`.
The simulator has no scheduler and no collector, so it cannot show what stays open. `abuse.TestWritesOfManyKeysTakeNoLease` does, and is expected to fail. It confines the nodes and both users to one core, and floods up to 20 new clusters until one loses a lease. It would starve other tests, so it runs only on request:

    go test ./internal/lab/abuse -v -abuse 10s -run TestWritesOfManyKeysTakeNoLease

**The cost.** On those three cores the offender got about 100 writes through, where it had about 130. A user's first such write in about 40 s cannot overlap with its second.
If a node pauses while its lease is longer, writes wait up to 300 ms more for it.

**Attempts that failed.** With the charge and a fixed gap of 30 ms between such writes, leases lapsed in two runs of three. With the charge and the window alone, they lapsed in two of five.
Giving the loop a round of only control messages after each long round did no better, at three of six, and was taken out again.

**Second reading.** The longer lease is safe: each request names its length, the grantor owes what it grants, and a restart waits out `lease.Longest` whatever was asked. The measured time
reaches only admission and the length that is asked for, and never an entry's allowance or result.

But it let any user stretch a takeover. With one write of 4,000 keys 150 ms before the leader paused, writes stalled for 1,035 ms on `wide` and 1,091 ms among three voters 200 ms apart, against 820 and 736 without it.
The extra time is now 300 ms less the round trip to the farthest voter, and those stalls are 819 and 851 ms. On `kestrel` it went from 908 to 728. So far nodes that are short of processors get little or no longer lease.
A lapse only sends reads elsewhere, which is the lesser evil. The test is `sim.TestAWriteOfManyKeysDelaysNoTakeover`, with the mutant `work/far_leases_are_lengthened_less`.

**Measured again** at 8ddb3fa, on only two cores of a machine with a load average of about 80. The nodes waited 5.5 to 8.4 s for a processor for each second on one.
A node lost its lease in two of six runs, for about half a second. One also did in two of six runs of the row `too-many-keys`, whose wide writes are all refused before the log.
So admission alone cannot mend what is left. We did not separate the cost of reading such commands from that of an offender who shares the nodes' cores.
