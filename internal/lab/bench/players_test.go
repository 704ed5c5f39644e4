package bench

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAGameServerReadsForItsOwnPlayersWhoComeAndGo(t *testing.T) {
	w := newWorkload(&Options{Workload: Players, Keys: 20_000_000}, []string{"a"})
	rng := rand.New(rand.NewPCG(1, 2))
	bansRead := func(server uint64, at time.Duration) map[key]bool {
		all, ofBans := map[key]bool{}, map[key]bool{}
		for range 200_000 {
			for _, k := range w.nextPlayerRead(nil, server, instant(at), rng) {
				all[k] = true
				if k.family() == bans {
					ofBans[k] = true
				}
			}
		}
		if len(all) < 19_900 || len(all) > 10*seats {
			t.Errorf("a server read %d keys", len(all))
		}
		return ofBans
	}
	first := bansRead(1, 0)
	for _, test := range []struct {
		server uint64
		at     time.Duration
		shared int
	}{{1, time.Minute, 1800}, {1, stay, 0}, {2, 0, 0}} {
		shared := 0
		for k := range bansRead(test.server, test.at) {
			if first[k] {
				shared++
			}
		}
		if shared < test.shared-50 || shared > test.shared+50 {
			t.Errorf("%+v: %d players are the same", test, shared)
		}
	}
}
