package fork

import (
	"fmt"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// IsStoppedBy reports whether a peer's Stop holds for this log too. A node that is merely behind has a start
// of both logs, and goes on. So does one that has what was signed, whatever has misled the sender.
func (l Log) IsStoppedBy(stop *wire.Stop) bool {
	if stop.Undecided != nil {
		return l.SideOf(stop.Undecided) != 0
	}
	if stop.Digest == 0 || l.Digest(stop.Slot) != stop.Digest {
		return false
	}
	s := stop.Signature
	return s == nil || l.Through < s.Slot || l.Lacks(s)
}

// SideStoppedBy is SideOf for the Stop of this log's own node. A crash may have taken that log back to before the restart.
func (l Log) SideStoppedBy(stop *wire.Stop) uint64 {
	if isLossAtRestart(stop.Undecided) {
		return stop.Undecided.Sides[1]
	}
	return l.SideOf(stop.Undecided)
}

// Advice says how to bring a node back whose log may have forked.
const Advice = "stop it, move its data folder away, and start it on a new one with today's cluster file; " +
	"keep the old folder, which may hold the only copy of some writes: `perch backup folder` reads it"

const lossAdvice = "stop that reader, and save what it has with `perch backup folder`; then restore that backup or, to go on without those writes, run `perch recover --keep NODE` with a voter"

// WhyWitness is what the reader says for whose slots the voters have stopped.
const WhyWitness = "it is a reader with writes that the voters lost when they restarted from old copies of their data, so they have stopped: " + lossAdvice

// WhyStopped explains a Stop to an operator.
func WhyStopped(stop *wire.Stop) string {
	if isLossAtRestart(stop.Undecided) {
		return "the voters have restarted from old copies of their data, and a reader has writes that they lack, so it refuses clients and keeps its data: " + lossAdvice
	}
	if stop.Undecided != nil {
		return "its log has forked, and nothing shows which side is the true one, so it refuses clients and keeps its data; each side may hold the only copy of some writes: " +
			"stop the nodes of the side that you do not want, save its writes with `perch backup folder`, and run `perch recover --keep NODE` with a node and the cluster file of the other"
	}
	cause := "its log has forked from that of a running cluster with later members"
	if s := stop.Signature; s != nil {
		cause = fmt.Sprintf("its log went on from an old copy of the data of %s, and lacks a change of members which that node had signed", s.Node)
	}
	return fmt.Sprintf("it has stopped for good, and keeps its data: %s; if the cluster has it as a member, %s", cause, Advice)
}
