package admin

import (
	"fmt"
	"strings"
	"testing"
)

func TestStatusWarnsOfAnyNodesTroubleWithTheBackups(t *testing.T) {
	good := ScheduledBackups{Node: "a", Location: 1}
	rows := func(other ScheduledBackups) string {
		s := Survey{Nodes: []NodeStatus{{Name: "a", ScheduledBackups: &good}, {Name: "b", ScheduledBackups: &other}}}
		return fmt.Sprint(s.backupRows())
	}
	if got := rows(good); strings.Contains(got, "Warning") {
		t.Errorf("all is well, but it says %s", got)
	}
	for want, other := range map[string]ScheduledBackups{
		"b finds the backups in another location": {Node: "b", Location: 2},
		"x is damaged":             {Flaw: "x is damaged"},
		"b is running out of room": {MayLoseLog: true},
	} {
		if got := rows(other); !strings.Contains(got, want) {
			t.Errorf("want %q in %s", want, got)
		}
	}
}
