package admin

import (
	"slices"
	"testing"
	"time"
)

func TestTheStatusWarnsOfFiles(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	node := func(name, users string, days int) NodeStatus {
		digests := map[string]string{"users": users, "settings": "same"}
		return NodeStatus{Name: name, Files: Files{Digests: digests}, CertificateExpires: now.AddDate(0, 0, days)}
	}
	got := fileWarnings([]NodeStatus{node("a", "new", 31), node("b", "old", 29), node("c", "new", 700), {Name: "d", Error: "down"}}, now)
	want := []string{
		"b: its certificate is valid only until 2030-01-30 00:00 UTC: renew it, and send the node SIGHUP",
		"the files differ in their users, between [a c] and [b]",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
