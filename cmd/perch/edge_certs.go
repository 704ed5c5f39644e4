package main

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/reload"
)

// edgeCertificates is the content of --ca, --cert and --key.
type edgeCertificates struct {
	trust *tls.Config
	own   tls.Certificate
}

func (c *edgeCertificates) equals(other *edgeCertificates) bool {
	trustsAlike := c.trust == nil || c.trust.RootCAs.Equal(other.trust.RootCAs)
	return trustsAlike && slices.EqualFunc(c.own.Certificate, other.own.Certificate, bytes.Equal)
}

// loadCertificates puts them in the options, and reads them again on each SIGHUP. One that finds
// them unchanged is the operator's word to follow a restore. A renewal, which often comes from a timer, is not.
func (e *edgeFlags) loadCertificates() error {
	first, err := e.readCertificates()
	if err != nil {
		return err
	}
	var current atomic.Pointer[edgeCertificates]
	current.Store(first)
	if e.authority != "" {
		e.NodeTLS = func() *tls.Config { return current.Load().trust }
	}
	if e.certificate != "" {
		own := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &current.Load().own, nil }
		e.TLS = &tls.Config{GetCertificate: own, MinVersion: tls.VersionTLS12}
	}
	e.reloads = reload.BySignal()
	go func() {
		for answer := range e.reloads {
			next, err := e.readCertificates()
			if err != nil {
				e.Log.Error("reloaded nothing", "error", err)
				answer(err)
				continue
			}
			isWord := current.Swap(next).equals(next)
			if server := e.running.Load(); server != nil {
				if isWord {
					server.FollowRestore()
				}
				server.CheckCertificates()
			}
			e.Log.Info("reloaded the certificates", "changed", !isWord, "may_follow_a_restore", isWord)
			answer(nil)
		}
	}()
	return nil
}

// newEdge returns an edge that heeds each reload, including one that comes while it starts.
func (e *edgeFlags) newEdge() *edge.Edge {
	server := edge.New(e.Options)
	e.running.Store(server)
	server.CheckCertificates()
	return server
}

func (e *edgeFlags) readCertificates() (_ *edgeCertificates, err error) {
	var read edgeCertificates
	if e.authority != "" {
		if read.trust, err = certs.Trust(e.authority); err != nil {
			return nil, err
		}
	}
	if e.certificate == "" {
		return &read, nil
	}
	if read.own, err = tls.LoadX509KeyPair(e.certificate, e.key); err != nil {
		return nil, fmt.Errorf("cannot read --cert and --key: %w", err)
	}
	if end := read.own.Leaf.NotAfter; time.Now().After(end) {
		return nil, fmt.Errorf("the certificate in %s expired on %s", e.certificate, end.Format(time.DateOnly))
	}
	return &read, nil
}
