package migrate

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A log is written as one word for each slot. Its digit is the era that first proposed the value, and its
// letter names a write, or is a dash for a no-op. The log was accepted in the era of its last word.
func promiseOf(log string) *wire.Promise {
	p := &wire.Promise{Ballot: wire.Ballot{Era: 100}}
	words := strings.Fields(log)
	for i, word := range words {
		e := wire.Entry{Slot: wire.Slot(i + 1), Author: wire.Author(word[0])}
		e.Ballot.Era = wire.Era(words[len(words)-1][0])
		if word[1] != '-' {
			e.Write = wire.Write{Origin: 1, Seq: uint64(word[1])}
		}
		p.Entries = append(p.Entries, e)
	}
	return p
}

func TestRescued(t *testing.T) {
	chosenLog := lineage.Lineage{}.Extend(1, '0')
	for _, c := range []struct {
		name string
		logs []string // slot 1 is chosen
		want string
	}{
		{"no difference", []string{"0a 0b 0c", "0a 0b"}, ""},
		{"only no-ops came between", []string{"0a 0b 0c 0d", "0a 0b 1-"}, "cd"},
		{"another write came between", []string{"0a 0b 0c 0d", "0a 0b 1- 1x"}, ""},
		{"a rescue that failed", []string{"0a 0b 0c", "0a 1- 2b 2c"}, ""},
		{"a rescue that saw only a part", []string{"0a 0b 0c", "0a 1- 2b"}, "c"},
		{"two failed recoveries", []string{"0a 0b 0c", "0a 1-", "0a 2- 2-"}, "bc"},
		{"the higher ballot of two losers", []string{"0a 0x 0y 0z", "0a 1b", "0a 2-"}, "b"},
		{"a log that parted among the chosen slots", []string{"1x 1b 1c", "0a 2-"}, ""},
	} {
		var promises []*wire.Promise
		for _, log := range c.logs {
			promises = append(promises, promiseOf(log))
		}
		var got []byte
		for _, w := range Rescued(promises, chosenLog, 1, paxos.Merge(promises, chosenLog, 1)) {
			got = append(got, byte(w.Seq))
		}
		if string(got) != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
