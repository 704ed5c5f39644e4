package kv

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
)

type countedState struct {
	*kvtest.State
	isKnown bool
}

func (s countedState) CountInMemory() (int64, bool) { return 7, s.isKnown }

func TestDBSIZEWalksOnlyAStateThatIsNotInMemory(t *testing.T) {
	for _, c := range []struct {
		command  string
		inMemory bool
		want     string
	}{
		{"DBSIZE", true, ":7\r\n"},
		{"DBSIZE", false, ""},
		{"SCAN 0", true, ""},
	} {
		var args [][]byte
		for word := range strings.FieldsSeq(c.command) {
			args = append(args, []byte(word))
		}
		scan, err := ParseScan(args)
		if err != nil {
			t.Fatal(err)
		}
		bounds, err := ParseBounds(barrier{machine: NewMachine(countedState{kvtest.NewState(), c.inMemory})}.Run(true))
		if got := scan.Shortcut(bounds); err != nil || string(got) != c.want {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}
