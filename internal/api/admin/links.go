package admin

import (
	"fmt"
	"strings"

	"github.com/perchdb/perch/internal/peer/transport"
)

// notableLoss is more than a link between regions usually has.
const notableLoss = 0.02

func describeWay(t transport.Traffic) string {
	switch {
	case t.UDP:
		return "udp"
	case t.Connected:
		return "tcp"
	}
	return ""
}

// linkNotes says which of a node's links are worse than they should be.
func (n NodeStatus) linkNotes() (notes []string) {
	var blocked []string
	for _, p := range n.Peers {
		if p.UDPBlocked {
			blocked = append(blocked, p.Name)
		}
		if p.Loss >= notableLoss {
			notes = append(notes, fmt.Sprintf("%.0f%% of its packets to %s are lost", 100*p.Loss, p.Name))
		}
	}
	if len(blocked) > 0 {
		notes = append(notes, "UDP is blocked to or from "+strings.Join(blocked, ", "))
	}
	return notes
}
