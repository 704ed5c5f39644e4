package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/wire"
)

type namedNode struct{ Node }

func (namedNode) View() View { return View{Cluster: "test"} }

func TestARestoredClusterKeepsTheRemovedNames(t *testing.T) {
	var h backup.Header
	for i := range 1000 {
		h.Removed = append(h.Removed, wire.NodeID(fmt.Sprint("reader-", i)))
	}
	h.Removed = append(h.Removed, "founder", "stolen")
	var file bytes.Buffer
	if _, err := backup.NewWriter(&file, h); err != nil {
		t.Fatal(err)
	}
	r, err := backup.NewReader(&file)
	if err != nil {
		t.Fatal(err)
	}
	start := charter{Backup: backupName(r.Header), Members: []Member{{Name: "founder", Region: "r", Voter: true}}}
	body, err := json.Marshal(order{charter: start, Cluster: "test", ID: start.id(1)})
	if err != nil {
		t.Fatal(err)
	}
	first, err := ParseStaging(namedNode{}, body, r.Header)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(first.Removed, "stolen") || slices.Contains(first.Removed, "founder") {
		t.Errorf("the new cluster shuts out %v", first.Removed)
	}
}
