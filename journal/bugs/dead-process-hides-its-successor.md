# A dead process's late messages hid the process that had replaced it

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** A relay went on delivering what a voter had sent before it restarted. Each such message wiped out the new process's report and its standing. In the simulator
`perch recover` gave up, or the node never got a lease, for as long as the messages came (4 seeds of 4).

**The cause.** Incarnations are random, so a node took any change of incarnation for a restart.

**The fix.** A node remembers when it first heard each of a peer's last eight incarnations. If the present one has answered a renewal that was sent after that, the other is dead, and its messages
are dropped (`hasOutlived` in `replica/peers.go`). They are heard again if the present one falls silent. No right answer rests on this. Nodes send renewals to voters only, so a reader's late messages still cost it time.

**The test.** `TestR14LateReportsOfADeadProcessDoNotHideItsSuccessor`, with the mutant `R14/dead_process_is_not_heard`.

**Two tests were changed,** because the late messages that they are about no longer reached the guards that they test. Their mutants still fail them.

- `TestR13LateJoinDoesNotUndoANewerOne` now delivers the late joins a second time, while the present process is paused.
- `TestR14LatePromisesOfRebuiltVotersCannotUndoAWrite` restarts the receiver of the late report first, so that it has never heard the dead process.

**The cost.** Up to 128 bytes for each peer.

**Second reading.** We found no right answer that rests on a dropped message. Both changed tests still fail their mutants.
