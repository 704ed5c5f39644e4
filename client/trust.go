package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
)

// CheckCertificates closes each connection, lines included, whose node CurrentTLS no longer trusts.
// Call it once that has changed, since TLS checks a certificate only in the handshake.
func (c *Client) CheckCertificates() {
	for socket := range c.secured.Range {
		_ = c.checkCertificate(socket.(*tls.Conn)) // Its reader gets an error, and the next dial says why.
	}
}

// trust returns nil if the nodes have no TLS.
func (o *Options) trust() *tls.Config {
	if o.CurrentTLS != nil {
		return o.CurrentTLS()
	}
	return o.TLS
}

// enrol keeps a new connection for CheckCertificates until ctx ends.
func (c *Client) enrol(ctx context.Context, socket net.Conn, dialledWith *tls.Config) error {
	secured, ok := socket.(*tls.Conn)
	if !ok || c.opts.CurrentTLS == nil {
		return nil
	}
	c.secured.Store(secured, nil)
	context.AfterFunc(ctx, func() { c.secured.Delete(secured) })
	if c.opts.CurrentTLS() == dialledWith {
		return nil
	}
	return c.checkCertificate(secured)
}

func (c *Client) checkCertificate(socket *tls.Conn) error {
	trust := c.opts.CurrentTLS()
	if trust == nil || trust.InsecureSkipVerify {
		return nil
	}
	chain := socket.ConnectionState().PeerCertificates
	options := x509.VerifyOptions{Roots: trust.RootCAs, Intermediates: x509.NewCertPool()}
	for _, signer := range chain[1:] {
		options.Intermediates.AddCert(signer)
	}
	_, err := chain[0].Verify(options)
	if err != nil {
		_ = socket.NetConn().Close() // TLS would wait to say goodbye.
	}
	return err
}
