package devcluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	pollInterval = 25 * time.Millisecond

	// answerTimeout is how long a node may take over an answer before it counts as silent.
	answerTimeout = time.Second

	// leaderTimeout is how long Leader waits for a takeover to finish.
	leaderTimeout = 5 * time.Second

	maxInfoSize = 1 << 20
)

// Leader returns the node that a majority of voters name as their leader. It
// waits a few seconds for them to agree.
func (c *Cluster) Leader() (string, error) { return awaitLeader(c.config) }

func awaitLeader(c *config.Cluster) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), leaderTimeout)
	defer cancel()
	view := newView(c)
	for s := range watch(ctx, c.Nodes) {
		view.states[s.node] = s.state
		if leader := view.leader(); leader != "" {
			return leader, nil
		}
	}
	return "", errors.New("no majority of voters agrees on a leader")
}

// An Event is a change in the cluster, as clients can see it.
type Event struct {
	Time time.Time
	Node string
	What string // completes a sentence that starts with Node
}

// Watch calls report with each change of leader, of a node's lease, or of
// whether it answers, until ctx ends. Each node is taken to begin with a lease.
func (c *Cluster) Watch(ctx context.Context, report func(Event)) {
	view := newView(c.config)
	leader := ""
	for s := range watch(ctx, c.config.Nodes) {
		old, known := view.states[s.node]
		view.states[s.node] = s.state
		if !known {
			old.condition = leased
		}
		if s.condition != old.condition {
			report(Event{time.Now(), s.node, s.condition})
		}
		if now := view.leader(); now != "" && now != leader {
			leader = now
			report(Event{time.Now(), leader, "is the leader"})
		}
	}
}

// The conditions of a node.
const (
	leased   = "holds a lease"
	unleased = "holds no lease"
	silent   = "does not answer"
	down     = "is down"
)

type state struct{ condition, leader string }

// A view is the latest state of each node that has been asked.
type view struct {
	voters []string
	states map[string]state
}

func newView(c *config.Cluster) view {
	v := view{states: map[string]state{}}
	for _, n := range c.Nodes {
		if n.Voter {
			v.voters = append(v.voters, n.Name)
		}
	}
	return v
}

// leader goes by the majority, since a cut-off node may believe anything.
func (v view) leader() string {
	votes := map[string]int{}
	for _, voter := range v.voters {
		leader := v.states[voter].leader
		if votes[leader]++; votes[leader] > len(v.voters)/2 {
			return leader
		}
	}
	return ""
}

type sighting struct {
	node string
	state
}

// watch asks each node for its state again and again, so that a frozen one
// delays no other. The channel is closed when ctx has ended.
func watch(ctx context.Context, nodes []config.Node) <-chan sighting {
	sightings := make(chan sighting)
	go func() {
		defer close(sightings)
		_ = each(nodes, func(n config.Node) error {
			p := prober{address: n.Client}
			defer p.hangUp()
			for {
				s := p.probe(ctx)
				if ctx.Err() != nil { // the probe was cut short, and says nothing of the node
					return nil
				}
				select {
				case sightings <- sighting{n.Name, s}:
				case <-ctx.Done():
				}
				clock.Sleep(ctx, pollInterval)
			}
		})
	}()
	return sightings
}

// A prober sends INFO to one node. A full Redis client would retry, and log,
// the very failures that this is here to see.
type prober struct {
	address string
	conn    net.Conn // nil after a failure
	reader  *bufio.Reader
}

func (p *prober) probe(ctx context.Context) state {
	info, err := p.info(ctx)
	if err != nil {
		p.hangUp()
		if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() {
			return state{condition: silent}
		}
		return state{condition: down}
	}
	s := state{condition: unleased}
	for line := range strings.Lines(info) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), ":"); {
		case key == "perch_leader":
			s.leader = machineOf(value)
		case key == "perch_lease" && value == "held":
			s.condition = leased
		}
	}
	return s
}

func (p *prober) info(ctx context.Context) (string, error) {
	if p.conn == nil {
		conn, err := net.DialTimeout("tcp", p.address, answerTimeout)
		if err != nil {
			return "", err
		}
		p.conn, p.reader = conn, bufio.NewReader(conn)
	}
	conn := p.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(answerTimeout)) // if it is closed, writing says so
	if _, err := io.WriteString(conn, "*2\r\n$4\r\nINFO\r\n$5\r\nperch\r\n"); err != nil {
		return "", err
	}
	return readBulk(p.reader)
}

func readBulk(r *bufio.Reader) (string, error) {
	header, err := r.ReadString('\n')
	if err != nil {
		return "", err
	}
	var size uint
	if _, err := fmt.Sscanf(header, "$%d", &size); err != nil || size > maxInfoSize {
		return "", fmt.Errorf("unexpected reply %q", header)
	}
	text := make([]byte, size+2)
	_, err = io.ReadFull(r, text)
	return string(text[:size]), err
}

func (p *prober) hangUp() {
	if p.conn != nil {
		_ = p.conn.Close()
		p.conn = nil
	}
}
