package devcluster

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

// A valve stands between an edge and its nodes. While it is shut it holds their bytes, and afterwards
// it delivers them, as TCP does when a network heals. Its methods may be called on nil, which is no valve.
type valve struct {
	requests, replies atomic.Bool // whether it is shut for those

	life  context.Context
	end   context.CancelFunc
	tasks sync.WaitGroup
}

func newValve() *valve {
	v := new(valve)
	v.life, v.end = context.WithCancel(context.Background())
	return v
}

// lead returns an address that leads through the valve to another.
func (v *valve) lead(to string) (string, error) {
	if v == nil {
		return to, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(v.life, func() { _ = listener.Close() })
	v.tasks.Go(func() {
		for {
			edge, err := listener.Accept()
			if err != nil {
				return
			}
			v.tasks.Go(func() { v.join(edge, to) })
		}
	})
	return listener.Addr().String(), nil
}

func (v *valve) join(edge net.Conn, to string) {
	ctx, hangUp := context.WithCancel(v.life)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = edge.Close() })
	node, err := net.DialTimeout("tcp", to, answerTimeout)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = node.Close() })
	v.tasks.Go(func() {
		defer hangUp()
		pass(ctx, node, edge, &v.replies)
	})
	pass(ctx, edge, node, &v.requests)
}

func pass(ctx context.Context, from, to net.Conn, isShut *atomic.Bool) {
	buffer := make([]byte, 16<<10)
	for {
		n, readErr := from.Read(buffer)
		for isShut.Load() && clock.Sleep(ctx, time.Millisecond) {
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func (v *valve) open() {
	if v != nil {
		v.requests.Store(false)
		v.replies.Store(false)
	}
}

func (v *valve) close() {
	if v != nil {
		v.end()
		v.tasks.Wait()
	}
}
