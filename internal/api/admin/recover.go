package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// An attempt is kept for this long after fewer founders would be chosen. A lost answer should not end it.
	attemptPatience = 2 * time.Second

	// Voters that are all there get this long to restart by themselves, which needs no new era.
	restartPatience = 3 * time.Second
)

// Recover lets a bare majority of voters go on from their disks (R14): see package recovery. Before it seals any,
// it calls confirm with the voters that will take part and those that will not. It does so again if those change, or
// if it finds a voter that may have been replaced. It names such a voter in a note before it calls confirm.
//
// It is safe to interrupt, to repeat, and to run twice at once. The nodes show how far an attempt
// has got, so a command takes up the one that it finds.
func (c *Client) Recover(ctx context.Context, confirm func(present, absent []string) error) error {
	s := c.Survey(ctx)
	if err := s.Formed(); err != nil {
		return err
	}
	if s.Leader != "" {
		return fmt.Errorf("there is nothing to recover: %s leads a majority", s.Leader)
	}
	if !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return s.node(n.Name).Started }) {
		return errors.New("the cluster has never started, so there is nothing to recover: repeat perch init or perch restore")
	}
	if present, absent := s.disks(); len(present) <= len(absent) {
		return s.errShort(absent)
	}
	r := &recovering{Client: c, confirm: confirm, began: c.link.Now(), fetched: map[string]int64{}}
	defer r.warnOfDisplaced()
	if err := r.hurry(ctx, s); !isPending(err) {
		return err
	}
	for {
		r.hasMoved = false
		err := c.pursue(ctx, patience, func(s *Survey) error { return r.hurry(ctx, s) })
		if !isPending(err) || !r.hasMoved {
			return err
		}
	}
}

// Outcome ends a sentence about a recovery that has succeeded.
func (c *Client) Outcome() string {
	if c.leftDispute {
		return "but may take no writes until you settle the dispute: see perch status."
	}
	return "and takes writes."
}

// recovering is one run of the command.
type recovering struct {
	*Client
	confirm func(present, absent []string) error
	began   time.Time

	// What the operator has agreed to.
	present, absent []string
	accepted        []doubt

	attempt   attempt
	agreed    bool      // the operator has agreed to its founders
	fitAt     time.Time // when they were last those that would be chosen
	announced recovery.Step
	hadLeader bool // since the command began

	displaced []string // the warnings of the last survey

	fetched  map[string]int64 // by each founder, when last seen
	hasMoved bool             // one has fetched more, or the operator has taken time, since the command's patience began
}

// An attempt is a number, and the processes that it seals. The zero attempt is none.
type attempt struct {
	era      wire.Era
	founders []wire.Peer
}

func isPending(err error) bool {
	_, is := errors.AsType[notYet](err)
	return is
}

// hurry takes steps for a while, and asks only the nodes that answered a survey. Each survey would wait for those that are gone.
func (r *recovering) hurry(ctx context.Context, s *Survey) error {
	end := r.link.Now().Add(attemptPatience)
	for {
		err := r.step(ctx, s)
		if !isPending(err) || r.link.Now().After(end) || !r.link.Sleep(ctx, pollInterval) {
			return err
		}
		nodes := slices.Clone(s.Nodes)
		r.link.Together(len(nodes), func(i int) {
			if nodes[i].Error == "" {
				nodes[i] = r.link.Status(ctx, r.cluster.Nodes[i])
			}
		})
		if countAnswers(nodes) < countAnswers(s.Nodes) {
			return err
		}
		s = summarize(s.Cluster, nodes)
		if reached, _ := r.attempt.reached(s); reached == recovery.Staged {
			return err // This is the last chance to hear of a voter that has returned.
		}
	}
}

func countAnswers(nodes []NodeStatus) (count int) {
	for _, n := range nodes {
		if n.Error == "" {
			count++
		}
	}
	return count
}

func (r *recovering) warnOfDisplaced() {
	for _, warning := range r.displaced {
		r.note("WARNING: %s.", warning)
	}
}

func (r *recovering) step(ctx context.Context, s *Survey) error {
	r.displaced = s.displacedWarnings()
	if s.Leader != "" {
		r.hadLeader = true
		if leader := s.node(s.Leader); leader.Disputed { // It would never be ready.
			r.note("The voters run again, but %s serves no client while its data differs from another voter's.", leader.Name)
			r.leftDispute = true
			return nil
		}
		return s.awaitService()
	}
	r.takeUpAttempt(s)
	_, alive := r.attempt.reached(s)
	if !alive {
		r.attempt.founders = nil
		r.agreed = false
	}
	if alive && r.attempt.hasStarted(s) {
		return r.order(ctx, s, recovery.Order{Step: recovery.Started})
	}
	if err := r.chooseFounders(s); err != nil {
		return err
	}
	if err := r.ask(s, r.present, r.absent); err != nil {
		return err
	}
	return r.advance(ctx, s)
}

