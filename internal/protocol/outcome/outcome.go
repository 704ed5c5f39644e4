// Package outcome says what an error reply means for its command.
//
// The texts are a wire protocol between releases. They are read here, once, and the rest of a process decides by the type.
package outcome

import (
	"errors"
	"strings"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
)

// An Outcome is how a node has ended one attempt of a command.
type Outcome uint8

// The outcomes.
const (
	Answered   Outcome = iota // the reply is no error
	Rejected                  // any error but those below: a second attempt would get it too
	Refused                   // the attempt had no effect, and another may succeed
	DisksFull                 // like Refused, but it may last for hours
	NoLease                   // the node could not prove that it is current
	Forbidden                 // this node denies the user the command, but each node has its own file of users
	Unknown                   // the write may take effect, and a copy under its token will tell
	TooOld                    // this copy did not run, nor will any other. An earlier one may have.
	BelowFloor                // like TooOld, since the write's session has gone past it
	ReplyLost                 // the write has run, but its reply was not kept
	Forfeited                 // FORFEIT has used the token, so the write never runs
)

// NoAuth is Redis's own text for a connection that must log in.
const NoAuth = "NOAUTH Authentication required."

// The first row that a text begins with counts.
var beginnings = []struct {
	text    string
	outcome Outcome
}{
	{"TRYAGAIN", Refused},
	{"LOADING", Refused},
	{"NOLEASE", NoLease},
	{"NOPERM User", Forbidden},
	{NoAuth, Forbidden},
	{once.BelowFloor, BelowFloor},
	{"UNKNOWN too old", TooOld},
	{"UNKNOWN", Unknown},
	{"REPLYLOST", ReplyLost},
	{once.Forfeited, Forfeited},
}

// Of takes a reply as it is on the wire. An empty one counts as Answered.
func Of(reply []byte) Outcome {
	if len(reply) == 0 || reply[0] != '-' {
		return Answered
	}
	return OfText(reply[1:])
}

// OfText takes the text of an error reply. It copies no string, since an overload brings a million refusals a second.
func OfText[T ~string | ~[]byte](text T) Outcome {
	for _, row := range beginnings {
		switch {
		case len(text) < len(row.text) || string(text[:len(row.text)]) != row.text:
		case row.outcome == Refused && strings.Contains(string(text), machine.ErrDisksFull.Error()):
			return DisksFull
		default:
			return row.outcome
		}
	}
	return Rejected
}

// IsRefusal reports whether the attempt had no effect, and its client is invited to make another.
func (o Outcome) IsRefusal() bool { return o == Refused || o == DisksFull }

// ErrOverloaded is an edge's refusal of a write that comes faster than the cluster carries it.
const ErrOverloaded = Refusal("the command had no effect: too many writes are waiting; more are arriving than the cluster can carry")

// IsForWantOfRoom reports whether an error's text is a refusal by a node or an edge that has too many writes.
func IsForWantOfRoom(text string) bool {
	return OfText(text) == Refused && (strings.Contains(text, "too many writes") || strings.Contains(text, "waited a second for room"))
}

// IsTooOld reports whether no copy of the write can run any more.
func (o Outcome) IsTooOld() bool { return o == TooOld || o == BelowFloor }

// A Refusal is an error that a node or an edge gives by itself, to a command that it has not started. Its value is the reason.
type Refusal string

func (r Refusal) Error() string { return "TRYAGAIN " + string(r) }

// IsRefusal reports whether an error is a Refusal.
func IsRefusal(err error) bool {
	_, is := errors.AsType[Refusal](err)
	return is
}
