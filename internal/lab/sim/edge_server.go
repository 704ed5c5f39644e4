package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// An edgeServer is what package server does for a line, beyond what a Connection does. It collects
// the steps of a transaction, and may have a file of users that forbids all writes.
type edgeServer struct {
	steps    []string // nil outside MULTI
	forbids  bool
	refusing bool // see sequence.Queue.RefuseLaterWrites
}

// take returns the command for the Connection, or else the server's own reply.
func (s *edgeServer) take(wire string) (command, reply string) {
	words := strings.Fields(wire)
	last := words[len(words)-1]
	steps := s.steps
	if last == "EXEC" || last == "DISCARD" {
		s.steps = nil
	}
	switch hasToken := words[0] == "ONCE"; {
	case last == "MULTI":
		s.steps = []string{}
		return "", "+OK\r\n"
	case last == "DISCARD":
		return "", "+OK\r\n"
	case s.steps != nil:
		s.steps = append(s.steps, wire)
		return "", "+QUEUED\r\n"
	case hasToken && s.refusing:
		return "", "-TRYAGAIN\r\n"
	case hasToken && s.forbids && last != "FORFEIT":
		s.refusing = true
		return "", "-NOPERM User\r\n"
	case last == "EXEC":
		return strings.Join(slices.Concat(words[:once.PrefixWords], transaction(steps...)), " "), ""
	}
	return wire, ""
}

// cutBlock undoes "BLOCK until command…", which stands for a blocking read. Its node holds it until that time.
func cutBlock(wire string) (until time.Duration, command string, blocks bool) {
	rest, blocks := strings.CutPrefix(wire, "BLOCK ")
	when, command, _ := strings.Cut(rest, " ")
	until, _ = time.ParseDuration(when)
	return until, command, blocks
}
