package main

import (
	"cmp"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Weather is what befalls the packets on a link. With -packets that is all of them. Without, it is only
// the UDP datagrams, since a proxy has acknowledged TCP's bytes by the time it sees them.
type weather struct {
	loss, reorder, duplicate float64 // fractions of the packets
	bursts                   float64 // the fraction of 2 ms spans in which all are lost
	blackouts                bool    // all are lost for 50 ms in every 5 s
	noUDP                    bool
	largestUDP               int // if set, longer UDP packets vanish
	mbit                     int // if set, takes the place of the geography's
}

// A way carries packets from one node to another, in order unless the weather says otherwise.
type way struct {
	from, to      *node
	inOrder       chan flight
	narrows, drip bottleneck
}

type bottleneck struct {
	mu   sync.Mutex
	free time.Time // when it will have sent all that waits for it
}

type flight struct {
	due    time.Time
	arrive func()
}

const longestQueue = 100 * time.Millisecond

func (n *network) way(from, to *node) *way {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := n.ways[[2]*node{from, to}]
	if w == nil {
		w = &way{from: from, to: to, inOrder: make(chan flight, 8192)}
		n.ways[[2]*node{from, to}] = w
		go func() {
			for f := range w.inOrder {
				time.Sleep(time.Until(f.due))
				f.arrive()
			}
		}()
	}
	return w
}

// weatherOn gives a link the mix's climate if it joins two regions, unless a fault has given it worse.
func (n *network) weatherOn(w *way) weather {
	n.mu.Lock()
	defer n.mu.Unlock()
	if spell, ok := n.spells[[2]*node{w.from, w.to}]; ok {
		return spell
	}
	if w.from.place == w.to.place {
		return weather{}
	}
	return n.climate
}

// send calls deliver when a packet arrives, which may be never, or twice.
func (n *network) send(geo geography, w *way, size int, udp bool, deliver func()) {
	now, sky := time.Now(), n.weatherOn(w)
	if n.isCut(w.from, w.to) || sky.loses(w, now) || udp && sky.stopsUDP(size) {
		return
	}
	if udp && size > 1000 && n.isDripping(w.from, w.to) {
		if leaves, fits := w.drip.queue(now, size, 80_000); fits {
			time.AfterFunc(time.Until(leaves)+geo.trip(w.from, w.to), deliver)
		}
		return
	}
	leaves, fits := w.narrows.queue(now, size, 1_000_000*cmp.Or(sky.mbit, geo.mbit))
	if !fits {
		return
	}
	f := flight{leaves.Add(geo.trip(w.from, w.to)), deliver}
	if rand.Float64() < sky.duplicate {
		time.AfterFunc(time.Until(f.due)+rand.N(time.Second), deliver)
	}
	if rand.Float64() < sky.reorder {
		time.AfterFunc(time.Until(f.due)+rand.N(30*time.Millisecond), deliver)
		return
	}
	select {
	case w.inOrder <- f:
	default:
	}
}

func (b *bottleneck) queue(now time.Time, size, bitsPerSecond int) (leaves time.Time, fits bool) {
	if bitsPerSecond == 0 {
		return now, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	wait := max(b.free.Sub(now), 0)
	if wait > longestQueue {
		return now, false
	}
	b.free = now.Add(wait + time.Duration(8*size)*time.Second/time.Duration(bitsPerSecond))
	return b.free, true
}

func (sky weather) stopsUDP(size int) bool {
	return sky.noUDP || sky.largestUDP > 0 && size > sky.largestUDP
}

// loses draws each span's fate from its number, so that all links between two regions share their bursts.
func (sky weather) loses(w *way, now time.Time) bool {
	if sky.blackouts && now.UnixMilli()%5000 < 50 {
		return true
	}
	span := rand.New(rand.NewPCG(uint64(now.UnixMilli()/2), uint64(w.from.place<<8|w.to.place)))
	return span.Float64() < sky.bursts || rand.Float64() < sky.loss
}

// spell keeps some weather on the links from some nodes to others, and on the way back if asked, for a while.
func (c *cluster) spell(sky weather, from, to []*node, andBack bool) {
	log.Printf("%6.1fs   %+v from %v to %v, and back: %t", c.now().Seconds(), sky, namesOf(from), namesOf(to), andBack)
	c.network.mu.Lock()
	for _, a := range from {
		for _, b := range to {
			c.spells[[2]*node{a, b}] = sky
			if andBack {
				c.spells[[2]*node{b, a}] = sky
			}
		}
	}
	c.network.mu.Unlock()
	time.Sleep(8 * time.Second)
	c.network.mu.Lock()
	clear(c.spells)
	c.network.mu.Unlock()
}

// spellOnRegion strikes the links out of a region, or into it, or both.
func (c *cluster) spellOnRegion(sky weather) {
	region := c.region()
	from, to := region, c.where(func(n *node) bool { return n.member && !slices.Contains(region, n) })
	if c.rng.IntN(2) == 0 {
		from, to = to, from
	}
	c.spell(sky, from, to, c.rng.IntN(2) == 0)
}

func (c *cluster) spellOnAll(sky weather) { c.spell(sky, c.members(), c.members(), false) }

// flickerUDP blocks UDP at a region until a transport must have turned to TCP, and kills the leader as it comes back.
func (c *cluster) flickerUDP() {
	c.spellOnRegion(weather{noUDP: true})
	c.crash(c.leader())
}
