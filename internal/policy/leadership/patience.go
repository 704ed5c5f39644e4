package leadership

import "time"

const (
	// BasePatience is how overdue a probe may be before the leader is suspected, on
	// top of a share of its round trip. A wrong suspicion ends no lease, so this can
	// be little more than the network's ordinary spikes.
	BasePatience = 100 * time.Millisecond

	// Patience doubles for each ballot whose probes come back for less than
	// settledBallot, and halves again for each calmSpell in which half would have done.
	settledBallot = 2 * time.Second
	calmSpell     = time.Second
	maxHasty      = 16

	// Every ballot sends the unchosen writes again. On a narrow link they queue behind
	// the last ballot's, and patience must be able to outlast a full queue.
	maxPatience = 5 * time.Minute

	// MaxSilence bounds the excuses for a silence. Reports wait in no queue, but the work of taking over can silence a new leader.
	MaxSilence = 5 * time.Second
)

// patience returns how overdue the leader may be. If it is too short, ballots
// follow one another until it has grown, which costs work but not progress.
func (a *Adviser) patience(v *View) time.Duration { return a.doubled(a.firstPatience(v)) }

// doubled returns a time, doubled for each ballot that more patience might have saved.
func (a *Adviser) doubled(patience time.Duration) time.Duration {
	return max(patience, min(patience<<a.hasty, maxPatience))
}

// firstPatience is the patience before any doubling.
func (a *Adviser) firstPatience(v *View) time.Duration {
	if a.Patience > 0 {
		return a.Patience
	}
	return BasePatience + v.Leader.RoundTrip/20
}

// leaderHasWorked reports whether the present leader has returned a probe, or a slot has been
// chosen since it was named. A run of such leaders makes progress, however soon each is replaced.
func (a *Adviser) leaderHasWorked(v *View) bool { return a.echoed || v.Chosen > a.chosenBefore }

// silentFor returns how long the leader may go unheard. Once it has worked it is done with
// taking over, and what became of earlier ballots does not excuse its silence.
func (a *Adviser) silentFor(v *View) time.Duration {
	if a.leaderHasWorked(v) {
		return max(a.Beat+a.firstPatience(v), a.Silence)
	}
	return a.Beat + min(a.patience(v), MaxSilence)
}

// wasHasty reports whether more patience might have saved the ballot that is ending.
//
// It would not have saved a leader that was ordering writes and then fell silent: reports wait
// in no queue, so that leader has stopped. A leader cannot hear its own silence, and leaves the
// question to the other voters, without whom nobody is replaced.
func (a *Adviser) wasHasty(v *View) bool {
	if !v.votes() || !v.hasLeader() {
		return false
	}
	stopped := v.Leader.Silent || v.isSelf(&v.Leader)
	if stopped && a.leaderHasWorked(v) {
		return false
	}
	return a.progressAt < a.ballotAt.Add(settledBallot)
}

// calmDown halves the patience once half would have done for a while.
func (a *Adviser) calmDown(v *View, overdue time.Duration) {
	// A leader's own probes cross no link, so it goes by how long slots wait to be chosen.
	if overdue > a.patience(v)/2 || v.ChoiceWait > calmSpell {
		a.calmSince = v.Now
	} else if a.hasty > 0 && a.progressAt > a.calmSince.Add(calmSpell) {
		a.hasty--
		a.calmSince = v.Now
		a.slowness /= 2 // Its limit has just halved, which must not turn a wait that is over into a suspicion.
	}
}
