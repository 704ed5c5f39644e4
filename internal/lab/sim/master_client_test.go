package sim

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/master"
)

// A masterStage is one region's Sentinel clients, and a masterHost in each process. The clients reach every node that runs.
type masterStage struct {
	*World
	region  string
	hosts   map[*Node]*masterHost
	clients []*stockClient

	// These are the worst that the clients' network does, and stay within what R22 assumes.
	stall, lateAnswer, lateEvent time.Duration

	writeTime time.Duration

	sendingHome bool
	slander     bool // every node believes that the master has failed
	noSuccessor bool

	answered int // pipelines
	hangUps  int // at news of a master
}

func newMasterStage(w *World) *masterStage {
	s := &masterStage{
		World: w, region: w.nodes[0].Region, hosts: map[*Node]*masterHost{},
		stall: 2 * time.Second, lateAnswer: 900 * ms, lateEvent: 400 * ms, writeTime: 200 * ms,
	}
	var attach func()
	attach = func() {
		for _, n := range w.nodes {
			s.attach(n)
		}
		w.After(masterLook, attach)
	}
	attach()
	return s
}

func (s *masterStage) attach(n *Node) {
	if !n.Up() {
		if h := s.hosts[n]; h != nil {
			delete(s.hosts, n)
			for len(h.conns) > 0 {
				h.conns[0].close()
			}
		}
		return
	}
	if s.hosts[n] == nil {
		h := &masterHost{process: n.process, stage: s}
		h.keeper = master.NewKeeper(master.Candidate{Node: n.Name, Address: string(n.Name)}, h)
		h.reading = h.keeper.Reading()
		s.hosts[n] = h
		h.run(task{fromTimer, func(*process) { h.tick() }})
	}
}

// host returns nil unless the node has a process.
func (s *masterStage) host(n *Node) *masterHost {
	if h := s.hosts[n]; h != nil && h.process == n.process {
		return h
	}
	return nil
}

// master returns the node that some sentinel names, or nil.
func (s *masterStage) master() *Node {
	for _, n := range s.nodes {
		if h := s.host(n); h != nil {
			if seat, named := h.reading.Master(s.region, h.now()); named {
				return s.Node(seat.Node)
			}
		}
	}
	return nil
}

// A stockClient does the worst that any real one does. It believes whatever it heard last, hangs up
// on all other nodes when that changes, and sends every pipeline again whose connection has ended.
type stockClient struct {
	*masterStage
	named   bool
	deaf    bool // it misses every event
	settled bool // it opens no more connections than it has

	believed     *Node
	sentinel     *masterHost
	subscribedAt time.Duration // by the sentinel's clock
	callers      []*stockCaller
}

// A stockCaller sends one pipeline of two writes after another.
type stockCaller struct {
	*stockClient
	conn     *stockConn
	pipeline *stockPipeline
	replies  int
}

type stockPipeline struct {
	ranAt     *masterHost
	frozenFor time.Duration // of that process, by then
}

func (s *masterStage) addClient(named, deaf bool) {
	c := &stockClient{masterStage: s, named: named, deaf: deaf}
	s.clients = append(s.clients, c)
	for range 4 {
		caller := &stockCaller{stockClient: c}
		c.callers = append(c.callers, caller)
		s.After(s.between(0, time.Second), caller.begin)
	}
	var redial func() // as a pool does that grows
	redial = func() {
		if !c.settled {
			c.ask(func(*Node) {})
		}
		s.After(s.between(0, 400*ms), redial)
	}
	redial()
}

// ran fails the run at a second copy, unless the node of the first has crashed or been frozen since. No rule can help then.
func (s *masterStage) ran(p *stockPipeline, at *masterHost) {
	if p == nil {
		return
	}
	if first := p.ranAt; first != nil && first.state == running && first.frozenFor == p.frozenFor {
		s.Failf("wrong answer: a write that started at %s was sent again, and started at %s", first.node, at.node)
	}
	p.ranAt, p.frozenFor = at, at.frozenFor
}

// ask tries until a sentinel names a master, beginning with the one that the client listens to.
func (c *stockClient) ask(then func(*Node)) {
	h := c.sentinel
	if h == nil || h.state != running || h.now() >= h.reading.Until {
		h = c.host(pick(c.World, c.nodes...))
	}
	if h == nil || h.state != running {
		c.After(50*ms, func() { c.ask(then) })
		return
	}
	h.keeper.Activate()
	seat, named := h.reading.Master(c.region, h.now())
	if !named {
		c.After(100*ms, func() { c.ask(then) })
		return
	}
	if h != c.sentinel {
		c.sentinel, c.subscribedAt = h, h.now()
	}
	c.After(pick(c.World, 0, 0, c.lateAnswer), func() {
		n := c.Node(seat.Node)
		c.believe(n)
		then(n)
	})
}

func (s *masterStage) announce(from *masterHost, seat master.Seat, unheard time.Duration) {
	for _, c := range s.clients {
		if c.sentinel == from && c.subscribedAt <= unheard && !c.deaf {
			s.After(s.between(0, s.lateEvent), func() { c.believe(s.Node(seat.Node)) })
		}
	}
}

func (c *stockClient) believe(n *Node) {
	if n == c.believed {
		return
	}
	c.believed = n
	for _, caller := range c.callers {
		if caller.conn != nil && caller.conn.host.node != n {
			c.hangUps++
			caller.conn.close()
		}
	}
}

func (c *stockCaller) begin() {
	c.pipeline = &stockPipeline{}
	c.send()
}

func (c *stockCaller) send() {
	if c.conn == nil {
		c.ask(c.dial)
		return
	}
	conn, p := c.conn, c.pipeline
	c.replies = 0
	conn.host.run(task{fromWrites, func(*process) { conn.arrive(p) }})
	c.After(pick(c.World, 0, 0, c.stall), func() {
		conn.host.run(task{fromWrites, func(*process) { conn.arrive(nil) }})
	})
}

func (c *stockCaller) dial(n *Node) {
	h := c.host(n)
	if h == nil {
		c.After(50*ms, c.send)
		return
	}
	c.conn = &stockConn{host: h, caller: c}
	h.conns = append(h.conns, c.conn)
	c.send()
}

func (c *stockCaller) reply(*stockConn) {
	if c.replies++; c.replies == 2 {
		c.answered++
		c.pipeline = nil
		c.After(c.between(ms, 100*ms), c.begin)
	}
}

func (c *stockCaller) lose(*stockConn) {
	c.conn = nil
	if c.pipeline != nil {
		c.After(10*ms, c.send)
	}
}
