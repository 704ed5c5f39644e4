package logid

import (
	"fmt"
	"strings"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Trail names the writes of a node's log, which a position only counts. The zero Trail, of an earlier release, differs from none.
type Trail struct {
	// Through is chosen, and not beyond the last write if the node knows that. So a recovery that loses no write keeps it.
	Through wire.Slot
	Runs    lineage.Lineage // without their authors
}

// String is the field perch_trail of INFO.
func (t Trail) String() string {
	text := fmt.Append(nil, t.Through)
	for _, run := range t.Runs {
		text = fmt.Appendf(text, ",%d:%x", run.First, run.Digest)
	}
	return string(text)
}

// ParseTrail returns the zero Trail for any text that String has not made.
func ParseTrail(text string) (t Trail) {
	parts := strings.Split(text, ",")
	if _, err := fmt.Sscan(parts[0], &t.Through); err != nil {
		return Trail{}
	}
	for _, part := range parts[1:] {
		var run wire.Run
		if _, err := fmt.Sscanf(part, "%d:%x", &run.First, &run.Digest); err != nil {
			return Trail{}
		}
		t.Runs = append(t.Runs, run)
	}
	return t
}

func (t Trail) differs(other Trail) bool {
	through := min(t.Through, other.Through)
	return through > 0 && t.Runs.Differs(other.Runs, through)
}
