package server

import (
	"testing"
	"time"
)

func TestEdgesAreSummedUpBoundedAndForgotten(t *testing.T) {
	var reports edgeReports
	now := time.Unix(1e9, 0)
	reports.note(-1, Edge{Name: "busiest", Misses: 9}, now)
	for conn := range int64(2 * maxEdges) {
		reports.note(conn, Edge{Hits: 2}, now)
	}
	const others = maxEdges - maxEdgesListed
	got := reports.read(now.Add(time.Second))
	if got.Busiest[0].Name != "busiest" || got.Others != others || got.Sum.Hits != 2*others {
		t.Errorf("got %+v", got)
	}
	if got := reports.read(now.Add(2 * edgeMemory)); len(got.Busiest)+got.Others > 0 {
		t.Errorf("after a silence, got %+v", got)
	}
}
