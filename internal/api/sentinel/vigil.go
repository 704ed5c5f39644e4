package sentinel

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	redialInterval = 50 * time.Millisecond

	// A vigil that cannot connect, and has seen no death, tries this seldom.
	idleDialInterval = time.Second

	// A dying process closes its connections and its listener within this time of each other.
	dyingTime = time.Second
)

// A vigil tells a master's death from a freeze or a partition, so that its successor need not wait.
//
// It keeps an idle connection to the master's client port. The process is dead if that connection is closed
// from the other end, and the port then refuses the next. A refusal alone proves nothing, since a firewall
// may refuse this node and admit the clients. But a firewall closes no connection in order.
type vigil struct {
	died atomic.Bool
	stop context.CancelFunc
}

func (v *vigil) keep(ctx context.Context, dial dialer, address string) {
	var closedAt time.Time
	for {
		socket, err := dial(ctx, address)
		dying := time.Since(closedAt) < dyingTime
		v.died.Store(errors.Is(err, syscall.ECONNREFUSED) && (dying || v.died.Load()))
		if err == nil && awaitClose(ctx, socket) {
			closedAt = time.Now()
		}
		pause := idleDialInterval
		if err == nil || dying || v.died.Load() {
			pause = redialInterval
		}
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// awaitClose reports whether the other end has closed the connection in order.
func awaitClose(ctx context.Context, socket io.ReadCloser) bool {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	defer func() { _ = socket.Close() }()
	_, err := io.Copy(io.Discard, socket)
	return err == nil
}

type dialer func(ctx context.Context, address string) (net.Conn, error)

// vigils has one for each master that this node would succeed.
type vigils struct {
	dial      dialer
	byAddress map[string]*vigil
}

func (all *vigils) hasDied(address string) bool {
	v := all.byAddress[address]
	return v != nil && v.died.Load()
}

// keepOnly starts and stops vigils.
func (all *vigils) keepOnly(ctx context.Context, addresses []string) {
	if all.byAddress == nil {
		all.byAddress = map[string]*vigil{}
	}
	for address, v := range all.byAddress {
		if !slices.Contains(addresses, address) {
			v.stop()
			delete(all.byAddress, address)
		}
	}
	for _, address := range addresses {
		if all.byAddress[address] == nil {
			life, stop := context.WithCancel(ctx)
			v := &vigil{stop: stop}
			all.byAddress[address] = v
			go v.keep(life, all.dial, address)
		}
	}
}
