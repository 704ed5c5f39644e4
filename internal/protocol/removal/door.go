package removal

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A call, or the word that this node is shut out, is remembered for this long.
const memory = 500 * time.Millisecond

// A Door decides which names one node shuts out, and remembers what those have said.
type Door struct {
	inFile func(wire.NodeID) bool

	closed []wire.NodeID // sorted; replaced, and never changed
	final  bool          // as in List

	caller      wire.NodeID // the last name that was turned away
	callerUntil awake.Time

	claim Claim

	outsideUntil awake.Time // a peer has said that it shuts this node out
}

// A Claim is the most of the log that a name which is shut out has called chosen. Anybody with its key can make one.
type Claim struct {
	By     wire.NodeID
	Era    wire.Era
	Chosen wire.Slot
}

// NewDoor returns a Door that is open to all. The function reports whether the node's cluster file lists a name.
func NewDoor(inFile func(wire.NodeID) bool) *Door { return &Door{inFile: inFile} }

// Update shuts out the names whose removal is both chosen and released. Until then it may need their word.
func (d *Door) Update(chosen, released List) {
	d.final = chosen.Final
	d.closed = nil
	isReleased := make(map[wire.NodeID]bool, len(released.Names))
	for _, node := range released.Names {
		isReleased[node] = true
	}
	for _, node := range chosen.Names {
		mayHaveReturned := !d.final && d.inFile(node)
		if isReleased[node] && !mayHaveReturned {
			d.closed = append(d.closed, node)
		}
	}
	slices.Sort(d.closed)
}

// ShutsOut reports whether a name gets no data from this node, and no hearing.
func (d *Door) ShutsOut(node wire.NodeID) bool {
	_, found := slices.BinarySearch(d.closed, node)
	return found
}

// ShutOut lists those names, sorted.
func (d *Door) ShutOut() []wire.NodeID { return d.closed }

// TurnAway notes a message from a name that is shut out.
func (d *Door) TurnAway(node wire.NodeID, now awake.Time) {
	d.caller = node
	d.callerUntil = now.Add(memory)
}

// NoteClaim takes what such a name says of its log.
func (d *Door) NoteClaim(c Claim) {
	isLater := c.Era > d.claim.Era || c.Era == d.claim.Era && c.Chosen > d.claim.Chosen
	if isLater {
		d.claim = c
	}
}

// Claim returns the claim that a node of an era must heed before it joins a restart, or zero.
// A recovery has gone on without the slots of an earlier era.
func (d *Door) Claim(era wire.Era) Claim {
	if d.final || d.claim.Era < era {
		return Claim{}
	}
	return d.claim
}

// NoteOutside takes the word of a peer with later members, that this node is not one of them.
func (d *Door) NoteOutside(now awake.Time) { d.outsideUntil = now.Add(memory) }

// IsOutside reports whether a peer has just said so.
func (d *Door) IsOutside(now awake.Time) bool { return now < d.outsideUntil }

// WhyRefusing adds to the reason why a node has no majority, if it is shutting out a name that calls.
func (d *Door) WhyRefusing(now awake.Time) string {
	switch {
	case now >= d.callerUntil:
		return ""
	case d.final:
		return fmt.Sprintf("; it refuses %s, which was removed", d.caller)
	}
	return fmt.Sprintf("; it refuses %s, which its data says was removed: if an earlier release added that again, put it in this node's cluster file, and restart this node", d.caller)
}
