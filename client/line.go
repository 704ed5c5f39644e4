package client

import (
	"cmp"
	"context"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

var strict, logID = newCommand("CLIENT", "STRICT"), newCommand("LOGID")

// A Line is a connection of the caller's own to one of the client's nodes, for commands that
// must keep their order. `perch edge` uses lines for pipelines and transactions.
//
// The caller speaks the Redis protocol on it, and decides what to send again. The client
// chooses the node, logs in, and says when that node is no longer worth waiting for. Once
// the node has refused a command on a line, it refuses every later write there.
type Line struct {
	conn    *conn // the client's own, to the same node
	suspect func(othersAreWell bool)

	isLax bool // it leads to an edge, which keeps the order by itself

	logChanges uint64
	socket     net.Conn // under conn.mu; nil until Dial

	// waitingSince is in Unix nanoseconds, or zero while the caller waits for nothing.
	waitingSince atomic.Int64
	readingSince atomic.Int64 // likewise, for a read
}

// NewLine chooses a node for a line, or returns nil if none is up. It takes the node with
// the address prefer if that is up, and otherwise tries to avoid the other addresses.
// Either may be empty.
//
// While the caller waits for a node that is silent or has lost its lease, suspect is
// called again and again. It must not block.
func (c *Client) NewLine(prefer string, avoid []string, suspect func(othersAreWell bool)) *Line {
	cn := c.connTo(prefer)
	if cn == nil || !cn.up.Load() {
		cn = c.nodeForLine(avoid)
	}
	if cn == nil && len(avoid) > 0 {
		cn = c.pick(true, c.connTo(avoid[len(avoid)-1]))
	}
	if cn == nil {
		cn = c.pick(true, nil)
	}
	if cn == nil {
		return nil
	}
	l := &Line{conn: cn, suspect: suspect}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.lines[l] = struct{}{}
	cn.lineCount.Store(int64(len(cn.lines)))
	return l
}

// CursorAddr returns the address of the only node that can go on from a cursor of SCAN, or "" if that is not known.
func (c *Client) CursorAddr(cursor []byte) string {
	if giver := c.cursors.giverOf(cursor); giver != nil {
		return giver.addr
	}
	return ""
}

// HasNodeForLine reports whether some node is well and takes lines, apart from those at some addresses.
func (c *Client) HasNodeForLine(avoid []string) bool { return c.nodeForLine(avoid) != nil }

func (c *Client) nodeForLine(avoid []string) *conn {
	if cn := c.fewestLines(avoid); cn != nil {
		return cn
	}
	return c.pickWhere(anywhere, func(cn *conn) bool { return cn.takesLines(avoid) })
}

func (cn *conn) takesLines(avoid []string) bool {
	return cn.healthy(true) && !cn.refusesLines.Load() && !slices.Contains(avoid, cn.addr)
}

// fewestLines returns the least used of this region's nodes that are in full health, or nil.
func (c *Client) fewestLines(avoid []string) (best *conn) {
	for _, cn := range c.routes.Load().local {
		if !cn.takesLines(avoid) || cn.spared.Load() || cn.hasLatelyLapsed.Load() {
			continue
		}
		if best == nil || cn.lineCount.Load() < best.lineCount.Load() {
			best = cn
		}
	}
	return best
}

func (c *Client) connTo(addr string) *conn {
	for _, cn := range c.conns() {
		if cn.addr == addr {
			return cn
		}
	}
	return nil
}

// Addr returns the address of the line's node.
func (l *Line) Addr() string { return l.conn.addr }

// IsLocal reports whether that is in the client's region.
func (l *Line) IsLocal() bool { return l.conn.isLocal() }

// NoteCursor says that the line's node has replied to SCAN with a cursor.
func (l *Line) NoteCursor(cursor []byte) { l.conn.client.cursors.note(cursor, l.conn) }

// Dial connects and logs in. The connection is closed when ctx ends, which the caller must see to.
func (l *Line) Dial(ctx context.Context) (net.Conn, error) {
	socket, err := l.dial(ctx)
	if err != nil && ctx.Err() == nil { // It may have no room for more connections, and yet serve those that it has.
		setFor(&l.conn.refusesLines, lineShunFor)
	}
	return socket, err
}

func (l *Line) dial(ctx context.Context) (net.Conn, error) {
	socket, err := l.conn.dial(ctx, l.conn.dialer())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	l.conn.mu.Lock()
	l.socket = socket
	l.conn.mu.Unlock()
	if err := l.prepare(ctx, greet(socket)); err != nil {
		return nil, err
	}
	return socket, socket.SetDeadline(time.Time{})
}

// prepare logs in, makes the connection strict and checks its log, usually in one round trip.
func (l *Line) prepare(ctx context.Context, g greeting) error {
	if l.isLax {
		return l.conn.logIn(ctx, g)
	}
	first := []*Command{strict, logID}
	current, _ := l.conn.client.opts.Bond.current(time.Time{})
	if current.Cluster == 0 { // No node names its log.
		first = first[:1]
	}
	if err := l.conn.logIn(ctx, g, first...); err != nil {
		return err
	}
	if _, err := g.answer(); err != nil || current.Cluster == 0 {
		return err
	}
	reply, err := g.replies.next()
	if err != nil {
		return err
	}
	return l.checkLog(g, reply)
}

// Readable asks, on what Dial has returned, which prefixes its user may read there. An earlier release gives a ServerError.
func (l *Line) Readable(socket net.Conn) ([]string, error) {
	if l.conn.client.opts.Password == "" { // The nodes have no users.
		return []string{""}, nil
	}
	if err := socket.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return nil, err
	}
	reply, err := greet(socket).ask(newCommand("CLIENT", "READABLE"))
	return namesIn(reply), cmp.Or(socket.SetDeadline(time.Time{}), err)
}

