package kv

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// From version.StatedSkew on, a write whose date may be off says by how many milliseconds. Most say nothing.
// Only a restore to a time looks at it: see Cut. It comes just before formScripting, and twice if the write was dated again.
//
//	formSkewed | ahead:16 | behind:16 | a command
const (
	formSkewed byte = 0x52
	skewedSize      = 1 + 2 + 2
)

type statedSkew struct{ ahead, behind uint16 }

func (s statedSkew) duration() calendar.Skew {
	return calendar.Skew{Ahead: time.Duration(s.ahead) * time.Millisecond, Behind: time.Duration(s.behind) * time.Millisecond}
}

func (m *Machine) statesSkew() bool { return m.Level() >= version.StatedSkew }

// WithSkew adds to a write after ForScripts. Any goroutine may call it.
func (m *Machine) WithSkew(command []byte, date wire.Time, dating *calendar.Dating, now wire.Time) []byte {
	if date.Wall == 0 || len(command) == 0 || !m.statesSkew() {
		return command
	}
	skew := dating.SkewOfDate(date, now)
	if skew == (calendar.Skew{}) {
		return command
	}
	stated := append(make([]byte, 0, skewedSize), formSkewed)
	for _, side := range []time.Duration{skew.Ahead, skew.Behind} {
		stated = binary.BigEndian.AppendUint16(stated, uint16(min(side.Milliseconds(), math.MaxUint16)))
	}
	return prepend(command, stated...)
}

// cutSkew undoes WithSkew. What is left is empty if the command is unreadable.
func (s *scripting) cutSkew(command []byte) (rest []byte) {
	for command[0] == formSkewed {
		if len(command) <= skewedSize {
			return nil
		}
		s.skew.ahead = max(s.skew.ahead, binary.BigEndian.Uint16(command[1:]))
		s.skew.behind = max(s.skew.behind, binary.BigEndian.Uint16(command[3:]))
		command = command[skewedSize:]
	}
	return command
}