// awaitService returns nil once the leader is ready. If the command cannot reach it, a majority must be.
func (s *Survey) awaitService() error {
	leader := s.node(s.Leader)
	voters := s.voters()
	ready := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool { return !s.node(voter).Ready })
	if leader.Ready || len(ready) > len(voters)/2 {
		return nil
	}
	return pending("%s is not ready: %s", leader.Name, leader.trouble())
}

// takeUpAttempt turns to the highest attempt that has frozen a node, if that is above this command's.
func (r *recovering) takeUpAttempt(s *Survey) {
	for _, n := range s.Nodes {
		status := s.node(n.Name).Recovery
		if status.Step != recovery.None && status.Attempt > r.attempt.era {
			r.turnTo(attempt{status.Attempt, status.Founders})
		}
	}
}

func (r *recovering) turnTo(a attempt) {
	r.attempt = a
	r.fitAt = r.link.Now()
	r.agreed = false
	r.announced = recovery.None
	clear(r.fetched)
}

// reached returns the step that all founders have reached, and whether the attempt has more to do and still can.
func (a attempt) reached(s *Survey) (step recovery.Step, alive bool) {
	step = recovery.Started
	for _, f := range a.founders {
		own, ok := a.stepOf(f, s.node(string(f.Node)))
		if !ok {
			return recovery.None, false
		}
		step = min(step, own)
	}
	return step, step != recovery.Started
}

// hasStarted reports whether all founders have committed, and some have gone on. It is then too late to choose others.
func (a attempt) hasStarted(s *Survey) bool {
	reached, _ := a.reached(s)
	return reached == recovery.Committed && slices.ContainsFunc(a.founders, func(f wire.Peer) bool {
		return !s.node(string(f.Node)).Recovery.Sealed
	})
}

// stepOf returns false if a founder is known to have left the attempt.
func (a attempt) stepOf(founder wire.Peer, n NodeStatus) (recovery.Step, bool) {
	status := n.Recovery
	switch {
	case n.Error != "":
		return recovery.None, true
	case n.Moment.Incarnation != founder.Incarnation, status.Attempt > a.era, n.Era > a.era:
		return recovery.None, false
	case status.Attempt < a.era:
		return recovery.None, true
	case status.Sealed:
		return status.Step, true
	}
	return recovery.Started, true
}

// chooseFounders keeps the attempt, or replaces it. It returns an error unless the operator has agreed to the result.
func (r *recovering) chooseFounders(s *Survey) error {
	draft, err := s.draftPlan()
	now := r.link.Now()
	isFit := err == nil && slices.Equal(draft.Peers(), r.attempt.founders)
	if !isFit && r.agreed && r.mayGoOn(s, draft, err) {
		return nil
	}
	if err != nil {
		if present, absent := s.disks(); len(r.newDoubts(s, present)) > 0 {
			return cmp.Or(r.ask(s, present, absent), err)
		}
		return err
	}
	if r.hadLeader && !isFit {
		return errors.New("the cluster had a leader, and has lost its majority again: see perch status, and run the command again")
	}
	present, absent := draft.Attendance()
	if err := r.ask(s, nodeNames(present), nodeNames(absent)); err != nil {
		return err
	}
	if !isFit {
		if r.mayWaitFor(draft) { // or two commands that reach different voters would undo each other for ever
			return pending("another command has begun a recovery with more voters")
		}
		if len(absent) == 0 && s.mayRestart() && now.Sub(r.began) < restartPatience {
			return pending("all voters are up, and may restart by themselves")
		}
		r.turnTo(attempt{recovery.NewEra(max(s.highestEra(), r.attempt.era), now, r.link.Random()), draft.Peers()})
	}
	r.agreed = true
	r.fitAt = r.link.Now()
	return nil
}

// mayGoOn reports whether the attempt may take another step, although it would not be begun now.
// A further disk is a reason to begin again, since it may outvote an old one. A missing one may only seem so.
func (r *recovering) mayGoOn(s *Survey, draft *recovery.Plan, failure error) bool {
	if draft == nil {
		reached, _ := r.attempt.reached(s)
		return reached == recovery.Committed
	}
	return failure == nil && r.mayWaitFor(draft)
}

