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

func TestAPathReclaimsTheRoomOfARivalThatHasGone(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.chatter()
	w.a.rate, w.a.queue = narrowRate, 100*ms
	w.a.send(log, 2*mb)
	w.run(5 * time.Second)
	w.a.stream(log, 500e3, 2*ms)
	rivalEnds := w.now + 500*ms
	w.every(1200*time.Microsecond, func() bool {
		w.a.enqueue(tcpPacket)
		return w.now < rivalEnds
	})
	w.run(800 * ms)
	w.a.flood(log)
	w.measure(time.Second)
	w.between("bytes sent for each that fits", float64(w.a.bytesSent)/narrowRate, 0.75, 1.1)
}
