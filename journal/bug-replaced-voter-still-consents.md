# A replaced voter that still runs can fork the log in a recovery

Status: open.

## How it showed

Two voters of three recover, and one is cut off in the middle of that. An empty machine is started under its name and joins, as does the third voter.
These two lose touch with the recovery's owner, and acknowledge a write. The owner then meets the old process, whose consent has not yet lapsed.
The two are a majority of consenting disks, and choose another value for the write's slot. No disk was swapped.

## What causes it

The old process knows nothing of what its replacement has accepted, so it is as bad as an old disk. To the owner it looks like a restart of the replacement.

## What was tried

The fork used to be within one era. The owner now [stops counting the old process](bug-late-consent-forks-an-era.md) under the ballot that chose
the replacement's `Join`. But it then starts a new attempt, which counts it. So the fork remains, in a new era, as after a recovery on an old disk.

Two relatives are suspected, and not shown, of forking within one era. The replacement may have joined before the ballot began, or the owner may pass its `Join` by a snapshot.

Nothing else was tried. Stop the old process before running `perch recover`, or give the new machine a new name.

## Which test shows it

`TestR14ReplacedVoterThatStillConsentsLosesNothing` in `internal/sim`.
