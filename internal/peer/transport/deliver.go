package transport

import (
	"io"

	"github.com/perchdb/perch/internal/poll"
	"github.com/perchdb/perch/internal/wire"
)

// An inHalf is what starts afresh with each secret of the peer's.
type inHalf struct {
	lanes [transferLane + 1]consumer
	fail  func(error)
}

// A consumer takes a lane's bytes. Each method returns poll.ErrEmpty once it has taken them all.
type consumer interface {
	// offer does only what is quick, and returns nil if it has left some of the work.
	offer() error

	// consume takes one frame, and may wait.
	consume() error
}

func newInHalf(p *path, fail func(error)) *inHalf {
	in := &inHalf{fail: fail}
	for lane := range messageLanes {
		in.lanes[lane] = p.peer.newInflow(lane, &laneReader{path: p, half: in, lane: lane})
	}
	in.lanes[transferLane] = &transferInflow{peer: p.peer, frames: frames{r: &laneReader{path: p, half: in, lane: transferLane}}}
	return in
}

// deliver passes on what a lane has ready. The caller holds p.mu, which is let go meanwhile.
//
// It runs on the goroutine that receives from all peers, and must not hold that up. So large
// messages, and any wait for room, are left to a goroutine of the lane's own. While that waits it
// takes no bytes, and the lane's window holds the sender back.
func (p *path) deliver(lane wire.Lane) {
	if p.attempt(lane, consumer.offer) {
		return
	}
	p.draining[lane] = true
	p.peer.t.running.Go(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for p.in != nil && !p.attempt(lane, consumer.consume) {
		}
		p.draining[lane] = false
	})
}

// attempt calls a method of a lane's consumer, and reports whether no work is left.
func (p *path) attempt(lane wire.Lane, method func(consumer) error) (done bool) {
	in := p.in
	p.mu.Unlock()
	err := method(in.lanes[lane])
	p.mu.Lock()
	if err != nil && err != poll.ErrEmpty && p.in == in {
		p.in = nil
		p.state.StopReceiving()
		in.fail(err)
	}
	return err != nil && !p.state.Ready(int(lane))
}

// A laneReader reads one lane of a path, for as long as a half lasts. It never waits.
type laneReader struct {
	path *path
	half *inHalf
	lane wire.Lane

	taken  []byte
	unread []byte // the end of taken
}

func (r *laneReader) Read(b []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.take(); err != nil {
			return 0, err
		}
	}
	n := copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *laneReader) take() error {
	p := r.path
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.in != r.half {
		return io.EOF
	}
	if !p.state.Ready(int(r.lane)) {
		return poll.ErrEmpty
	}
	r.taken = p.state.Take(int(r.lane), reuse(r.taken))
	r.unread = r.taken
	return nil
}
