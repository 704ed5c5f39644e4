package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A leader has a round of chores every 250 ms, and goes on with it for as long as the machine has more.
func TestFreeingKeepsUpWithCollectionsThatAreReplaced(t *testing.T) {
	for name, commands := range map[string][]string{
		"by other collections": {"COPY template copy:%d REPLACE"},
		"by plain strings":     {"COPY template copy:%d", "SET copy:%d string", "DEL copy:%d"}, // Only the patrol finds these.
	} {
		t.Run(name, func(t *testing.T) {
			const perRound = 3000
			n := newNodeAt(t, version.Repaired)
			n.send("RPUSH template" + strings.Repeat(" "+strings.Repeat("e", 100), 45))
			for round := range 2 {
				for i := range perRound {
					for _, command := range commands {
						n.send(fmt.Sprintf(command, i%100))
					}
				}
				at := time.Second + time.Duration(round)*250*time.Millisecond
				now := wire.Time{Mono: at, Wall: at}
				for chores := n.Chores(now); len(chores) > 0; chores = n.MoreChores(now) {
					n.applyAll(chores)
				}
			}
			if left := n.records(recordGeneration); left > perRound/3 {
				t.Errorf("%d generations are left of 101 keys", left)
			}
		})
	}
}

// Between regions, many steps are taken before the first has run.
func TestFreeingRepeatsNoChoreThatIsOnItsWay(t *testing.T) {
	const replaced = 3*maxSuspectsPerRound - 1
	n := newNodeAt(t, version.Repaired)
	n.send("RPUSH template" + strings.Repeat(" "+strings.Repeat("e", 100), 45))
	for range replaced + 1 {
		n.send("COPY template copy REPLACE")
	}
	now, suspects := wire.Time{Mono: time.Second, Wall: time.Second}, 0
	for chores := n.Chores(now); len(chores) > 0 && suspects <= 2*replaced; chores = n.MoreChores(now) {
		for _, chore := range chores {
			if chore[0] == formFree {
				suspects += len(chore) / suspectSize
			}
		}
	}
	if suspects != replaced {
		t.Errorf("chores name %d suspects, and there are %d", suspects, replaced)
	}
}
