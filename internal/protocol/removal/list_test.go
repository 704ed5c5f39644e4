package removal

import (
	"fmt"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestNoNameIsForgottenAndTheListIsBounded(t *testing.T) {
	name := func(i int) wire.NodeID { return wire.NodeID(fmt.Sprintf("%063d", i)) }
	voter := wire.Member{Node: "a", Voter: true}
	alone := roster.New(0, []wire.Member{voter}, roster.Default())
	var l List
	for i := 0; l.CheckNew(name(i)) == nil; i++ {
		if i > maxBytes {
			t.Fatal("the list grows without bound")
		}
		with := alone.WithMembers([]wire.Member{voter, {Node: name(i)}})
		l = l.After(&wire.Write{Members: &wire.MemberChange{}}, with, alone)
	}
	if len(l.Names) < maxBytes/63 || !l.Has(name(0)) || l.Has("a") {
		t.Errorf("the list has %d names, from %s on", len(l.Names), l.Names[0])
	}
	if err := l.CheckNew("new"); err == nil || !strings.Contains(err.Error(), "restore a backup") {
		t.Errorf("a full list says %v", err)
	}
}
