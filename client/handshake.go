package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/proof"
	"github.com/perchdb/perch/internal/sys/tcp"
)

type nodeInfo struct {
	name, region string
	nameHash     uint64 // see place
	share        share.Share
	roundTrip    time.Duration
	condition    condition    // at the handshake
	tick         string       // likewise
	claim        *logid.Claim // likewise
	members      string       // likewise

	knowsShared bool // it has CLIENT SHARED
	isEdge      bool
}

func (cn *conn) dialer() tcp.Dialer {
	opts := &cn.client.opts
	return tcp.Dialer{Via: opts.Dial, Timeout: dialTimeout, TLS: opts.trust(), Wrap: poll.Dialed}
}

func (cn *conn) dial(ctx context.Context, dialer tcp.Dialer) (net.Conn, error) {
	opts := &cn.client.opts
	if opts.Dial == nil {
		tcp.SystemNames.Prepare(ctx, cn.addr, cn.client.addrs())
	}
	began := time.Now()
	socket, err := dialer.Dial(ctx, cn.addr)
	if err == nil {
		err = cn.client.enrol(ctx, socket, dialer.TLS)
	}
	if refusal := cn.vet(ctx, began, socket, err); err == nil && refusal != nil {
		_ = socket.Close()
		return nil, refusal
	}
	return socket, err
}

// A greeting is the first few commands on a connection.
type greeting struct {
	socket  net.Conn
	replies *replyReader
}

// greet is for a few short replies.
func greet(socket net.Conn) greeting {
	return greeting{socket, &replyReader{src: socket, buf: make([]byte, 0, 512)}}
}

// ask returns the reply to the first command.
func (g greeting) ask(commands ...*Command) (Reply, error) {
	if err := g.send(commands...); err != nil {
		return Reply{}, err
	}
	return g.answer()
}

func (g greeting) send(commands ...*Command) (err error) {
	var packet []byte
	for _, cmd := range commands {
		packet = cmd.AppendTo(packet)
	}
	if len(packet) > 0 {
		_, err = g.socket.Write(packet)
	}
	return err
}

// answer returns the next reply, which it makes into an error if it is one.
func (g greeting) answer() (Reply, error) {
	reply, err := g.replies.next()
	if err == nil && reply.Kind == Error {
		err = ServerError(reply.Bytes)
	}
	return reply, err
}

// logIn also sends some commands, in the same round trip. The caller reads their replies. It leaves a deadline on the socket.
func (cn *conn) logIn(ctx context.Context, g greeting, first ...*Command) error {
	opts := &cn.client.opts
	if err := g.socket.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return err
	}
	hello := newCommand("HELLO", "2")
	if opts.RESP3 {
		hello = newCommand("HELLO", "3")
	}
	sendsPassword := opts.Password != "" && cn.client.prover == nil
	if sendsPassword {
		hello.AddString("AUTH").AddString(cmp.Or(opts.Username, access.DefaultUser)).AddString(opts.Password)
	}
	if err := cn.prove(ctx, g.socket); err != nil {
		return err
	}
	if !sendsPassword && !opts.RESP3 {
		return g.send(first...)
	}
	_, err := g.ask(append([]*Command{hello}, first...)...)
	return err
}

func (cn *conn) prove(ctx context.Context, socket net.Conn) error {
	if cn.client.prover == nil {
		return nil
	}
	secured, ok := socket.(*tls.Conn)
	if !ok {
		return errors.New("CurrentTLS has returned nil")
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	err := cn.client.prover.LogInAtPort(ctx, secured)
	if refusal, ok := errors.AsType[proof.Refusal](err); ok {
		return ServerError(refusal)
	}
	if err == proof.ErrNotTaken {
		cn.client.opts.Bond.noteRefusal(cn.addr, err)
		return ServerError("ERR cannot log in to a node: " + err.Error())
	}
	return err
}

// describe learns where the node is, and how far away.
func (g greeting) describe() (*nodeInfo, error) {
	if err := g.socket.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return nil, err
	}
	asked := time.Now()
	reply, err := g.ask(info)
	if err != nil {
		return nil, err
	}
	roundTrip, fields := time.Since(asked), parseInfo(reply.Bytes)
	node := &nodeInfo{roundTrip: roundTrip, region: fields["perch_region"], condition: conditionIn(fields), tick: fields["perch_tick"]}
	node.claim = claimIn(fields, asked)
	node.name, node.members = fields["perch_node"], membersIn(fields)
	node.isEdge = isEdge(fields)
	node.nameHash = xxh3.HashString(node.name)
	node.knowsShared = node.members != ""              // They came with the same release.
	node.share, _ = share.Parse(fields["perch_share"]) // One of a later form counts as whole.
	if node.region == "" {
		return nil, errors.New("INFO has no perch_region: is this a Perch node?")
	}
	return node, g.socket.SetDeadline(time.Time{})
}

func isEdge(info map[string]string) bool { return info["perch_cache_hits"] != "" }

// membersIn is empty for an edge, which passes on some node's INFO. Its client must not go round it.
func membersIn(info map[string]string) string {
	if isEdge(info) {
		return ""
	}
	return info["perch_members"]
}

func parseInfo(text []byte) map[string]string {
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if name, value, ok := strings.Cut(strings.TrimSpace(line), ":"); ok {
			fields[name] = value
		}
	}
	return fields
}
