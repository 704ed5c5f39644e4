package wan

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/udp"
)

const (
	// udpHeaders is what IPv4 and UDP add to a datagram.
	udpHeaders = 28

	// These bound what is on its way over one link, in bytes and in batches.
	maxRelayed        = window
	maxRelayedBatches = 8192

	maxDatagram = 1<<16 - 1
)

// A relay is the proxy for the datagrams that one node sends to another. They leave by the socket
// of the opposite route, so they seem to come from the address that their receiver has for their
// sender, and an answer finds its way back.
//
// It reads and writes in batches, as the nodes do. One system call for each datagram would cost
// the full log more than the nodes spend on it.
type relay struct {
	in, out *udp.Socket
	target  netip.AddrPort
	link    *link

	held    atomic.Int64 // bytes
	sending sync.Mutex
}

// relayed is datagrams that keep their order, and when each is due.
type relayed struct {
	udp.Run
	due []time.Time
}

func (b *relayed) add(data []byte, f fate) {
	for range f.copies {
		b.Data = append(b.Data, data...)
		b.Sizes = append(b.Sizes, len(data))
		b.due = append(b.due, f.due)
	}
}

func (b *relayed) takeDue(now time.Time) udp.Run {
	count, bytes := 0, 0
	for ; count < len(b.due) && !b.due[count].After(now); count++ {
		bytes += b.Sizes[count]
	}
	taken := udp.Run{Data: b.Data[:bytes], Sizes: b.Sizes[:count]}
	*b = relayed{udp.Run{Data: b.Data[bytes:], Sizes: b.Sizes[count:]}, b.due[count:]}
	return taken
}

func (r *relay) serve(ctx context.Context) {
	inOrder := make(chan *relayed, maxRelayedBatches)
	var delivering sync.WaitGroup
	defer delivering.Wait()
	defer close(inOrder)
	delivering.Go(func() { r.deliverInOrder(ctx, inOrder) })
	for {
		datagrams, err := r.in.Receive()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		switch batch := r.admit(datagrams); {
		case len(batch.due) == 0:
		case r.held.Load() >= maxRelayed, len(inOrder) == cap(inOrder):
			for range batch.due {
				r.link.sent.overflowed.Add(1)
			}
		default:
			r.held.Add(int64(len(batch.Data)))
			inOrder <- batch
		}
	}
}

// admit returns the datagrams that arrive in order, and sees to the others.
func (r *relay) admit(datagrams []udp.Datagram) *relayed {
	bytes := 0
	for _, d := range datagrams {
		bytes += len(d.Data)
	}
	count := len(datagrams)
	batch := &relayed{udp.Run{Data: make([]byte, 0, bytes), Sizes: make([]int, 0, count)}, make([]time.Time, 0, count)}
	now := time.Now()
	for _, d := range datagrams {
		size := len(d.Data) + udpHeaders
		// A proxy can neither fragment nor tell the sender, so any MTU is a black hole.
		if r.link.Load().exceeds(size) {
			r.link.sent.addLost(size)
			continue
		}
		f := r.link.admit(now, size, true)
		if !f.overtaken {
			batch.add(d.Data, f)
			continue
		}
		var late relayed
		late.add(d.Data, f)
		time.AfterFunc(time.Until(f.due), func() { r.deliver(late.Run) })
	}
	return batch
}

func (r *relay) deliverInOrder(ctx context.Context, batches <-chan *relayed) {
	alarm, err := newAlarm(ctx)
	if err != nil {
		return
	}
	for batch := range batches {
		r.held.Add(-int64(len(batch.Data)))
		for len(batch.due) > 0 {
			if !alarm.sleepUntil(batch.due[0]) {
				return
			}
			r.deliver(batch.takeDue(time.Now()))
		}
	}
}

func (r *relay) deliver(run udp.Run) {
	if r.link.Load().blocks(true) {
		return
	}
	run.To = r.target
	r.sending.Lock()
	defer r.sending.Unlock()
	r.out.Send([]udp.Run{run})
}
