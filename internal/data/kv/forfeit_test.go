package kv

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/version"
)

func TestAForfeitedWriteNeverRuns(t *testing.T) {
	n := newRevisedNode(t)
	n.script(`
		ONCE early INCR n => :1
		ONCE early FORFEIT => :1
		ONCE late FORFEIT => -ERR forfeited...
		ONCE s TICK 0 SEQ 1 FLOOR 1 FORFEIT => -ERR forfeited...
		EXEC 1 FORFEIT => -ERR...`)
	n.restart()
	n.script(`
		ONCE late INCR n => -ERR forfeited...
		ONCE s TICK 0 SEQ 1 FLOOR 1 INCR n => -ERR forfeited...
		GET n => $1 1
		XLEN perch:log => :1`)
}

func TestForfeitStaysOutOfTheLogsOfEarlierLevels(t *testing.T) {
	if Forfeit.checkLevel(version.Mended) == nil {
		t.Error("a node of the last release would not use up the token")
	}
}
