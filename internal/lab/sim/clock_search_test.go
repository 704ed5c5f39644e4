package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// A clockSearch plays steps, starts, outages and confirmations in any order (R41). Its judge knows the true time, and no node does.
//
// No key may end early, with one exception, as in the manual: all voters start with clocks that are within a day of the log, and none shows the error.
type clockSearch struct {
	*World
	dice *rand.Rand

	skipped   time.Duration            // Outages of hours are not played out. They move the true time.
	deadlines map[string]time.Duration // by the true time
	keys      []string

	wasBlind bool          // such a start has happened
	excused  time.Duration // the largest error of under a day since then
}

var (
	searchedLifetimes = []time.Duration{20 * time.Minute, 2 * time.Hour, 20 * time.Hour, 5 * day, 10 * day, 25 * day, 30 * day}

	// Some bring a key to just before its end. None is short enough to be believed for having lasted.
	smallErrors = []time.Duration{19*time.Minute + 50*time.Second, time.Hour, 21 * time.Hour, -time.Hour}
	largeErrors = []time.Duration{5*day - 10*time.Second, 11 * day, 30*day - 20*time.Second, year, -year}
)

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func (s *clockSearch) trueTime() time.Duration { return s.Now() + s.skipped }

// setKey tries to, and remembers the key if it may count on it.
func (s *clockSearch) setKey(n *Node, lifetime time.Duration) *Request {
	key, deadline := s.unique(), s.trueTime()+lifetime
	r := n.Send(fmt.Sprint("SET ", key, " v PX ", lifetime.Milliseconds()))
	r.Then(func(r *Request) {
		if r.OK() {
			s.keys, s.deadlines[key] = append(s.keys, key), deadline
		}
	})
	return r
}

func (s *clockSearch) meet(n *Node, command, key, ifGone string) *Request {
	r := n.Send(fmt.Sprintf(command, key))
	r.Then(func(r *Request) {
		if left := s.deadlines[key] - s.trueTime(); r.Reply == ifGone && left > s.excused+time.Second {
			s.Failf("wrong answer: a key is gone with %v left, of which %v is excused: %v", left, s.excused, r)
		}
	})
	return r
}

// work has clients go on for a while. The operator may confirm at any moment, but only clocks that are right.
func (s *clockSearch) work(span time.Duration) {
	for end := s.Now() + span; s.Now() < end; s.Run(100 * ms) {
		n := oneOf(s.dice, s.nodes...)
		s.meet(n, "GET %s", oneOf(s.dice, s.keys...), "$-1\r\n")
		s.meet(n, "SET %s other NX", oneOf(s.dice, s.keys...), "+OK\r\n")
		if s.dice.IntN(10) == 0 {
			s.setKey(n, oneOf(s.dice, searchedLifetimes...))
		}
		if s.dice.IntN(40) == 0 {
			s.confirmIfRight()
		}
	}
}

func (s *clockSearch) confirmIfRight() {
	leader := s.Leader()
	if leader == nil || slices.ContainsFunc(s.nodes, func(n *Node) bool { return n.wallError != s.skipped }) {
		return
	}
	if hold := leader.Status().Hold; hold.IsOn() {
		replica.ConfirmStep(leader.process.replica, hold.Serial, hold.Step(), func([]byte, error) {})
	}
}

// move gives the nodes new clocks, which are wrong by about so much. Some of them restart, or all after an outage.
func (s *clockSearch) move(voters int, wrongBy time.Duration) {
	isOutage := s.dice.IntN(3) != 0
	restarting := where(s.nodes, func(*Node) bool { return isOutage || s.dice.IntN(2) == 0 })
	for _, n := range restarting {
		n.Crash()
	}
	s.Run(time.Second)
	if isOutage {
		s.skipped += oneOf(s.dice, 0, 0, 2*time.Hour, 2*day)
	}
	areEqual, isSmall, isShown := s.dice.IntN(3) == 0, wrongBy.Abs() < day, false
	for i, n := range s.nodes {
		own := wrongBy
		if !areEqual {
			own = oneOf(s.dice, wrongBy, wrongBy, wrongBy, wrongBy-wrongBy/1000, wrongBy*2/3, 0)
		}
		n.SetWallError(s.skipped + own)
		// Nothing tells clocks that are behind from a shorter outage.
		isShown = isShown || i < voters && (!slices.Contains(restarting, n) || own == 0 && wrongBy >= 0)
	}
	s.wasBlind = s.wasBlind || isSmall && wrongBy != 0 && !isShown
	if s.wasBlind && isSmall {
		s.excused += wrongBy.Abs()
	}
	for _, n := range restarting {
		n.Start()
	}
	s.work(time.Duration(6+s.dice.IntN(12)) * time.Second)
}

func (s *clockSearch) play(voters int) {
	leader, _ := s.castWithExactClocks()
	s.setKey(leader, 2*year).Wait()
	for _, lifetime := range searchedLifetimes {
		if s.dice.IntN(2) == 0 {
			s.setKey(leader, lifetime).Wait()
		}
	}
	s.work(4 * time.Second)
	for range 1 + s.dice.IntN(3) {
		s.move(voters, oneOf(s.dice, oneOf(s.dice, oneOf(s.dice, smallErrors...), 0), oneOf(s.dice, largeErrors...)))
	}
	s.move(voters, 0)
	for range 15 {
		s.confirmIfRight()
		s.Run(time.Second)
	}
	s.awaitTime(5 * time.Second)
	for _, n := range s.nodes {
		for _, key := range s.keys {
			if r := s.meet(n, "GET %s", key, "$-1\r\n").Wait(); !r.OK() {
				s.Failf("no progress: the clocks are right and confirmed: %v", r)
			}
		}
		if r := s.setKey(n, time.Hour).Wait(); !r.OK() {
			s.Failf("no progress: the clocks are right and confirmed: %v", r)
		}
	}
}

func TestR41SeedsOfClocksAndStarts(t *testing.T) {
	for _, voters := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			playSeeds(t, max(*seedsFlag, 24), newest(even(voters, voters/3, replica.Tuning{})), func(w *World) {
				s := clockSearch{World: w, dice: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), deadlines: map[string]time.Duration{}}
				s.play(voters)
			})
		})
	}
}
