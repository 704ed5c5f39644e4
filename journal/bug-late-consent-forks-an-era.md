# A second recovery on an old disk can give one era two logs

Status: open.

## How it showed

Seed 27031758 of `TestEpisodes/old_disk` ended with a fork. The owner of a forced ballot was cut off, and the other two voters, which had joined, went on
in its era under an ordinary ballot. One of them crashed. The other came back on an old disk and met the owner, and the operator ran `perch recover`.
The old forced ballot then chose other values for slots that the ordinary ballot had chosen.

The scenario shows it at 5f1066c too.

A recovery on an old disk may lose earlier writes, but it must begin a new era. Here one era had two logs. The cluster later stalled, and
the tail of the voter that had crashed could have outranked writes that were acknowledged after the recovery.

## What causes it

A forced ballot counts the disk of any consenting incarnation for as long as it lasts. One that started after the ballot may have forgotten a
promise to a higher ballot of the same era.

## Which test shows it

`TestR14LateConsentBeginsANewEra` in `internal/sim`.
