# Writes follow the keepers that a majority needs

[Pacing by debt](pacing-by-debt.md) has since replaced this rule's code, and keeps its table of cases.

## The problem

A write waits for the disks of a majority of voters, and for no keeper's. So a keeper with a slower disk than its voter's fell behind for as long as a full load lasted.
It held no lease, and the voters could not trim their logs (R37). The brakes that we had did not apply: one is for large writes and holders, and the other needs most voters to be pressed.

## The rule

A keeper is *outrun* while its disk's backlog is over an eighth of its limit, and the log brings more than half of what it saves. It is *needed* if some bin of its share is on no majority of replicas that keep up.
While a needed keeper is outrun, each origin lowers its heavy users' pace by a fifth in each beat, down to 128 KiB a second. Otherwise the pace is twice the origin's recent rate, and it lapses once it has held nothing back for 2 s.

| case | writes |
|---|---|
| One keeper of three is slow. | Not slowed: it is not needed. |
| Two are slow, or one is slow and one is down, or a sole voter's is slow. | They follow its disk, and it keeps its lease. |
| A needed keeper is far behind. | They get half of its rate, and it catches up with the other half. |
| It is silent, or has saved nothing for 5 s. | Not slowed. The voters keep their logs, as before. |

It takes no new message and no feature level. The code is `replica/intake/keepers.go`.

## Options

Only the last was built. The others fell by reasoning.

| | |
|---|---|
| Hold writes while the keeper says that its disk is filling | One that returns after ten minutes says so until it has caught up. Writes would stop for that long. |
| Allow the log three slots for each four that the keeper saves | A slot holds one write or thousands. A light load of small slots would be held to the pace of the large ones that the keeper is catching up on. |
| Bound the age of the safe slot | The backlog of the state is not in that word. And at 330 MB a second, a bound that allows for distance is several times the backlog's limit. |
| The keeper reports the rate that it bears, and the origins share it | A new field, and a shared budget that swings unless each of 30 origins takes only a thirtieth. |
| **Each origin scales its own rate, and turns slots into bytes by its own record of the log** | Chosen. An origin that started after a keeper fell behind has no such record, and leaves the braking to the others. |

A share of two thirds for catching up was too much. A disk saves in lumps, and after each the pace grew again. In the simulator the log then got three quarters, and a gap of 3 s took 30 s to close.

## Measured

A sole voter and one keeper, with halves, on four crowded cores. Only the keeper's disk was capped, at 20 MB a second. One pipeline set values of 300 bytes for 40 s. This is `internal/lab/cases/shares.sh` without the voter's cap, one run each.

| | writes a second | the keeper's lease | slots that it was behind at the end | its disk, MB a second |
|---|---|---|---|---|
| before | 168,874 | lost within 4 s, for good | 73,121 of 80,902 | 20.6 |
| now | 10,552 | never lost | 1 | 20.0 |

So the disk stays full. Three regions were run only in the simulator, 20 ms apart: with disks that take about 55 writes a second of 150 offered, 53 were acknowledged and no lease lapsed. With one slow keeper, 149 were.

## What is left

- A keeper that is short of bandwidth slows nobody. Nor did one that was short of processor, until writes were paced by debt. With three such keepers, [none held a lease](runs/testing-the-pace.md#what-is-wrong).
- A needed keeper whose disk hangs holds heavy users to the least pace for 5 s. The pace then doubles in under a second, again and again.
- Writes that are in flight when the brake comes on can fill a small backlog. The keeper then loses its lease until it has caught up.
