# Where the time goes, on 30 machines

**The question.** One machine of 32 cores cannot run 30 nodes at the target's writes: its cores are full at 2,000 a second, so it measures itself.
On 30 separate servers, where does the time of a read and of a write go, and what gives way first as the writes grow from 25,000 to 275,000 a second? Which machines are last, and why?

**The smallest cluster that answers it** is the target's 30 servers, a generator in each region, and a time server.
