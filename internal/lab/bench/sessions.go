package bench

import (
	"errors"
	"time"
)

// The sessions workload is steady, with a part of its reads and writes going to keys that have a TTL.
const (
	sessionReadShare  = 0.1 // of the keys read
	sessionWriteShare = 1.0 / 3
	// renewalShare of the writes to sessions have XX, so they only prolong one that has not ended.
	renewalShare = 0.25

	minTTL = 2 * time.Second
	maxTTL = 20 * time.Second

	// expirySlack is how far a key's end may be from its TTL, by the generator's clock. See docs/guarantees.md.
	expirySlack = 250 * time.Millisecond
)

var (
	errEndedEarly = errors.New("the key is absent, though its TTL has not passed")
	errEndedLate  = errors.New("a value whose TTL had passed before the request began")
)

// sessionKeys returns how many keys leave about half of the sessions alive, at so many writes a second in all.
func sessionKeys(writes float64) uint64 {
	return max(uint64(writes*sessionWriteShare*(minTTL+maxTTL).Seconds()/2), minKeys)
}

// ttl is a function of the version, so that any generator can judge it.
func (v version) ttl() time.Duration {
	return minTTL + (time.Duration(mix(^uint64(v))>>1) % (maxTTL - minTTL)).Truncate(time.Millisecond)
}

// A lifespan is a stretch in which a session certainly exists.
//
// A TTL counts from no earlier than its write was sent. Of writes that overlap, any may be the last to take effect.
// So once one of them is acknowledged, the key lasts until the earliest of their ends.
type lifespan struct {
	from, until instant
	earliestEnd instant // among the writes since the key last had none in flight or in doubt
}

func (l lifespan) withWrite(ch *change, isAlone bool) lifespan {
	end := ch.began.add(ch.version.ttl() - expirySlack)
	if isAlone {
		l.earliestEnd = end
	}
	l.earliestEnd = min(l.earliestEnd, end)
	l.until = min(l.until, end)
	return l
}

func (l lifespan) acknowledged(now instant) lifespan {
	if now >= l.until { // Otherwise the key has had no gap.
		l.from = now
	}
	l.until = l.earliestEnd
	return l
}

func (l lifespan) covers(began, ended instant) bool { return l.from <= began && ended < l.until }

// judgeLifetime judges the claim that a session had version v, first seen at seen, at some time from began to now.
func (c *checker) judgeLifetime(s *shard, t *ticket, v version, seen, now instant) error {
	switch life := s.lifespans[t.key]; {
	case v == absent && c.provenance != shared && life.covers(t.began, now):
		return errEndedEarly
	case v != absent && t.began > seen.add(v.ttl()+expirySlack):
		return errEndedLate
	}
	return nil
}
