package wan

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// udpHeaders is what IPv4 and UDP add to a datagram.
	udpHeaders = 28

	// maxRelayed bounds the datagrams on their way over one link. It allows 200 Mbit/s over 200 ms.
	maxRelayed = 4096

	relayBuffer = 4 << 20
)

// A relay is the proxy for the datagrams that one node sends to another. They leave by the socket
// of the opposite route, so they seem to come from the address that their receiver has for their
// sender, and an answer finds its way back.
type relay struct {
	in, out *net.UDPConn
	target  netip.AddrPort
	link    *link
}

type relayed struct {
	data []byte
	fate
}

func (r relay) serve(ctx context.Context) {
	_ = r.in.SetReadBuffer(relayBuffer) // the system's own limit will do
	inOrder := make(chan relayed, maxRelayed)
	var delivering sync.WaitGroup
	defer delivering.Wait()
	defer close(inOrder)
	delivering.Go(func() { r.deliverInOrder(ctx, inOrder) })
	buffer := make([]byte, 1<<16)
	for {
		n, err := r.in.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		// A proxy can neither fragment nor tell the sender, so any MTU is a black hole.
		if r.link.Load().exceeds(n + udpHeaders) {
			r.link.sent.addLost(n + udpHeaders)
			continue
		}
		d := relayed{bytes.Clone(buffer[:n]), r.link.admit(time.Now(), n+udpHeaders, true)}
		if d.overtaken {
			time.AfterFunc(time.Until(d.due), func() { r.deliver(d) })
		} else if d.copies > 0 {
			select {
			case inOrder <- d:
			default:
				r.link.sent.overflowed.Add(1)
			}
		}
	}
}

func (r relay) deliverInOrder(ctx context.Context, datagrams <-chan relayed) {
	alarm, err := newAlarm(ctx)
	if err != nil {
		return
	}
	for d := range datagrams {
		if !alarm.sleepUntil(d.due) {
			return
		}
		r.deliver(d)
	}
}

func (r relay) deliver(d relayed) {
	if r.link.Load().blocks(true) {
		return
	}
	for range d.copies {
		_, _ = r.out.WriteToUDPAddrPort(d.data, r.target) // a failure is one more lost packet
	}
}
