package sentinel

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// maxSentinels bounds how many others a client is told of. Some connect to them all.
	maxSentinels = 8

	// A read may wait for a write, which takes about as long as the cluster's longest round trip.
	// Reads get that and settleSlack to finish, but never so long that a question times out.
	settleSlack = 200 * time.Millisecond
	maxSettle   = 700 * time.Millisecond
)

// A directory is all that this node tells clients at one moment. It is never changed.
type directory struct {
	self     *candidate
	services []*service // sorted by name

	alternative bool // some other node can take clients

	diameter time.Duration // the longest round trip between nodes

	reading master.Reading // of the record, from which the masters come
}

// A service is where one region's clients go.
type service struct {
	name      string
	master    instance // of the seat, whatever its state; zero if there is none
	replicas  []instance
	sentinels []instance // besides this node, nearest to the region first

	// settles is when the replicas that were taken off the list will have answered their reads.
	settles time.Time
}

// An instance is one port of one node.
type instance struct {
	address
	node wire.NodeID
}

type address struct {
	host string
	port int
}

func parseAddress(text string) address {
	host, port, _ := net.SplitHostPort(text) // its node has checked it
	number, _ := strconv.Atoi(port)
	return address{host, number}
}

func (a address) String() string { return net.JoinHostPort(a.host, strconv.Itoa(a.port)) }

// newDirectory follows on from the last one, which may be nil.
func newDirectory(v *view, self *candidate, regions []string, reading master.Reading, last *directory, now time.Time) *directory {
	d := &directory{self: self, diameter: v.diameter(), reading: reading}
	d.alternative = slices.ContainsFunc(v.pool, func(c *candidate) bool { return c != self && c.Serving })
	sentinels := filter(v.pool, func(c *candidate) bool { return c != self && c.Sentinel != "" })
	settled := now.Add(d.settleTime())
	for _, region := range regions {
		old := last.service(region)
		if old == nil {
			// This node has just come back, which may have taken a stand-in off the others' lists.
			old = &service{settles: settled}
		}
		next := &service{name: region, settles: old.settles}
		if seat := reading.Record.Seat(region); seat.Node != "" {
			next.master = instance{parseAddress(seat.Address), seat.Node}
		}
		for _, c := range v.replicas(region) {
			next.replicas = append(next.replicas, instance{parseAddress(c.Replica), c.node})
		}
		if slices.ContainsFunc(missing(old.replicas, next.replicas), func(lost instance) bool { return v.hears(lost.node) }) {
			next.settles = settled
		}
		slices.SortFunc(sentinels, rank(region))
		for _, c := range sentinels[:min(len(sentinels), maxSentinels)] {
			next.sentinels = append(next.sentinels, instance{parseAddress(c.Sentinel), c.node})
		}
		d.services = append(d.services, next)
	}
	return d
}

// isCutOff reports whether the node has long been unable to read the record. Its lists are then guesses, and clients should ask another.
func (d *directory) isCutOff(now time.Duration) bool {
	return now >= d.reading.Until && d.reading.UnsureFor >= master.Validity
}

func (d *directory) isClosing(region string, now time.Duration) bool {
	return now < d.reading.Until && d.reading.Record.Seat(region).State == master.Closing
}

// isOfMember is false until the node has had a lease or read the record. It may have been removed while it was down.
func (d *directory) isOfMember() bool { return d.self.Serving || d.reading.Until > 0 }

// isAbandoned reports whether the others may be naming new masters, of which this node would not hear.
func (d *directory) isAbandoned() bool { return d.reading.UnsureFor >= master.AbandonAfter }

func (s *service) masterOr(other address) address {
	if s.master.node == "" {
		return other
	}
	return s.master.address
}

// settleTime allows for a round trip between any two nodes.
func (d *directory) settleTime() time.Duration { return min(d.diameter+settleSlack, maxSettle) }

// service returns nil if there is none of that name, or no directory.
func (d *directory) service(name string) *service {
	if d == nil {
		return nil
	}
	for _, s := range d.services {
		if s.name == name {
			return s
		}
	}
	return nil
}

func (s *service) hasReplica(node wire.NodeID) bool {
	return slices.ContainsFunc(s.replicas, func(r instance) bool { return r.node == node })
}

func (d *directory) hasGuestReaders() bool {
	return slices.ContainsFunc(d.services, func(s *service) bool {
		return s.name != d.self.Region && s.hasReplica(d.self.node)
	})
}

// missing returns those of some that others lacks.
func missing(some, others []instance) []instance {
	return slices.DeleteFunc(slices.Clone(some), func(i instance) bool { return slices.Contains(others, i) })
}

// changesTo returns the events that tell subscribers of a new directory, in Sentinel's words.
func (d *directory) changesTo(next *directory) (changes []event) {
	for _, s := range next.services {
		if old := d.service(s.name); old != nil {
			changes = append(changes, old.changesTo(s, d.reading.Began)...)
		}
	}
	return changes
}

// changesTo takes a time at which no client had heard of the next master.
func (s *service) changesTo(next *service, unheard time.Duration) (changes []event) {
	master := next.master
	tell := func(c channel, replica instance) {
		text := fmt.Sprintf("slave %v %s %d @ %s %s %d", replica.address, replica.host, replica.port, s.name, master.host, master.port)
		changes = append(changes, event{channel: c, text: text})
	}
	added := missing(next.replicas, s.replicas)
	announced := added
	if s.master.node != "" && s.master.address != master.address {
		text := fmt.Sprintf("%s %s %d %s %d", s.name, s.master.host, s.master.port, master.host, master.port)
		changes = append(changes, event{channel: switchMaster, text: text, unheard: unheard})
		// As in Redis, the new master's replicas are announced. node-redis hears only that.
		announced = next.replicas
	}
	for _, replica := range missing(s.replicas, next.replicas) {
		tell(wentDown, replica)
	}
	for _, replica := range added {
		tell(cameUp, replica)
	}
	for _, replica := range announced {
		tell(newReplica, replica)
	}
	return changes
}
