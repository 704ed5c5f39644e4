package collector

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestRoomFollowsWhatLivesAndNotTheGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var meter Meter
	bytes := make([]byte, 256<<20)
	runtime.GC()
	_, before := meter.Read()

	var pointers [8 << 10]*[1 << 10]*byte
	for i := range pointers {
		pointers[i] = new([1 << 10]*byte)
	}
	if _, room := meter.Read(); room != before {
		t.Errorf("the room went from %d to %d with no collection", before, room)
	}
	runtime.GC()
	if _, room := meter.Read(); room < before+64<<20 {
		t.Errorf("the room went only from %d to %d, with 64 MiB more to scan", before, room)
	}
	runtime.KeepAlive(bytes)
	runtime.KeepAlive(&pointers)
}
