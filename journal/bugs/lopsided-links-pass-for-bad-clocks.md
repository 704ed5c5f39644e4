# A very lopsided link passes for a bad clock

Status: open.

Found on [geographies drawn at random](../stop-times-from-releases.md). 4277865 has it too. No answer is wrong.

A node checks the operator's promise by timing exchanges with the voters, and half the difference of a link's two ways looks like an offset.
The check excuses 2 ms and a twentieth of the round trip, which is a link that divides 45 to 55. Beyond that and the bound, a node distrusts its clock.
Its reads then wait for a write from when they receive it. With a bound of 1 ms and links that divide up to 42 to 58, eight of twenty geographies had such a node,
and the p99 of reads of one busy key was 127 to 260 ms.

`sim.TestGoodClocksAreTrustedOnVeryLopsidedLinks` shows it, and is expected to fail.

| option | why not |
|---|---|
| A wider margin | A clock could break its bound by that much more, unseen, and make reads stale. The simulator holds the margin as a promise. |
| Widen it only by what circles prove. Clocks cancel out round a circle of three links, so what is left is lopsidedness. | It costs nothing on even networks. But it doubles what can go unseen on uneven ones, and a circle does not say which link is to blame. |
| Estimate each offset from all circles, by least squares | By arithmetic that leaves 63% of the error among five voters, and adds the errors of long links to short ones. |
| Let the node widen its own bound to the seeming offset and the margin | It is safe, and reads would wait 25 to 40 ms in place of 200. Not built: it changes what a distrusted clock means, and the operator can do better. |

Good clocks on such a link, and bad clocks on an even one, give the same exchanges. Only the operator knows which it is, and says so with a larger bound.
Those twenty geographies needed 2 to 9 ms. The node's warning now names this cause too.

**Why no rule can give both.** Take a round trip of 260 ms that divides 42 to 58. Its exchanges are those of an even link whose clocks are 21 ms apart.
A node that is right in both worlds must keep 21 ms between its own stop time and the other's release, so some reads wait that long. A node whose reads wait only 1 ms is stale for 20 ms in the second world.
Today's margin allows 15. So reads within 2 ms of a `PING`, on such links, need a weaker defence against a broken promise. We did not weaken it.