// Await says since when the caller has been waiting for the node. The zero time says that it
// is not waiting. A time in the future says that it is, but expects the wait to be long.
func (l *Line) Await(since time.Time) {
	var nanoseconds int64
	if !since.IsZero() {
		nanoseconds = since.UnixNano()
	}
	switch before := l.waitingSince.Swap(nanoseconds); {
	case before == 0 && nanoseconds != 0:
		l.conn.linesWaiting.Add(1)
	case before != 0 && nanoseconds == 0:
		l.conn.linesWaiting.Add(-1)
	}
}

// AwaitRead says when the oldest unanswered command arrived, if it is a quick read, and otherwise takes the zero time.
// A node that has lost its lease goes on answering, but ever later, so Await would never show that.
func (l *Line) AwaitRead(since time.Time) {
	var nanoseconds int64
	if !since.IsZero() {
		nanoseconds = since.UnixNano()
	}
	l.readingSince.Store(nanoseconds)
}

// hasLateRead reports whether a read has waited on some line for longer than a node with a lease usually takes.
func (cn *conn) hasLateRead(now time.Time) bool {
	return slices.ContainsFunc(cn.linesWaitingSince(math.MaxInt64), func(l *Line) bool {
		since := l.readingSince.Load()
		return since != 0 && now.Sub(time.Unix(0, since)) > lateRead+cn.node.Load().roundTrip
	})
}

// IsUnfit reports whether the line's node is out of touch with the log, or the client has lost it. One that is only silent may be busy.
func (l *Line) IsUnfit() bool {
	return l.conn.lapsed.Load() && !l.conn.ready.Load() || !l.conn.up.Load()
}

// Misplaced reports whether a new line would go to a node that is in better health, or has
// clearly fewer lines. So a node that comes back gets its share again.
func (l *Line) Misplaced() bool {
	cn := l.conn
	if !cn.healthy(false) {
		return cn.client.pickHealthy(true, cn) != nil
	}
	other := cn.client.fewestLines([]string{cn.addr})
	if other == nil {
		return false
	}
	return cn.spared.Load() || cn.isLeaving.Load() || other.lineCount.Load()+1 < cn.lineCount.Load()
}

// Astray reports whether the line leads to another region, although the client's own is well again,
// or to a node that the client is leaving.
func (l *Line) Astray() bool {
	if l.conn.isLocal() {
		return false
	}
	other := l.conn.client.nodeForLine(nil)
	return other != nil && (other.isLocal() || l.conn.isLeaving.Load())
}

// Release makes the client forget the line.
func (l *Line) Release() {
	l.Await(time.Time{})
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	delete(l.conn.lines, l)
	l.conn.lineCount.Store(int64(len(l.conn.lines)))
}

// cutLines fails the reads and writes on the lines to a node that must no longer be used.
func (cn *conn) cutLines() {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	for l := range cn.lines {
		if l.socket != nil {
			go l.socket.Close() //nolint:errcheck // TLS may wait to say goodbye. The caller's next read reports it.
		}
	}
}

// warnLines tells the callers that wait on lines that their node is suspect.
func (cn *conn) warnLines() {
	lines := cn.linesWaitingSince(math.MaxInt64)
	othersAreWell := len(lines) > 0 && cn.client.pickHealthy(false, cn) != nil
	for _, l := range lines {
		l.suspect(othersAreWell)
	}
}

// linesWaitingSince returns the lines that have been waiting since a time, or longer.
func (cn *conn) linesWaitingSince(nanoseconds int64) (lines []*Line) {
	if cn.linesWaiting.Load() == 0 {
		return nil
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	for l := range cn.lines {
		if since := l.waitingSince.Load(); since != 0 && since <= nanoseconds {
			lines = append(lines, l)
		}
	}
	return lines
}
