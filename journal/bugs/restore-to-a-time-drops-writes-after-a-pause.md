# A restore to a time dropped acknowledged writes just after a node's pause

Status: fixed.

Found by a test of the backups' fixes on real processes, by someone who did not write them.

**How it showed.** A reader was paused for 6 s, and took a write as it woke. A restore to a time just after that lacked writes that another node had acknowledged up to 339 ms before it.

**Cause.** A node whose readings of the voters' clocks are old dates its writes late, by up to 780 ms, so that no key expires early. The restore stopped at such a write. The skew on the receipt did not cover that date, since a voter reads no reader's clock.

**Fix.** Voters hear every member on each beat. They now add to the skew the lateness that each member's silence could cause. A restore to such a time names the positions to choose from.

**Test.** `replica.TestTheSkewCoversTheDatesOfAReaderThatWakes`.

**Cost.** A reader that stops now [brings needless refusals](stopped-voter-refuses-restores-to-a-time.md), as a voter does.

**Not checked.** A reader that the keeper hears, but that hears no voter, also has old readings. This fix does not cover it.
