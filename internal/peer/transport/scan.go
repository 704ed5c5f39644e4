package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// scanLane marks a connection on which a node with a share has its keys listed (R35). It carries no messages.
const scanLane wire.Lane = 254

// DialScan opens a connection to the given node's Options.ServeScan.
// It is closed when ctx ends, which the caller must see to.
func (t *Transport) DialScan(ctx context.Context, to wire.NodeID) (net.Conn, error) {
	p := t.peer(to)
	if p == nil {
		return nil, fmt.Errorf("no address is known for %s", to)
	}
	ctx = p.whileTrusted(ctx)
	conn, err := p.dial(ctx)
	if err == nil {
		conn, err = p.greet(ctx, conn, t.hello(to, scanLane))
	}
	if err != nil {
		return nil, err
	}
	_, err = readVerdict(stallGuard{conn})
	return stallGuard{conn}, err
}

func (p *peer) serveScan(ctx context.Context, conn net.Conn) {
	if serve := p.t.opts.ServeScan; serve != nil {
		serve(ctx, p.name, stallGuard{conn})
	}
}
