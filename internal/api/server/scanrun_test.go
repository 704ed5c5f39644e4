package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestARunOfScansSharesItsBarrier(t *testing.T) {
	t.Parallel()
	const trip = 100 * time.Millisecond
	for script, barriers := range map[string]int{
		"XLEN perch:log; XLEN perch:log; DBSIZE; SCAN 0" + strings.Repeat("; KEYS *", 40): 1,
		"DBSIZE; SCAN 0; XLEN perch:log; KEYS *":                                          2,
		"KEYS *; GET a; KEYS *":                                                           2,
		"KEYS *; INCR a; KEYS *":                                                          3,
	} {
		bubble.Test(t, func(t *testing.T) {
			n := startNode(t, Options{})
			defer n.delayCalls(trip)()
			began := time.Now()
			if n.dial().send(script).last(script); int(time.Since(began)/trip) != barriers {
				t.Errorf("%.60s took %v", script, time.Since(began))
			}
		})
	}
}

// A write is acknowledged between the barrier and the next read's arrival, or is shown by the scan before that read.
func TestNoReadOfARunShowsLessThanItMust(t *testing.T) {
	t.Parallel()
	for name, packets := range map[string][2]string{
		"a late arrival": {"XLEN perch:log", "XLEN perch:log"},
		"behind a scan":  {"KEYS *; XLEN perch:log", ""},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{})
				n.manual.Store(true)
				c := n.dial().send(packets[0])
				barrier := n.nextCall()
				n.manual.Store(false)
				var passed []byte
				n.carryOut(call{command: barrier.command, done: func(reply []byte, _ error) { passed = reply }})
				n.dial().send("SET a 1").expect("+OK")
				if packets[1] != "" {
					c.send(packets[1]).sync()
				}
				barrier.done(passed, nil)
				c.reply()
				c.expect(":1")
			})
		})
	}
}
