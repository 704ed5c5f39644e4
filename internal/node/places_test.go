package node

import "testing"

func TestThePortsLeaveTheStoreItsFiles(t *testing.T) {
	for _, files := range []int{1024, 4096, 65536, 1 << 20} {
		for _, heap := range []int64{50 << 20, 4 << 30} {
			p := sharePlaces(heap, files, true)
			ports := p.clients + p.clientStrangers + p.operators + p.adminStrangers + p.peerStrangers
			if store := files/4 + files/16; ports+store > files-files/16 {
				t.Errorf("of %d files, the ports take %+v", files, p)
			}
		}
	}
	if p := sharePlaces(4<<30, 65536, true); p.clients != maxClients {
		t.Errorf("a large node has %+v", p)
	}
}

// Pebble keeps up to 64 tables of each database open, however few it is allowed. Its other
// files, the listeners and the links to peers do not shrink with the limit either.
func TestALowLimitLeavesTheStoreItsFiles(t *testing.T) {
	const leastTables, others = 64, 128
	for _, files := range []int{512, 768, 1024} {
		p := sharePlaces(4<<30, files, true)
		ports := p.clients + p.clientStrangers + p.operators + p.adminStrangers + p.peerStrangers
		store := max(files/4, leastTables) + max(files/16, leastTables)
		if ports+store+others > files {
			t.Errorf("of %d files, the ports take %+v", files, p)
		}
	}
}
