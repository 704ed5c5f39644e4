// Package health measures and judges peers: how far they are, whether they keep
// up, and where the leader should be. Nothing here bears on safety. A wrong
// judgement costs time, never a right answer.
//
//	timeline.go   how far behind in the log a peer is, in time
//	lateness.go   tells a lasting slowness from a spike
//	standing.go   whether a holder may go on having leases (R10)
//	strain.go     whether this node itself is starved of its processor
//	record.go     whether it has been freezing too often, over minutes
//	placement.go  what a leader's place costs the writes
package health
