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
