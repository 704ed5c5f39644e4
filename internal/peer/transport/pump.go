package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/sys/queue"
	"github.com/perchdb/perch/internal/sys/udp"
)

// A pump runs every peer's path on the node's one UDP socket, with one goroutine that sends and
// one that receives. Waking a thread costs more than sealing and sending a packet. So all that
// a round of the protocol has for all peers leaves in one system call.
type pump struct {
	socket udp.Conn
	began  time.Time
	bell   queue.Bell // some path has news for the sending goroutine

	// sleepsUntil is when that goroutine wakes by itself. It is Never while it works.
	sleepsUntil atomic.Int64

	room []byte // in which that goroutine encodes

	mu        sync.RWMutex
	sending   []*path // replaced, never changed
	receiving map[datagram.Session]*path
}

func newPump(socket udp.Conn) *pump {
	return &pump{socket: socket, began: time.Now(), bell: queue.NewBell(), receiving: map[datagram.Session]*path{}}
}

func (p *pump) now() time.Duration { return time.Since(p.began) }

// wakeBy is told that a path has become due sooner.
func (p *pump) wakeBy(due time.Duration) {
	if due < time.Duration(p.sleepsUntil.Load()) {
		p.bell.Ring()
	}
}

func (p *pump) addSender(path *path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sending = append(slices.Clone(p.sending), path)
}

func (p *pump) removeSender(gone *path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sending = slices.DeleteFunc(slices.Clone(p.sending), func(path *path) bool { return path == gone })
}

func (p *pump) senders() []*path {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.sending
}

// addReceiver reports whether the session was free.
func (p *pump) addReceiver(session datagram.Session, path *path) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.receiving[session] != nil {
		return false
	}
	p.receiving[session] = path
	return true
}

func (p *pump) removeReceiver(session datagram.Session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.receiving, session)
}

func (p *pump) receiver(session datagram.Session) *path {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.receiving[session]
}

// send serves each path that has news or is due, until ctx ends.
func (p *pump) send(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var runs []udp.Run
	for {
		p.sleepsUntil.Store(int64(datagram.Never))
		runs = runs[:0]
		next := datagram.Never
		for _, path := range p.senders() {
			if path.hasNews.Swap(false) || path.dueAt() <= p.now() {
				runs = append(runs, path.flush())
			}
			next = min(next, path.dueAt())
		}
		p.socket.Send(runs)
		p.sleepsUntil.Store(int64(next))
		timer.Reset(next - p.now())
		select {
		case <-p.bell:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

// receive runs until the socket is closed.
//
// A datagram from a stranger costs one look in a map, or one failed decryption if it has a
// session's number. Nothing is ever sent to the address that a datagram came from.
func (p *pump) receive(complain func(string, error)) {
	var touched []*path
	for {
		datagrams, err := p.socket.Receive()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			complain("cannot receive datagrams", err)
			time.Sleep(firstRedial)
		}
		now := p.now()
		for _, d := range datagrams {
			path := p.receiver(datagram.SessionOf(d.Data))
			if path != nil && path.receive(d.Data, now-min(d.Age, now)) && !slices.Contains(touched, path) {
				touched = append(touched, path)
			}
		}
		for _, path := range touched {
			path.afterReceiving()
		}
		clear(touched)
		touched = touched[:0]
	}
}
