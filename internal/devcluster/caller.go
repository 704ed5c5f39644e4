package devcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/perchdb/perch/internal/certs"
	"github.com/perchdb/perch/internal/config"
)

// A caller reaches the nodes' client and admin ports.
type caller struct {
	tls  *tls.Config // nil if they have none
	http *http.Client
}

// secure makes any certificates that a cluster lacks, and returns its caller.
func secure(c *config.Cluster) (caller, error) {
	if c.Certs != "" {
		if _, err := certs.Make(c, false); err != nil {
			return caller{}, err
		}
	}
	return newCaller(c)
}

func newCaller(c *config.Cluster) (caller, error) {
	trust, err := certs.ForClient(c)
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}
	return caller{trust, &http.Client{Timeout: answerTimeout, Transport: transport}}, err
}

// AdminURL returns the address of a node's status page.
func (c *Cluster) AdminURL(n config.Node) string { return c.caller.adminURL(n) }

func (c caller) adminURL(n config.Node) string {
	if c.tls != nil {
		return "https://" + n.Admin
	}
	return "http://" + n.Admin
}

func (c caller) dial(address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: answerTimeout}
	if c.tls != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: c.tls}).Dial("tcp", address)
	}
	return dialer.Dial("tcp", address)
}

// fetch returns a page, or nil unless it came whole and with status 200.
func (c caller) fetch(ctx context.Context, n config.Node, path string) []byte {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.adminURL(n)+path, nil)
	if err != nil {
		return nil
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil
	}
	page, err := io.ReadAll(resp.Body)
	if err = errors.Join(err, resp.Body.Close()); err != nil || resp.StatusCode != http.StatusOK {
		return nil
	}
	return page
}
