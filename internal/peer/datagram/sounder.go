package datagram

import (
	"cmp"
	"math"
	"time"
)

const (
	// A train has between so many packets. The longest takes a link of FirstRate over trainTime.
	shortestTrain, firstTrain, longestTrain = 4, 8, 192
	trainPacket                             = MaxSize + ipOverhead

	// A link is wide enough if it carries this many times what is expected. That spares a light log long trains.
	ampleGain = 20

	// A train has measured a link if it took this long to pass, and so many times the link's jitter more.
	trainTime    = 10 * time.Millisecond
	trainJitters = 4

	// The peer reports this often while a train arrives.
	trainAckDelay = time.Millisecond

	// A host that stalls makes a link seem narrow. So a sounding goes by the best of several measures.
	fewestMeasures, mostMeasures = 2, 4

	// Soundings take this share of the rate that is expected, but are no closer or further apart than this.
	soundingShare                    = 0.01
	shortestSoundingGap, soundingGap = 2 * time.Second, 30 * time.Second

	// A capacity that the pacer has found is checked this soon, since it may be that of a fault which has ended.
	// That takes at most this share of the link.
	recheckGap   = 500 * time.Millisecond
	recheckShare = 0.08

	// A link that delivers this many times its best has widened. One that is shared varies by less.
	outgrownGain = 1.5
)

// A sounder measures the width of a link that stands by for the log, or that may have widened since it was full.
//
// A new leader sends its whole backlog before the first report on it returns. If it goes too fast, most of
// that is lost, and if too slowly, writes wait. What little the link has carried says nothing of the right
// rate. So now and then the sender sends a train of empty packets at once, and sees how fast they arrive.
// A sounding begins with a short train, and lengthens it only until it makes a queue of about trainTime.
type sounder struct {
	carried   float64 // bytes of paced lanes, in about the last second
	carriedAt time.Duration

	delay, jitter time.Duration // of other packets, one way. The first includes the difference of the clocks.

	train  train // that is on its way, if it has any packets
	length int   // of the next
	sounding

	nextAt, recheckAt time.Duration
	expected          float64 // when the last train left. A link that was ample then may not be for a larger log.
}

// A sounding is a few trains, each sent when the last has arrived.
type sounding struct {
	spent    int // packets
	measures int
	arrived  float64 // bytes of the last train

	best, least float64 // bytes a second that the link seems to carry, and that it surely does
}

type train struct {
	packets   int
	isLongest bool
	first     uint64 // its number
	sent      time.Duration

	before uint64        // the bytes that had arrived before it
	bytes  float64       // of it, that are known to have arrived
	took   time.Duration // for those to pass
}

// isDue reports whether to send a train. A link that carries much of what is expected needs none,
// unless it may have widened.
func (s *sounder) isDue(p *pacer, now time.Duration) bool {
	s.carried *= max(1-(now-s.carriedAt).Seconds(), 0)
	s.carriedAt = now
	if s.train.packets > 0 {
		return false
	}
	l := &p.firm
	if p.isTight(now) && now < l.backedOffAt+l.creepTime { // The lanes are finding out, and their queue would mislead.
		s.sounding = sounding{}
		return false
	}
	if s.carried >= p.expected/2 && !s.mayHaveWidened(p, now) {
		return false
	}
	isDoubted := p.isTooNarrow() || (l.capacity > 0 && (l.backedOffAt > p.soundedAt || l.capacity < catchUpGain*p.expected))
	return s.spent > 0 || now >= s.nextAt || p.expected > 2*s.expected || (isDoubted && now >= s.recheckAt)
}

// mayHaveWidened reports whether to check a capacity, whatever is expected: any link may come to carry writes.
// A link that is really full is left alone. It is in use, and soon backs off again or delivers no more than before.
func (s *sounder) mayHaveWidened(p *pacer, now time.Duration) bool {
	l := &p.firm
	if l.capacity == 0 || now < l.backedOffAt+l.creepTime {
		return false
	}
	isQuiet := s.carried < minPacedBytes && now < p.idleAt+sampleTime
	hasOutgrown := l.rivals.best > outgrownGain*l.bestThen
	return s.spent > 0 || (l.backedOffAt > p.soundedAt && (isQuiet || hasOutgrown))
}

