package bubble

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// DefaultSyncTime is long enough for a power cut to find a write that is not yet on disk.
const DefaultSyncTime = time.Millisecond

const (
	firstFreePort = 20000

	// After keepAlive, an idle connection learns that its peer's machine has been restarted. It is Go's default.
	keepAlive = 15 * time.Second

	// A dial that gets no answer tries again so often, for up to dialPatience, as Linux does.
	dialRetry    = time.Second
	dialPatience = 127 * time.Second
)

type hostState int

const (
	running hostState = iota
	frozen            // The kernel works, and the process does not.
	killed            // The kernel has closed the process's sockets.
	off               // The machine is silent.
)

// A Host is a machine, and one life of the process on it. It is a node.Host.
type Host struct {
	network *Network
	region  string
	ip      netip.Addr

	state    hostState
	lastPort uint16
	syncTime time.Duration
}

// Address returns the host's address with a port. Listen takes zero for any free port.
func (h *Host) Address(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

// BootTime returns the age of the bubble.
func (h *Host) BootTime() time.Duration { return time.Since(h.network.began) }

// SyncTime returns how long the host's disk takes to sync: DefaultSyncTime, unless it was set.
func (h *Host) SyncTime() time.Duration {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	return cmp.Or(h.syncTime, DefaultSyncTime)
}

// SetSyncTime lasts until the next Restart. Zero means the default.
func (h *Host) SetSyncTime(d time.Duration) { h.network.change(func() { h.syncTime = d }) }

// Freeze looks like SIGSTOP from outside: the kernel still accepts connections and input, but the process
// gets none of it, and what it writes waits for Thaw. Its goroutines and timers do go on.
func (h *Host) Freeze() { h.move(running, frozen) }

// Thaw ends a Freeze.
func (h *Host) Thaw() { h.move(frozen, running) }

func (h *Host) move(from, to hostState) {
	h.network.change(func() {
		if h.state == from {
			h.state = to
		}
	})
}

// Kill closes the host's sockets, as the kernel does for a process that dies. The process can open no more.
func (h *Host) Kill() { h.network.change(func() { h.end(killed) }) }

// PowerOff is Kill without a word to any peer. The machine is silent until Restart.
func (h *Host) PowerOff() { h.network.change(func() { h.end(off) }) }

// Restart kills the process if it lives, and returns a host for the machine's next process.
func (h *Host) Restart() *Host {
	n := h.network
	next := &Host{network: n, region: h.region, ip: h.ip}
	n.change(func() {
		if h.state == off {
			time.AfterFunc(keepAlive, h.ResetConnections)
		}
		h.end(killed)
		next.lastPort = h.lastPort
		n.hosts[h.ip] = next
	})
	return next
}

// ResetConnections breaks the host's connections, for both ends, as a firewall that restarts would.
func (h *Host) ResetConnections() {
	h.network.change(func() {
		for _, c := range h.network.conns {
			if c.host == h {
				c.abort()
			}
		}
	})
}

func (h *Host) isDead() bool { return h.state >= killed }

func (h *Host) end(state hostState) {
	n, was := h.network, h.state
	h.state = max(was, state)
	for _, c := range n.conns {
		if c.host != h {
			continue
		}
		if was == frozen {
			c.unsent.Reset() // A frozen process would not have written it.
		}
		if state == off {
			c.vanish()
		}
		c.close()
	}
	for _, l := range n.listeners {
		if l.host == h {
			l.unbind()
		}
	}
	for _, m := range n.mailboxes {
		if m.host == h {
			m.close()
		}
	}
}

// bind returns the address that the host may listen at.
func (h *Host) bind(address string) (netip.AddrPort, error) {
	at, err := netip.ParseAddrPort(address)
	switch {
	case err != nil:
	case h.isDead() || h.network.isOver:
		err = net.ErrClosed
	case at.Addr() != h.ip:
		err = syscall.EADDRNOTAVAIL
	case at.Port() == 0:
		at = h.freePort()
	}
	return at, err
}

func (h *Host) freePort() netip.AddrPort {
	h.lastPort = max(h.lastPort+1, firstFreePort)
	return netip.AddrPortFrom(h.ip, h.lastPort)
}

// DialContext is Dial in the form that most libraries take.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return h.Dial(ctx, address)
}

// Dial takes a round trip, and returns a *Conn. It reaches only this network.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	c, err := h.dial(ctx, to)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: err}
	}
	return c, nil
}

func (h *Host) dial(ctx context.Context, to netip.AddrPort) (*Conn, error) {
	n := h.network
	defer context.AfterFunc(ctx, func() { wake(&n.changed) })()
	n.mu.Lock()
	defer n.mu.Unlock()
	isOpen := func() bool { return h.state == running && n.passes(h.ip, to.Addr()) && n.passes(to.Addr(), h.ip) }
	for began := time.Now(); time.Since(began) < dialPatience; {
		wasOpen, wait := isOpen(), dialRetry
		if wasOpen {
			wait = 2 * n.delay(h, n.hosts[to.Addr()])
		}
		for answer := (alarm{at: time.Now().Add(wait)}); !answer.isDue() && ctx.Err() == nil; {
			answer.wait(&n.changed)
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case h.isDead():
			return nil, syscall.ENETDOWN
		case !wasOpen || !isOpen():
		case n.listeners[to] == nil:
			return nil, os.NewSyscallError("connect", syscall.ECONNREFUSED)
		default:
			return n.listeners[to].connect(h), nil
		}
	}
	return nil, os.NewSyscallError("connect", syscall.ETIMEDOUT)
}
