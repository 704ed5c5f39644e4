# Held time

## The problem
Keys end by the median of the voters' clocks. When two clocks of three stepped a year ahead for five seconds, [every key with a TTL was deleted](bugs/clock-step-deletes-every-key-with-a-ttl.md).
The manual called that unavoidable, since a step may also be a correction. But a running node sees the step against its monotonic clock, and need not choose at once.

## The design
After a step there are two times, the old and the new. The log ends keys by the earlier, and refuses what the two disagree on. It is rule R41 of [the protocol](../docs/protocol.md#closed-time), from feature level 5.

A hold adds no new way to refuse. A node that doubted the time already sent its commands with a guess in place of a date. During a hold, the log takes every date for such a guess.

| part | where |
|---|---|
| Seeing a step, and what to propose | `protocol/calendar/witness.go` |
| What the log makes of a motion | `protocol/calendar/hold.go` |
| A node's doubt | `replica/clocks/hold.go` |
| A newcomer's wait for a witness | `replica/clocks/newcomer.go` |
| What a start makes of the log's last date | `protocol/calendar/gap.go`, and [its page](bugs/start-goes-by-a-wrong-clock.md) |
| Dates, closings and chores during a hold | `data/kv/hold.go` |
| `perch clocks confirm` | `api/admin/clockstep.go` and `replica/clocks/confirm.go` |

## Options
These were weighed by reasoning. Only the chosen ones were built.

| question | chosen | the other choices |
|---|---|---|
| Where is the hold kept? | In the log's state. | A node that restarts forgets it, and one of its writes would move the log's clock for all. |
| Who may begin one? | Any node that sees most voters' clocks step. | The leader may have restarted with the wrong clock, and so may most voters. The one node that kept running is then the only witness. |
| What if that node is mistaken? | Any node that has run since the old time, and seen no step, ends the hold. | A pause that a host hides looks just like a step of all clocks. It would cost 10 minutes of TTLs. |
| What about a node that starts with the wrong time? | If a voter's clock differs, it gives no date and ends no key until the log has run for 3 s, so that a witness comes first. | One round of its chores deletes 16,000 keys. |
| How long? | As long as the step is large, from 10 s to 10 minutes. | A fixed 10 minutes punishes a correction of 3 s. To wait for an operator alone would leave an unattended cluster without TTLs for good. |
| Is a step back held too? | Yes. | A ban that is set while the clocks are a year behind ends when they are mended. Also, dates by the old time that are in flight would raise the log's clock after it was set back. |
| May a write set a TTL meanwhile? | No. | Counted from the earlier time, it ends at once if the later is right. Counted from the later, a lock may last a year. To move deadlines afterwards would rewrite keys and their followers' copies. |
| What of many small steps? | A node's own idea of the time follows the clocks no faster than two daemons can slew apart. So steps add up. | A test of each step alone passes 1.9 s every beat. |
| Are there closings meanwhile? | No. The leader's motion raises the log's clock four times a second, and chores end the keys. | The log would have to judge each closing against a time that is always a little behind. The leader does not repeat one that is wrongly ignored. |

## Wrong guesses
- **A node that starts during a hold can take the time afresh when that ends.** Its readings may be older than those of the node that saw the clocks go back. It then took the wrong time for the old one, and held the right one for 10 minutes. Now it stays in doubt until it sees them back too.
- **A verdict covers a step if the node had not seen that verdict before the step.** Old readings can hide the step until afterwards. It now goes by whether the verdict's time fits.
- **A verdict need not move the log's clock, since the next write does.** That write may come from a node that has just woken, and goes by the old time. Its key would end at once. The verdict now raises the clock, so the log refuses that write.

## What it costs
- After a true correction of over 2 s, no TTL can be set for up to 10 minutes, unless an operator confirms it. That includes a sole voter whose host hides a long pause.
- During a hold a key is refused for a moment after it is due by both times, until the log's clock has passed it. The log takes four small entries a second.
- A write that sets a TTL gets `TRYAGAIN` if it reaches the log over 3 s behind the log's clock. That cannot be told from a date by clocks that were set back.
- The applier loads one more pointer for each command. `kv.BenchmarkWrite` took 0.88 to 1.51 µs after, and 0.85 to 1.47 before, in three turns on a machine too busy to resolve that. A local read has one more store, and only if it asks for the time.

## What remains
- If no running voter has seen a step, and the clocks are within a day of the log's last date, [a key can end up to a day early](bugs/clocks-that-start-hours-ahead-end-keys.md).
- Below level 5 an idle log is not dated, so [the upgrade of a quiet cluster holds the time](bugs/upgrade-of-a-quiet-cluster-holds-the-time.md).
- If an operator confirms a step back, a node that was paused throughout may go by the old time for a moment, and raise the log's clock again. This is by reading.
- Steps of under 2 s, and slewing at up to 18%, are believed.
- A hold's old time stands still while no leader runs. After an outage, keys that fell due in it are refused until the hold ends.
- On nearly full disks, [a key that an old or unseen error has hidden returns](bugs/hidden-key-returns.md).
