package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/tcp"
)

type nodeInfo struct {
	region    string
	roundTrip time.Duration
	condition condition // at the handshake
	tick      string    // likewise
}

func (cn *conn) dial(ctx context.Context) (net.Conn, error) {
	opts := &cn.client.opts
	tcp.SystemNames.Prepare(ctx, cn.addr, opts.Addrs)
	return tcp.Dialer{Timeout: dialTimeout, TLS: opts.TLS}.Dial(ctx, cn.addr)
}

// handshake logs in, and learns where the node is and how far away.
func handshake(socket net.Conn, replies *replyReader, opts *Options) (*nodeInfo, error) {
	ask := func(cmd *Command) (Reply, error) {
		if _, err := socket.Write(append(appendHeader(nil, '*', cmd.argc), cmd.body...)); err != nil {
			return Reply{}, err
		}
		reply, err := replies.next()
		if err == nil && reply.Kind == Error {
			err = ServerError(reply.Bytes)
		}
		return reply, err
	}
	if err := socket.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return nil, err
	}
	if opts.Password != "" {
		if _, err := ask(newCommand("HELLO", "2", "AUTH", cmp.Or(opts.Username, "default"), opts.Password)); err != nil {
			return nil, err
		}
	}
	asked := time.Now()
	reply, err := ask(info)
	if err != nil {
		return nil, err
	}
	roundTrip, fields := time.Since(asked), parseInfo(reply.Bytes)
	node := &nodeInfo{roundTrip: roundTrip, region: fields["perch_region"], condition: conditionIn(fields), tick: fields["perch_tick"]}
	if node.region == "" {
		return nil, errors.New("INFO has no perch_region: is this a Perch node?")
	}
	return node, socket.SetDeadline(time.Time{})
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
