package server

import (
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A Port says what a listener's connections may do. All ports share one lobby, one set of
// users and one set of limits, so a node is no easier to flood for having more of them.
type Port uint8

const (
	// ClientPort takes every command.
	ClientPort Port = iota

	// ReplicaPort refuses writes. Its reads are the client port's in every way.
	ReplicaPort

	// SentinelPort touches no data, and needs Options.Sentinel.
	SentinelPort
)

// A Sentinel directs clients to nodes. Package sentinel has the only one.
type Sentinel interface {
	// Open starts the session of one connection to the sentinel port.
	Open() SentinelSession

	// Master returns the client address to which this node's region sends its writes.
	Master() (host string, port int)
}

// A SentinelSession answers what only the sentinel port knows. Its caller makes one call at a time.
type SentinelSession interface {
	// Answer appends the reply to a command, which may be an unknown one. It may wait.
	Answer(out []byte, version resp.Version, args [][]byte) []byte

	// Published is rung when AppendMessages may have something.
	Published() queue.Bell

	// AppendMessages appends what was published for this session. It reports false if the
	// client has fallen so far behind that some messages are gone.
	AppendMessages(out []byte, version resp.Version) (_ []byte, complete bool)

	Close()
}

var errReadOnly = errors.New("READONLY You can't write against a read only replica.") //nolint:staticcheck // Redis's own text

// sharedWithSentinel lists the local commands that the sentinel port answers as the others do.
var sharedWithSentinel = []string{"HELLO", "AUTH", "QUIT", "CLIENT", "INFO"}

// sentinelCommand stands for all the others.
var sentinelCommand = localCommand{"SENTINEL", -1, func(c *conn, args [][]byte) {
	if resp.Is(args[0], "SUBSCRIBE") || resp.Is(args[0], "PSUBSCRIBE") {
		c.noteSpelling(args[0])
		c.hearsSentinel.Store(true)
	}
	c.out = c.sentinel.Answer(c.out, c.version, args)
	c.begin() // Answers that have waited all end together, however short of processors the node is.
}}

// screen refuses what a connection's user or port does not allow.
func (c *conn) screen(r *request) {
	if c.port == SentinelPort {
		r.redirectToSentinel()
	}
	if c.server.options.Users != nil {
		r.err = c.authorize(r)
	}
	if c.port == ReplicaPort && r.is(kv.Write) && !c.takesAtReplica(r) {
		r.err = errReadOnly
	}
}

func (r *request) redirectToSentinel() {
	if len(r.args) == 0 { // it could not be parsed
		return
	}
	if r.local != nil && slices.Contains(sharedWithSentinel, r.local.name) {
		return
	}
	r.err = nil
	r.command = nil
	r.local = &sentinelCommand
}

// openSentinel starts the goroutine that sends a subscriber its messages. A client that
// does not read stops only that goroutine, and nothing piles up for it.
func (c *conn) openSentinel() (closeSession func()) {
	c.sentinel = c.server.options.Sentinel.Open()
	published := c.sentinel.Published()
	c.finisher.Go(func() {
		for {
			select {
			case <-published:
				c.sendMessages()
			case <-c.drained.Done():
				return
			}
		}
	})
	return c.sentinel.Close
}

func (c *conn) sendMessages() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var complete bool
	c.out, complete = c.sentinel.AppendMessages(c.out, c.version)
	c.flush()
	if !complete {
		c.dismiss()
	}
}

// mode is what HELLO and INFO call the server.
func (p Port) mode() string {
	if p == SentinelPort {
		return "sentinel"
	}
	return "standalone"
}

// role is what HELLO calls it.
func (p Port) role() string {
	if p == ReplicaPort {
		return "replica"
	}
	return "master"
}

// tellRole answers ROLE. Clients check it against what a sentinel told them. The client port
// is always a master, since any node takes writes.
func tellRole(c *conn, _ [][]byte) {
	position := int64(c.server.options.Machine.Position())
	if c.port != ReplicaPort {
		c.out = resp.AppendBulk(resp.AppendArray(c.out, 3), "master")
		c.out = resp.AppendArray(resp.AppendInt(c.out, position), 0)
		return
	}
	host, port := c.server.options.Sentinel.Master()
	c.out = resp.AppendBulk(resp.AppendArray(c.out, 5), "slave")
	c.out = resp.AppendInt(resp.AppendBulk(c.out, host), int64(port))
	c.out = resp.AppendInt(resp.AppendBulk(c.out, "connected"), position)
}

// replicationFields is ROLE as INFO spells it.
func (s *Server) replicationFields(p Port) []infoField {
	if p != ReplicaPort {
		return []infoField{{"role", "master"}}
	}
	host, port := s.options.Sentinel.Master()
	return []infoField{
		{"role", "slave"},
		{"master_host", host},
		{"master_port", port},
		{"master_link_status", "up"},
		{"slave_read_only", 1},
	}
}
