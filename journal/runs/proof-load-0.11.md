# The proof load, on release 0.11

**The questions.** What is the highest load that 30 separate servers hold for 15 minutes, with 100 million keys in three shares and memory for a quarter of them? What do a frozen leader, a frozen reader, an emptied keeper and a cut region cost at that load?
And what do whole nodes with default settings carry, in turn with a24aee12? One machine has neither the cores nor the disks for 30 nodes at these rates.
