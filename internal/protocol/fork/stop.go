package fork

import (
	"fmt"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// IsStoppedBy reports whether a member's Stop holds for this log too. A node that is merely behind has a start
// of both logs, and goes on. So does one that has what was signed, whatever has misled the sender.
func (l Log) IsStoppedBy(stop *wire.Stop) bool {
	if stop.Digest == 0 || l.Digest(stop.Slot) != stop.Digest {
		return false
	}
	s := stop.Signature
	return s == nil || l.Through < s.Slot || l.Lacks(s)
}

// WhyStopped explains a Stop to an operator.
func WhyStopped(stop *wire.Stop) string {
	cause := "its log has forked from that of a running cluster with later members"
	if s := stop.Signature; s != nil {
		cause = fmt.Sprintf("its log went on from an old copy of the data of %s, and lacks a change of members which that node had signed", s.Node)
	}
	return fmt.Sprintf("it has stopped for good, and keeps its data: %s; stop it, save what you need with `perch backup folder`, and, if the cluster has it as a member, start it with an empty data folder and today's cluster file", cause)
}
