package debt

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Writes go on in steps of this time, so that they still make batches.
	step = time.Millisecond

	// An origin may make up for this much time in which it took nothing. One large write puts off the next by longestTurn at most.
	longestBurst = 50 * time.Millisecond
	longestTurn  = time.Second

	// Where writes are few, chance makes them bunch. The origin may then make up for enoughWrites, within this time.
	sparseBurst = 500 * time.Millisecond

	// An origin's own rate is measured over about this time.
	ownMemory = 200 * time.Millisecond

	// Fewer writes in a beat show chance, and no rise. To count them would leave the other origins no room.
	enoughWrites = 12

	// An origin that takes this share of its pace is taken to want more.
	hungryShare = 0.9
)

// A Pace spaces one origin's writes. The zero Pace holds nothing back.
type Pace struct {
	isOn bool
	rate float64
	next awake.Time // the turn of the next write

	taken, takes float64 // the weight since the last review, and its recent rate
	writes       int     // since the last review
	wants        float64
	reviewedAt   awake.Time
}

// Review sets the rate, once a beat. isStalled says that something else holds this origin's writes back.
func (p *Pace) Review(now awake.Time, rate float64, isStalled bool) {
	elapsed := now.Sub(p.reviewedAt)
	p.takes = (p.takes*ownMemory.Seconds() + p.taken) / (ownMemory + elapsed).Seconds()
	wants := p.takes
	if p.writes >= enoughWrites { // A rise must be told at once, as other origins may be rising too.
		wants = max(wants, p.taken/max(elapsed, step).Seconds())
	}
	p.taken, p.writes, p.reviewedAt = 0, 0, now
	if rate != Unlimited && wants >= hungryShare*min(rate, p.Rate()) {
		wants = max(2*rate, wants)
	}
	if isStalled || rate == 0 { // Otherwise each origin would come out of a stall thinking that it was alone.
		wants = max(wants, p.wants)
	}
	p.wants = wants
	if rate == Unlimited {
		p.next = 0
	}
	p.isOn, p.rate = rate != Unlimited, rate
}

// Rate returns the one that was last set.
func (p *Pace) Rate() float64 {
	if !p.isOn {
		return Unlimited
	}
	return p.rate
}

// Wants returns the rate that other origins should leave to this one.
func (p *Pace) Wants() uint64 { return uint64(p.wants) }

// Spend counts a write.
func (p *Pace) Spend(now awake.Time, weight int) {
	p.taken += float64(weight)
	p.writes++
	if p.isOn && p.rate > 0 {
		turn := time.Duration(float64(weight) / p.rate * float64(time.Second))
		burst := min(max(enoughWrites*turn, longestBurst), sparseBurst)
		p.next = min(max(p.next, now.Add(-burst)).Add(turn), now.Add(longestTurn))
	}
}

// Wait returns how long the next write must wait, or zero.
func (p *Pace) Wait(now awake.Time) time.Duration {
	if p.isOn && p.rate == 0 {
		return longestTurn
	}
	early := time.Duration(p.next+awake.Time(step)-1).Truncate(step) - time.Duration(now)
	return max(early, 0)
}
