package datagram

import (
	"testing"
	"time"
)

const narrowRate = 10e6 / 8

func TestANewSessionRemembersAFullLink(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.rate, w.a.queue = narrowRate, 100*ms
	w.a.send(log, 2*mb)
	w.run(8 * time.Second)
	w.a.connect()
	w.a.send(log, 2*mb)
	w.measure(time.Second)
	w.between("bytes sent for each that fits", float64(w.a.bytesSent)/narrowRate, 0.5, 1.1)
}
