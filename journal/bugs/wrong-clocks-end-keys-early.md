# Wrong clocks end keys early

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it. A clock that is provably wrong no longer counts, and [a step of most clocks](clock-step-deletes-every-key-with-a-ttl.md) is not believed until it has lasted.

Found by a review of the manual, which admits it. On real processes, a clock that was 240 ms slow ended one key of three 88 ms early.

**How it shows.** A lock ends before its TTL is over: by up to 250 ms if a minority of the voters' clocks is wrong, and by their whole error if most are, and the cluster has come to believe them.

**Cause.** A node goes by its own clock while that is within 125 ms of what the voters' clocks allow. A TTL counts from one node's date and ends by another's, so each can cost that much. Nothing but the voters' clocks tells the time.

**What failed.** With that margin at zero, one slow clock ended no key early. But then a TTL counts from the latest possible time and ends by the earliest, so with right clocks every key [outlives its deadline](expired-key-is-read.md) by up to a round trip.
`sim.TestNoReadSeesAKeyAfterItsTime` and `TestANodeThatLagsShowsNoKeyAfterItsTime` failed, and we undid it. A node cannot tell a clock that is out by less than a trip from a lopsided link, so it must risk one of the two.

**What was mended.** A clock outside the interval that the voters' clocks allow is provably wrong, and is now clamped to it (`calendar.TimeOfDay.Best`). That never moves a right clock. So a minority costs no more than the width of that interval, which is about a round trip.

We first tried no fix for a wrong majority, since to ignore a step would also ignore its correction. That overlooked a third choice, which is to believe neither time for a while: see [held time](../held-time.md). What is left is an error of under 2 s, one that is slewed in or has lasted, and one with which every node has started.

**Tests.** `sim.TestAClockThatIsProvablySlowEndsNoKeyEarly`; for a majority, `TestMostClocksGoingAheadEndKeysByTheirErrorAtMost` and `TestAJumpOfAllClocksEndsKeysNoFasterThanTheChore`.
