package devcluster

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

func TestClocksCanBeAssigned(t *testing.T) {
	cluster := &config.Cluster{MaxClockOffset: 50 * time.Millisecond, Nodes: []config.Node{
		{Name: "a-1", Region: "a"}, {Name: "a-2", Region: "a"}, {Name: "b-1", Region: "b"},
	}}
	for settings, want := range map[string]string{
		"all=behind a=ahead": "25ms 25ms -25ms",
		"a-2=-50ms":          "0s -50ms 0s",
		"a=ahead b=-26ms":    "", // breaks the bound
		"c=ahead":            "",
		"a":                  "",
	} {
		args, err := assignClocks(strings.Fields(settings), cluster)
		var offsets []string
		for _, a := range args {
			offsets = append(offsets, a[1])
		}
		if got := strings.Join(offsets, " "); got != want || (err != nil) != (want == "") {
			t.Errorf("%s: got %q, %v; want %q", settings, got, err, want)
		}
	}
}
