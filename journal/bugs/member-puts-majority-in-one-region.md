# `perch member` put a majority of the voters in one region, and nothing warned

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** One of three regions was lost. The operator followed the guide, and replaced its voter "elsewhere", in a region that had one already. That region then
acknowledged 100 writes by itself, and was destroyed. None of the 100 was on the remaining disk.

**Cause.** The placement of voters was checked only when a cluster was founded.

**Fix.** `add`, `promote` and `remove` refuse a change that leaves most voters in one of several regions, unless they get `--allow-region-majority`. A change that lessens
such a region's share is let through. So is one that leaves a region exactly half, since every replacement of one of three voters passes through that, and it loses no write.
After each change, and in `perch status`, a warning says what the loss of that region would do. The guide now says where a new voter belongs.

**Test.** `sim.TestAMajorityInOneRegionNeedsConsent`, with the mutant `members/region_majority_needs_consent`. `perch verify` and the simulator's operators pass the flag,
since their changes overlap or pick regions at random.

**Cost.** A cluster of two regions needs the flag to replace a voter, and so does a script that shrinks a cluster of several regions to one voter.
Each `perch member` ends with one more survey, which takes a second if a node does not answer.

**Second reading.** A change passes only if no region then has a majority, or if the same region had one before and its share does not grow. We found no way round that. The case that first showed the bug stays quiet.
