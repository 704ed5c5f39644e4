package admin

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/lobby"
)

// maxHeaderBytes is small because parsed headers take twenty times their size. It allows for an export with the longest prefix.
const maxHeaderBytes = 9 << 10

// A Port stands between the network and an HTTP server.
//
// Anyone may connect, since health checks have no password. So a connection waits in a
// lobby, where a flood evicts only itself, and it is closed after one answer. Once a request
// of its own has been allowed, it moves to a second lobby, grouped by user. There no stranger
// can end a backup, and a user who opens too many connections loses only its own.
//
// The port also keeps out web pages that would use an operator's browser as their way in.
type Port struct {
	Cluster *config.Cluster // nil at an edge, whose port has nothing to hide

	// These bound the connections in the two lobbies.
	MaxStrangers, MaxOperators int
}

// Serve is like the server's own Serve.
func (p Port) Serve(server *http.Server, l net.Listener) error {
	strangers := lobby.New(p.MaxStrangers)
	operators := lobby.New(p.MaxOperators)
	var callers sync.Map // by connection
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := &caller{conn: conn, operators: operators, asStranger: strangers.Enter(ctx, conn)}
		callers.Store(conn, c)
		return context.WithValue(c.asStranger.Context(), callerKey{}, c)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if c, known := callers.LoadAndDelete(conn); known {
			c.(*caller).close()
		}
	}
	server.Handler = p.screen(server.Handler)
	server.MaxHeaderBytes = maxHeaderBytes
	server.DisableGeneralOptionsHandler = true // it would keep a stranger's connection open
	return server.Serve(l)
}

// A caller is one connection. It belongs to that connection's goroutine.
type caller struct {
	conn       net.Conn
	operators  *lobby.Lobby
	asStranger *lobby.Guest
	asOperator *lobby.Guest // nil until a request is allowed

	exchange access.Exchange
	pass     *access.Pass // nil unless that has ended well
}

type callerKey struct{}

// callerOf returns nil for a request that has not come through a Port.
func callerOf(r *http.Request) *caller {
	c, _ := r.Context().Value(callerKey{}).(*caller)
	return c
}

func (c *caller) close() {
	c.asStranger.Close()
	if c.asOperator != nil {
		c.asOperator.Close()
	}
}

// keepAlive lets a connection bring another request. It is only for a step of a login, and for one that has waited its
// turn. A connection with a pipeline of requests that need no turn would never sleep, and a few
// dozen of those keep the protocol from the processors until the lease lapses.
func keepAlive(w http.ResponseWriter) { w.Header().Del("Connection") }

// welcome is for a request that has been allowed. It puts the connection out of strangers' reach.
func welcome(r *http.Request, user string) {
	c := callerOf(r)
	if c == nil || c.asOperator != nil {
		return
	}
	c.asOperator = c.operators.EnterAs(context.Background(), c.conn, user)
	c.asStranger.Leave()
}

func (p Port) screen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close") // see keepAlive
		host := (&url.URL{Host: r.Host}).Hostname()
		switch {
		case r.URL.Path == "/healthz", r.URL.Path == "/readyz", p.Cluster == nil:
			next.ServeHTTP(w, r)
		case r.TLS == nil && !p.isOwnName(host):
			answer(w, http.StatusMisdirectedRequest, fmt.Sprintf("%q is not a host in the cluster file: use one that is, or an IP address", host))
		case isFromAnotherSite(r):
			answer(w, http.StatusForbidden, "another site's page may not use this port")
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// isOwnName defeats DNS rebinding, in which a page's own host name comes to resolve to a
// node. The browser then takes the node for the page's origin, but still sends that name.
// With TLS, the browser finds that the certificate is not for that name.
func (p Port) isOwnName(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	if host == "" || strings.EqualFold(host, "localhost") {
		return true
	}
	for _, n := range p.Cluster.Nodes {
		for _, address := range []string{n.Admin, n.Client, n.Peer} {
			known, _, _ := net.SplitHostPort(address) // package config has checked it
			if strings.EqualFold(host, known) {
				return true
			}
		}
	}
	return false
}

// isFromAnotherSite covers GET too, which can start a backup or a profile. Only a link to
// the status page is let through.
func isFromAnotherSite(r *http.Request) bool {
	if r.Method == http.MethodGet && r.URL.Path == "/" {
		return false
	}
	site := r.Header.Get("Sec-Fetch-Site")
	return site == "cross-site" || site == "same-site"
}