// send takes a packer with no open packet. The train costs the lanes no tokens.
func (s *sounder) send(p *pacer, out packer) {
	if s.spent == 0 { // The link may have narrowed since the last sounding.
		s.length = min(cmp.Or(s.length, firstTrain), firstTrain)
	}
	longest := longestTrain
	if p.firm.capacity == 0 {
		longest = min(max(int(ampleGain*p.expected*trainTime.Seconds()/trainPacket), 2*firstTrain), longest)
	}
	s.length = min(max(s.length, shortestTrain), longest)
	s.train = train{packets: s.length, isLongest: s.length == longest, first: out.sealer.number, sent: out.now, before: s.train.before}
	s.spent += s.length
	s.expected = p.expected
	out.isRush = true
	out.spend = func(int) {}
	for range s.length {
		out.begin(MaxSize)
		out.pad()
	}
	out.close()
}

// observe takes a report, and tells the pacer what a train has shown.
func (s *sounder) observe(r *report, p *pacer, now time.Duration) {
	t := &s.train
	if t.packets == 0 || r.number < t.first {
		t.before = r.bytes
		s.noteDelay(r.arrived - r.sent)
		return
	}
	end := t.first + uint64(t.packets)
	arrived := float64(r.bytes - t.before)
	if r.number < end {
		t.bytes = min(arrived, float64(r.number-t.first+1)*trainPacket)
		t.took = r.arrived - t.sent - s.delay
	}
	if r.number+1 >= end {
		s.judge(arrived, p, now)
		*t = train{before: r.bytes}
	}
}

func (s *sounder) noteDelay(delay time.Duration) {
	s.jitter += (min((delay-s.delay).Abs(), trainTime) - s.jitter) / 16
	s.delay += (delay - s.delay) / 8
}

// judge is told how many bytes have arrived since the train began to.
func (s *sounder) judge(arrived float64, p *pacer, now time.Duration) {
	t := &s.train
	enough := trainTime + trainJitters*s.jitter
	size := float64(t.packets * trainPacket)
	arrived = min(arrived, size)

	// A queue that is too short to time a train well passes no more of a longer one.
	isCutShort := arrived < 0.8*size && (t.isLongest || (s.arrived > 0 && arrived < 1.5*s.arrived))
	s.arrived = arrived
	if isCutShort {
		t.bytes = arrived
	}
	width := t.bytes / max(t.took, time.Millisecond).Seconds()
	fitting := int(1.5 * width * enough.Seconds() / trainPacket)
	s.least = max(s.least, t.bytes/max(t.took+trainJitters*s.jitter, enough).Seconds())
	switch {
	case width < FirstRate && (t.took >= enough || isCutShort):
		s.measures++
		s.best = max(s.best, width, s.least)
		if t.took >= enough {
			s.length = max(fitting, t.packets/4)
		}
		if s.measures >= fewestMeasures {
			p.takeWidth(s.best, s.least, t.sent, now)
		}
		if s.measures == mostMeasures {
			s.end(p, now)
		}
	case t.isLongest:
		p.takeWidth(0, math.Inf(1), t.sent, now)
		s.end(p, now)
	case t.took < trainTime/2:
		s.length = 4 * t.packets
	default:
		s.length = 2 * t.packets
	}
}

func (s *sounder) end(p *pacer, now time.Duration) {
	timeAt := func(rate float64) time.Duration {
		return time.Duration(min(float64(s.spent*trainPacket)/rate, soundingGap.Seconds()) * float64(time.Second))
	}
	s.nextAt = now + max(timeAt(soundingShare*p.expected), shortestSoundingGap)
	s.recheckAt = now + max(timeAt(recheckShare*cmp.Or(p.width, FirstRate)), recheckGap)
	s.sounding = sounding{}
}
