package sim

import "testing"

// Every link between regions is slower one way than the other, and all in the same sense of
// a circle. No round trip shows that, yet it makes the log seem late at a healthy node.
func TestNobodyIsBarredForLopsidedLinks(t *testing.T) {
	for name, options := range map[string]Options{
		"voters":  {Voters: 3, RoundTrip: 60 * ms},
		"readers": {Voters: 3, Readers: 3, RoundTrip: 60 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, options, func(w *World) {
				leader, _ := w.cast()
				for _, l := range w.Links() {
					if l.to.region == (l.from.region+1)%3 {
						Links{l}.Slow(80 * ms)
					}
				}
				for range 1000 {
					leader.Send("SET k v")
					w.Run(10 * ms)
				}
				for _, voter := range w.Voters() {
					for _, p := range voter.Status().Peers {
						if p.Probation {
							w.Failf("no progress: %s refuses %s a lease, for a lag of %v", voter, p.Node, p.Lag)
						}
					}
				}
			})
		})
	}
}
