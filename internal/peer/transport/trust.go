package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"sync"
)

// proofs are all the chains of certificates that a peer has shown, on connections open or closed.
// A session of datagrams outlasts the connection that carried its secret.
type proofs struct {
	mu     sync.Mutex
	chains [][]*x509.Certificate
}

// noteProof comes before any use of a secured connection. It checks the chain again,
// since a Recheck may have come and gone since the handshake did.
func (p *peer) noteProof(conn net.Conn) error {
	secured, ok := conn.(*tls.Conn)
	if !ok || p.t.opts.Trusts == nil {
		return nil
	}
	chain := secured.ConnectionState().PeerCertificates
	p.proofs.mu.Lock()
	defer p.proofs.mu.Unlock()
	isSame := func(known []*x509.Certificate) bool { return slices.EqualFunc(known, chain, (*x509.Certificate).Equal) }
	if slices.ContainsFunc(p.proofs.chains, isSame) {
		return nil
	}
	if err := p.t.opts.Trusts(chain); err != nil {
		return err
	}
	p.proofs.chains = append(p.proofs.chains, chain)
	return nil
}

func (p *peer) checkProofs() error {
	p.proofs.mu.Lock()
	defer p.proofs.mu.Unlock()
	for _, chain := range p.proofs.chains {
		if err := p.t.opts.Trusts(chain); err != nil {
			return err
		}
	}
	return nil
}

// Recheck ends the connections, sessions and snapshots of each peer that has shown a certificate
// which Options.Trusts now refuses. One that has a better certificate by now is soon back.
func (t *Transport) Recheck() {
	for _, p := range t.allPeers() {
		if err := p.checkProofs(); err != nil {
			p.log.Info("ended the connections of a peer, since a certificate that it had shown is no longer trusted", "error", err)
			p.distrust()
			t.restartPeer(p)
		}
	}
}

func (t *Transport) restartPeer(p *peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.stop()
	if t.peers[p.name] == p {
		delete(t.peers, p.name)
		t.reconcile()
	}
}

// whileTrusted is for a snapshot that this node fetches, which otherwise outlasts its peer. The context must end some time.
func (p *peer) whileTrusted(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(p.trusted, cancel)
	context.AfterFunc(ctx, func() { stop() })
	return ctx
}
