package tcp

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// askEvery is how often a name is looked up at most.
	askEvery = 500 * time.Millisecond

	// A name whose addresses are known waits this long for newer ones.
	knownPatience = 100 * time.Millisecond

	// Any other waits this long. A resolver takes 5 s to pass over a server that is down.
	firstPatience = 12 * time.Second

	lookupTimeout = 30 * time.Second
)

// Names remembers the addresses of host names. Its zero value is ready for use.
//
// The cut that breaks a connection often takes DNS with it, and addresses seldom change. So
// Names asks DNS whenever it is asked itself, but goes by the last answer if no new one comes
// at once. A failure never replaces an answer. A new answer replaces the old one wholly, since an old
// address may be another machine's by now.
//
// A look-up outlives its caller, so that even a very slow answer serves the next one.
type Names struct {
	mu    sync.Mutex
	hosts map[string]*host
}

// SystemNames serves every Dialer.
var SystemNames = new(Names)

type host struct {
	ips []string // the one that last took a connection is first; replaced, and never changed in place
	err error    // of the last look-up

	askedAt    time.Time
	answeredAt time.Time     // when the look-up that gave ips began
	waitsSince time.Time     // zero unless a look-up has begun since the last result
	result     chan struct{} // closed at the next result

	// A query that is lost costs a resolver 5 s, and a slow one must be left to finish. So
	// there are two look-ups at most: a patient one, and a retry that the next retry replaces.
	isPatient   bool
	cancelRetry context.CancelFunc
}

// Resolve turns a host and port into the IP addresses to try, in order, each with that port.
func (n *Names) Resolve(ctx context.Context, address string) ([]string, error) {
	name, port, isName := split(address)
	if !isName {
		return []string{address}, nil
	}
	ips, err := n.await(ctx, name)
	if err != nil {
		return nil, err
	}
	addresses := make([]string, len(ips))
	for i, ip := range ips {
		addresses[i] = net.JoinHostPort(ip, port)
	}
	return addresses, nil
}

// Prepare returns once one of a cluster's addresses has been looked up, or half of them all are resolved.
// A caller with a short time limit does this first. Then it bears with DNS that is slow for every
// name, and does not wait long for a few names that are slower than the rest.
func (n *Names) Prepare(ctx context.Context, address string, all []string) {
	if _, _, isName := split(address); !isName {
		return
	}
	ctx, enough := context.WithCancel(ctx)
	var lookups sync.WaitGroup
	defer lookups.Wait()
	defer enough()
	var resolved atomic.Int64
	for _, other := range all {
		lookups.Go(func() {
			_, err := n.Resolve(ctx, other)
			if err == nil && 2*resolved.Add(1) >= int64(len(all)) {
				enough()
			}
		})
	}
	_, _ = n.Resolve(ctx, address) // the dial that follows reports a failure
}

// Suggest gives an IP address to try for a host and port, until DNS has first answered for that host.
// It is only for callers that check whom they have reached.
func (n *Names) Suggest(address, ip string) {
	name, _, isName := split(address)
	if !isName {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.host(name); h.answeredAt.IsZero() {
		h.ips = []string{ip}
		h.wake()
	}
}

// prefer moves the IP address that has taken a connection to the front.
func (n *Names) prefer(address, reached string) {
	name, _, isName := split(address)
	if !isName {
		return
	}
	ip, _, _ := split(reached)
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.host(name)
	h.ips = withFirst(h.ips, ip)
}

func (n *Names) await(ctx context.Context, name string) ([]string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.host(name)
	for n.ask(name, h); h.patienceLeft() > 0 && ctx.Err() == nil; {
		result, wait := h.result, min(h.patienceLeft(), askEvery)
		n.mu.Unlock()
		select {
		case <-result:
		case <-time.After(wait):
		case <-ctx.Done():
		}
		n.mu.Lock()
		if h.patienceLeft() > 0 {
			n.ask(name, h)
		}
	}
	switch {
	case len(h.ips) > 0:
		return h.ips, nil
	case h.waitsSince.IsZero():
		return nil, h.err
	}
	return nil, &net.DNSError{Name: name, Err: "DNS does not answer", IsTimeout: true}
}

// ask starts a look-up, if one is due. The caller holds n.mu.
func (n *Names) ask(name string, h *host) {
	now := time.Now()
	if now.Sub(h.askedAt) < askEvery {
		return
	}
	h.askedAt = now
	h.waitsSince = cmp.Or(h.waitsSince, now)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	isRetry := h.isPatient
	if isRetry {
		h.cancelRetry()
		h.cancelRetry = cancel
	}
	h.isPatient = true
	go func() {
		defer cancel()
		ips, err := lookUp(ctx, name)
		n.mu.Lock()
		defer n.mu.Unlock()
		if !isRetry {
			h.isPatient = false
		}
		if ctx.Err() != context.Canceled {
			h.note(now, ips, err)
		}
	}()
}

// lookUp uses a resolver of its own. A shared one would join the look-up that is being retried.
func lookUp(ctx context.Context, name string) (ips []string, err error) {
	like := net.DefaultResolver
	resolver := &net.Resolver{PreferGo: like.PreferGo, StrictErrors: like.StrictErrors, Dial: like.Dial}
	found, err := resolver.LookupIPAddr(ctx, name)
	for _, ip := range found {
		ips = append(ips, ip.String())
	}
	return ips, err
}

// host needs n.mu.
func (n *Names) host(name string) *host {
	if n.hosts == nil {
		n.hosts = map[string]*host{}
	}
	if n.hosts[name] == nil {
		n.hosts[name] = &host{result: make(chan struct{}), cancelRetry: func() {}}
	}
	return n.hosts[name]
}

func (h *host) patienceLeft() time.Duration {
	switch {
	case h.waitsSince.IsZero():
		return 0
	case len(h.ips) > 0:
		return knownPatience - time.Since(h.waitsSince)
	}
	return firstPatience - time.Since(h.waitsSince)
}

func (h *host) note(askedAt time.Time, ips []string, err error) {
	if askedAt.Before(h.answeredAt) {
		return // a retry has overtaken it
	}
	if err == nil {
		if len(h.ips) > 0 {
			ips = withFirst(ips, h.ips[0])
		}
		h.ips = ips
		h.answeredAt = askedAt
	}
	h.err = err
	h.waitsSince = time.Time{}
	h.wake()
}

func (h *host) wake() {
	close(h.result)
	h.result = make(chan struct{})
}

// withFirst returns the same addresses, beginning with first if they have it.
func withFirst(ips []string, first string) []string {
	i := slices.Index(ips, first)
	if i <= 0 {
		return ips
	}
	return slices.Concat(ips[i:i+1], ips[:i], ips[i+1:])
}

// split reports isName if the host needs a look-up. A malformed address is left for the dialler to refuse.
func split(address string) (host, port string, isName bool) {
	host, port, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}
