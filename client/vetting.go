package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/removal"
)

// A client that is connected to no node waits so long for the others' word on one: in all, and once one has given it.
const (
	vettingTime  = time.Second
	vettingGrace = 100 * time.Millisecond
)

// A vetting keeps a client from removed nodes that Options.Addrs still lists. Their certificates stay valid, and they
// have the users' hashes, so they would pass its login and be sent its commands.
type vetting struct {
	mu    sync.Mutex
	said  removal.Testimony
	tries map[string]dialTry // the last, by address

	removed []string // by the last word of a node in use
}

type dialTry struct {
	ended time.Time
	name  string // of the node that answered, or empty
}

// vet takes the outcome of a dial. It returns an error if that failed, or the node must not get the password.
func (cn *conn) vet(ctx context.Context, began time.Time, socket net.Conn, err error) error {
	c := cn.client
	hasPassword := func(other *conn) bool { return other.addr == cn.addr && other.up.Load() }
	if c.opts.Password == "" || slices.ContainsFunc(c.conns(), hasPassword) {
		return err
	}
	name := nodeName(socket)
	var removed []string
	if err == nil && name != "" {
		removed, err = askWhoWasRemoved(ctx, socket)
	}
	if err != nil || name == "" {
		c.vetting.note(cn.addr, "", nil)
		return err
	}
	c.vetting.note(cn.addr, name, removed)
	if accuser := c.findAccuser(ctx, name, began); accuser != "" {
		return fmt.Errorf("%s says that %s was removed, so it is sent no password: take its address off the list", accuser, name)
	}
	return ctx.Err()
}

// nodeName returns the name in a node's certificate, or "".
func nodeName(socket net.Conn) string {
	secured, ok := socket.(*tls.Conn)
	if !ok {
		return ""
	}
	for _, uri := range secured.ConnectionState().PeerCertificates[0].URIs {
		if uri.Scheme == "perch" {
			return strings.TrimPrefix(uri.Path, "/")
		}
	}
	return ""
}

// askWhoWasRemoved takes a refusal for an empty list, since an earlier release has no such command.
func askWhoWasRemoved(ctx context.Context, socket net.Conn) ([]string, error) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := socket.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return nil, err
	}
	reply, err := greet(socket).ask(newCommand("CLIENT", "REMOVED"))
	if err != nil && reply.Kind != Error {
		return nil, err
	}
	return namesIn(reply), socket.SetDeadline(time.Time{})
}

func namesIn(reply Reply) (names []string) {
	for _, name := range reply.Elems {
		names = append(names, string(name.Bytes))
	}
	return names
}

// findAccuser asks a node that the client uses already. With none, it waits for the dials that are under way.
func (c *Client) findAccuser(ctx context.Context, name string, began time.Time) string {
	const pollInterval = 5 * time.Millisecond
	v := &c.vetting
	for end := time.Now().Add(vettingTime); time.Now().Before(end) && ctx.Err() == nil; time.Sleep(pollInterval) {
		if c.routes.Load() != nil && c.Connected() {
			c.askClusterWhoWasRemoved(ctx)
			break
		}
		if v.hasHeardEnough(name, c.addrs(), began.Add(-vettingGrace)) {
			break
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if slices.Contains(v.removed, name) {
		return "the cluster"
	}
	for _, outsider := range v.removed {
		delete(v.said, outsider)
	}
	return v.said.Accuser(name, len(c.addrs()))
}

func (c *Client) askClusterWhoWasRemoved(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	question := newCommand("CLIENT", "REMOVED")
	question.effect = reads // so that it is hedged
	if reply, err := c.Run(ctx, question); err == nil {
		c.vetting.mu.Lock()
		defer c.vetting.mu.Unlock()
		c.vetting.removed = namesIn(reply)
	}
}

func (v *vetting) note(addr, name string, removed []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.tries == nil {
		v.said, v.tries = removal.Testimony{}, map[string]dialTry{}
	}
	v.tries[addr] = dialTry{time.Now(), name}
	if name != "" {
		v.said[name] = removed
	}
}

func (v *vetting) hasHeardEnough(name string, addrs []string, since time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	hasTriedAll := true
	for _, addr := range addrs {
		try := v.tries[addr]
		if try.ended.Before(since) {
			hasTriedAll = false
		} else if try.name != "" && try.name != name && time.Since(try.ended) > vettingGrace {
			return true
		}
	}
	return hasTriedAll
}
