# A node whose log is late

Times are in ms, on `kestrel`.

## The problem
With [horizons](horizon-policy.md), a node that freezes costs the others nothing. But real hosts seldom freeze cleanly. They lose a third or a half of their cores for minutes, and their nodes run late.
[On 30 such machines](runs/where-the-time-goes.md#a-batch-keeps-its-compressed-form), that hurt in three ways:

1. **Its own reads.** It held them all until it was barred, for over a second. One node of six, once in 30 s, is a region's p99.
2. **Everyone's writes.** A node that had ever fallen back, or had just started, asked for plain grants whenever it caught up. Writes then waited for it: 455 from ordering to release, where 205 is the limit.
3. **Its region, if it was the voter.** Readers left it only once it was about 220 late, and came back at once. The horizons allow for 120 to 150. And they stayed if any other voter was late too.

## One measure for all three
Each report now says where a majority's horizons stand at its sender. That is a time on a common clock, so it needs no timing of the log, and an old report cannot mislead.

| rule | a test of it, before | after |
|---|---|---|
| A read in doubt is forwarded if that time is 20 further at a neighbour. | Reads were slow for 587 of 2,000, at a node that got the log late. | Under 20. |
| A node that is outrun in that way asks for no plain grants. | A restarted node, 140 late, asked for them all the time. | Never. |
| The first reader shuns a voter that has been too late for 250 in all, while most others were not. | With the voter 170 late, every read in its region was slow. | None is, after 1.5 s. |
| It may do so if *most* other voters keep up, and not only if all do. | With two slow voters, likewise. | Likewise. |
| The leader sends its own region two copies of a heavy log at most. | Five, once the log was late there. | Two. |

The other readers do not follow the first. Half of the region stays under the voter, so reads need only one of the two copies to be on time, and the first reader may be on a bad host too.

**One seed forwarded for good.** A voter's clock was far off, and a reader could not count a second voter's horizons, which its neighbour could. Its log was in time, so plain grants cost nothing. A holder that has been outrun in that way for 2 s now asks for them.

**A starved node still refused 7% of its reads** on 30 machines, beside healthy neighbours. Only five had failed on the link. Each then waited 2 s for the log, in which that node was seconds behind, and took its connection's pipeline with it.
That node moved 4,000 calls in 24 s, and a call that had been moved three times could not outlast one refusal. Moves and refusals are now counted apart. That this was the cause is inferred.

## Options that lost
- **A flag for "on time".** Flags are up to a beat old. When the leader hiccups, every node would take its neighbours to be on time, and all reads would cross the region for nothing. Not built.
- **Forward every read in doubt.** It needs no report, and would also cover a node whose loop alone is stalled. It doubles the cost of all reads just when the whole cluster is late. Not built.
- **Timing the log against the leader's reports** [had started a stampede](feeds.md#what-failed-shunning-a-slow-upstream).
- **Plain grants for tagged clients, with neighbours.** With the second rule they came and went: 125 fallbacks in 24 s on 30 machines, in an overload. Among 30 plain holders one is always late, so that rule now applies only to a node that is alone.
- **Keeping the slots that a backlogged node drops.** The leader sent slow voters twice the log's bytes, and I took that for drops and rewinds. I had built the queue before I saw that the host already stops taking the log, long before the replica would drop it. The extra bytes are not explained. Changes of way or upstream, which start again from the last report, are the likely cause.

## A test that was wrong
`TestARegionGetsRoundASlowVoter` was expected to fail, with a voter that was 60 late. That holds no read, so a second copy would buy nothing. It now asserts that no read is slow, at 60, 170 and 400.

It also passes without any shunning: a voter that is steadily 130 late or more counts as behind, and its readers leave it for that. Shunning gains where the voter is 170 late for 400 at a time. Reads were then slow for 260 to 540 of 800 without it, and never with it. `TestARegionGetsRoundAVoterThatIsOftenLate` holds that.

## What is left
- A node that is alone in its region has nobody to ask.
- A node whose loop is stalled does not see that it is late. Only an edge gets its clients away.
- A slow voter holds its region's reads for about half a second before the second copy comes, and again 25 s after it was last late.
- Caches are not served by a late node, and their misses take the further hop.
