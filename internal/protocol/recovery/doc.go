// Package recovery lets a bare majority of voters go on from their disks, when an operator says so (R14).
//
// With good disks that is one round of Paxos, and loses nothing. With an old disk it may choose other
// values for slots that an absent node has applied, and those who recover cannot tell which case they
// are in. So a recovery begins a new era of the log, and overwrites nothing until all who take part are
// ready. Those nodes are its founders. `perch recover` leads them through four steps, and begins each
// only when every founder has finished the one before:
//
//	seal     A founder stops voting, syncs that, and describes its log (Tail).
//	         The command then works out the new era's log (Plan).
//	stage    It fetches what it lacks of that log, for as long as that takes.
//	commit   It enters the era and accepts that log, in one write to its disk.
//	start    It saves that this log is chosen, and then votes again.
//
// Why each wait is there:
//
//   - The founders are a majority of the voters, so once all are sealed the old era can choose no more.
//   - One of them might restart and rejoin before the last is sealed. Orders name a process, so that
//     one never stages. When all have staged, they were all sealed at once, and the plan has all that was chosen.
//   - When all have committed, a majority has accepted the plan, so every later recovery finds it.
//
// An attempt that stops before its first commit has changed no log, but for slots that were chosen already.
// Its founders stay sealed, and the next attempt starts afresh with a higher number.
//
// Nodes of different eras exchange reports, and no votes, grants or log. See crossing.go for how a node
// that missed a recovery comes back.
package recovery