// mayWaitFor reports whether the attempt has all of a draft's founders, and has only lately had more.
func (r *recovering) mayWaitFor(draft *recovery.Plan) bool {
	isNew := func(p wire.Peer) bool { return !slices.Contains(r.attempt.founders, p) }
	return !slices.ContainsFunc(draft.Peers(), isNew) && r.link.Now().Sub(r.fitAt) < attemptPatience
}

func (s *Survey) mayRestart() bool {
	return !slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Recovery.Sealed })
}

func (s *Survey) highestEra() (highest wire.Era) {
	for _, n := range s.Nodes {
		n = s.node(n.Name)
		highest = max(highest, n.Era, n.Recovery.Attempt)
	}
	return highest
}

func (r *recovering) newDoubts(s *Survey, voters []string) []doubt {
	return slices.DeleteFunc(s.doubts(voters), func(d doubt) bool { return slices.Contains(r.accepted, d) })
}

// ask has the operator agree to some voters, and to the doubts about them, unless nothing is new.
func (r *recovering) ask(s *Survey, present, absent []string) error {
	doubts := r.newDoubts(s, present)
	if len(doubts) == 0 && slices.Equal(present, r.present) {
		return nil
	}
	warning := describeDoubts(doubts)
	if warning != nil {
		if r.Unattended {
			return fmt.Errorf("%w. To answer, run the command without --yes", warning)
		}
		r.note("WARNING: %v.\n", warning)
	}
	asked := r.link.Now()
	if err := r.confirm(present, absent); err != nil {
		return cmp.Or(warning, err)
	}
	r.present, r.absent = present, absent
	r.accepted = append(r.accepted, doubts...)
	if r.link.Now().Sub(asked) > attemptPatience {
		r.hasMoved = true
		return pending("the nodes may have changed while the question was open")
	}
	return nil
}

// advance gives the order that follows the step which all founders have reached.
func (r *recovering) advance(ctx context.Context, s *Survey) error {
	switch reached, _ := r.attempt.reached(s); reached {
	case recovery.None, recovery.Sealing:
		return r.order(ctx, s, recovery.Order{Step: recovery.Sealed, Founders: r.attempt.founders})
	case recovery.Sealed, recovery.Staging:
		var tails []*recovery.Tail
		for _, f := range r.attempt.founders {
			status := s.node(string(f.Node)).Recovery
			if status.Step == recovery.None {
				return pending("another command has taken the recovery further")
			}
			tails = append(tails, status.Tail)
		}
		plan, err := recovery.NewPlan(tails)
		if err != nil {
			return s.explain(err)
		}
		return r.order(ctx, s, recovery.Order{Step: recovery.Staged, Plan: plan})
	case recovery.Staged, recovery.Committing:
		return r.order(ctx, s, recovery.Order{Step: recovery.Committed})
	default:
		return r.order(ctx, s, recovery.Order{Step: recovery.Started})
	}
}

var announcements = map[recovery.Step]string{
	recovery.Sealed:    "Sealing %s. From here on, the cluster waits until a recovery has finished.",
	recovery.Staged:    "Bringing the whole log to %s.",
	recovery.Committed: "Committing the new log on %s.",
	recovery.Started:   "Starting %s.",
}

// order sends an order to the founders that have not begun its step, and says what the recovery waits for.
func (r *recovering) order(ctx context.Context, s *Survey, o recovery.Order) error {
	o.Attempt = r.attempt.era
	founders := r.attempt.founders
	names := peerNames(founders)
	if o.Step > r.announced {
		r.announced = o.Step
		r.note(announcements[o.Step], strings.Join(names, ", "))
	}
	reasons := make([]string, len(founders))
	r.link.Together(len(founders), func(i int) {
		n := s.node(names[i])
		reasons[i] = n.Name + ": " + cmp.Or(n.trouble(), "ready")
		if step, _ := r.attempt.stepOf(founders[i], n); n.Error != "" || step.HasBegun(o.Step) {
			return
		}
		if err := r.send(ctx, n.Name, verbRecover, order{Seen: n.Moment, Recovery: o}); err != nil {
			reasons[i] = err.Error()
		}
	})
	for _, name := range names {
		if status := s.node(name).Recovery; status.Step == recovery.Staging && status.Fetched != r.fetched[name] {
			r.fetched[name] = status.Fetched
			r.hasMoved = true
		}
	}
	if o.Step == recovery.Staged && len(founders)-1 > (len(r.present)+len(r.absent))/2 {
		reasons = append(reasons, "(to go on without a slow node, stop it, as long as the rest are a majority)")
	}
	return pending("the voters have not recovered yet; it is safe to run the command again\n  %s", strings.Join(reasons, "\n  "))
}
