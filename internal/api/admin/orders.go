package admin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A verb is the last part of an order's path.
type verb string

const (
	verbFound   verb = "found"
	verbRestore verb = "restore"
	verbRecover verb = "recover"
	verbKeep    verb = "keep"
	verbLead    verb = "lead"
	verbPin     verb = "pin"
	verbUnpin   verb = "unpin"
	verbStrict  verb = "strict"
	verbAdd     verb = "add"
	verbPromote verb = "promote"
	verbRemove  verb = "remove"
	verbUpgrade verb = "upgrade"
	verbSpread  verb = "spread"
	verbDrain   verb = "drain"
	verbUndrain verb = "undrain"
	verbVouch   verb = "vouch"
	verbConfirm verb = "confirm"
)

// These answers say what became of an order that did not succeed. Any other
// failure is a refusal, which it is useless to repeat.
const (
	statusNoEffect = http.StatusServiceUnavailable
	statusUnknown  = http.StatusGatewayTimeout
)

// order is the body of a POST. Each verb uses Cluster and some of the rest.
type order struct {
	charter

	// Base, with ID, is the version of the membership that a change of it was meant for.
	Base uint64 `json:"base,omitempty"`

	// Seen is when the command last saw the node that it tells to recover, upgrade or drain.
	Seen     replica.Moment `json:"seen,omitzero"`
	Recovery recovery.Order `json:"recovery,omitzero"`

	// These name the step of the clocks that it confirms.
	Serial uint64        `json:"serial,omitempty"`
	Step   time.Duration `json:"step,omitempty"`

	Cluster    string        `json:"cluster"`
	ID         uint64        `json:"id,omitempty,string"`
	Member     Member        `json:"member,omitzero"`
	Target     string        `json:"target,omitempty"` // a node or a region
	Prefix     []byte        `json:"prefix,omitempty"`
	Responders []string      `json:"responders,omitempty"`
	Budget     time.Duration `json:"budget,omitempty"`
	All        bool          `json:"all,omitempty"` // The orders for longer prefixes end too.
	Level      wire.Level    `json:"level,omitempty"`

	// share is the prefix that the order's user administers. The node sets it.
	share string
}

func (o order) operation(v verb, n Node) (Operation, error) {
	node := wire.NodeID(o.Member.Name)
	switch v {
	case verbFound:
		members, err := o.founders()
		if err == nil && o.needsBackup(string(n.View().Replica.Node)) {
			err = errors.New("a voter of a restored cluster must start from the backup")
		}
		if o.isSplit() {
			return afterListening(func(r *replica.Replica) error { return n.StartSpread(r, o.firstCheckpoint(members)) }), err
		}
		return afterListening(func(r *replica.Replica) error { return r.Found(o.ID, members) }), err
	case verbRestore:
		return afterListening(func(r *replica.Replica) error { return n.StartFromBackup(r, o.ID) }), nil
	case verbRecover:
		return func(r *replica.Replica, done machine.Done) { done(nil, r.Recover(o.Seen, o.Recovery)) }, nil
	case verbKeep:
		return func(r *replica.Replica, done machine.Done) { done(nil, r.Keep(o.Seen)) }, nil
	case verbUpgrade:
		return func(r *replica.Replica, done machine.Done) { replica.RaiseLevel(r, o.Seen, o.Level, done) }, nil
	case verbSpread:
		return n.SpreadKeys(), nil
	case verbDrain, verbUndrain:
		drain := wire.Drain{Target: o.Target, Ends: v == verbUndrain}
		return func(r *replica.Replica, done machine.Done) { replica.Drain(r, o.Seen, drain, done) }, nil
	case verbConfirm:
		return func(r *replica.Replica, done machine.Done) { replica.ConfirmStep(r, o.Serial, o.Step, done) }, nil
	case verbVouch:
		return func(_ *replica.Replica, done machine.Done) { n.Vouch(node); done(nil, nil) }, o.Member.check()
	case verbLead:
		return func(r *replica.Replica, done machine.Done) { done(nil, r.MoveLeader(node)) }, nil
	case verbPin:
		return o.changeRoster(v, o.Responders)
	case verbUnpin, verbStrict:
		return o.changeRoster(v, []string{wire.Everyone})
	case verbAdd:
		return o.ifCurrent(func(r *replica.Replica, done machine.Done) { r.AddMember(o.Member.wire(), done) }), o.Member.check()
	case verbPromote:
		return o.ifCurrent(func(r *replica.Replica, done machine.Done) { r.Promote(node, done) }), nil
	case verbRemove:
		return o.ifCurrent(func(r *replica.Replica, done machine.Done) { r.RemoveMember(node, done) }), nil
	}
	return nil, fmt.Errorf("this node knows no order %q: upgrade it", v)
}

// subject returns what the node's log should say of an order, so that it can be traced and undone.
func (o order) subject(v verb) (attributes []any) {
	add := func(name string, value any, isSet bool) {
		if isSet {
			attributes = append(attributes, name, value)
		}
	}
	add("target", cmp.Or(o.Target, o.Member.Name), o.Target != "" || o.Member.Name != "")
	add("region", o.Member.Region, o.Member.Region != "")
	add("address", o.Member.Address, o.Member.Address != "")
	add("prefix", printable(string(o.Prefix)), v == verbPin || v == verbUnpin || v == verbStrict)
	add("responders", strings.Join(o.Responders, ","), len(o.Responders) > 0)
	add("budget", o.Budget.String(), o.Budget != 0)
	add("all", true, o.All)
	add("feature_level", o.Level, o.Level != 0)
	add("backup", o.Backup, o.Backup != "")
	return attributes
}

// afterListening puts off an order to found a cluster while the node has only just started.
// The command then repeats the order, and a staged backup stays.
func afterListening(found func(*replica.Replica) error) Operation {
	return func(r *replica.Replica, done machine.Done) {
		if err := r.CheckListened(); err != nil {
			done(nil, err)
			return
		}
		done(nil, found(r))
	}
}

// ifCurrent voids a change of members that was meant for an earlier membership. An order
// can wait in a paused node's socket long after its command has ended, and must not
// then remove a node that has since been added again.
func (o order) ifCurrent(change Operation) Operation {
	return func(r *replica.Replica, done machine.Done) {
		s := r.Status()
		current := s.Cluster == o.ID && s.MembersVersion == o.Base
		if o.ID != 0 && !current {
			done(nil, fmt.Errorf("%w: the membership has changed since the order was given", machine.ErrTryAgain))
			return
		}
		change(r, done)
	}
}

func (o order) founders() ([]wire.Member, error) {
	if o.ID == 0 || len(o.Members) == 0 {
		return nil, errors.New("a new cluster needs an id and members")
	}
	if len(o.Members) > replica.MaxMembers {
		return nil, fmt.Errorf("a cluster may have at most %d members", replica.MaxMembers)
	}
	if !o.isNamedBy(o.ID) {
		return nil, errors.New("that id belongs to a cluster with other members or another backup")
	}
	var members []wire.Member
	for _, m := range o.Members {
		if err := m.check(); err != nil {
			return nil, err
		}
		if !m.Share.IsWhole() && !o.isSplit() {
			return nil, fmt.Errorf("%s has a share, so it cannot be a founder", m.Name)
		}
		members = append(members, m.wire())
	}
	if !roster.New(0, members, roster.Default()).HasWholeReplicas() {
		return nil, errors.New("each voter with a share needs readers in its region that store the other shares")
	}
	return members, nil
}

func (o order) firstCheckpoint(founders []wire.Member) wire.Checkpoint {
	view := roster.New(0, founders, roster.Default())
	return wire.Checkpoint{Cluster: o.ID, Members: view.Members, Roster: view.Ranges}
}

func (o order) changeRoster(v verb, responders []string) (Operation, error) {
	if len(responders) == 0 {
		return nil, errors.New("a range needs a responder: name a node or a region")
	}
	if len(o.Prefix) > kv.MaxKeySize {
		return nil, fmt.Errorf("a prefix may have at most %d bytes, as a key may", kv.MaxKeySize)
	}
	responders = slices.Compact(slices.Sorted(slices.Values(responders)))
	change := wire.RosterChange{Responders: responders, Pinned: v == verbPin, Budget: o.Budget, Share: o.share}
	return func(r *replica.Replica, done machine.Done) {
		ranges := r.Status().Roster
		if o.All || len(ranges) == 0 {
			ranges = roster.Default()
		}
		propose := r.ChangeRoster
		if v == verbUnpin {
			change, propose = roster.Inherited(ranges, string(o.Prefix)), r.CopyRosterOrder
			change.Share = o.share
		}
		// The first span shows which order is the prefix's own. It changes last, so an order that fails halfway can be repeated.
		spans := roster.Governed(ranges, string(o.Prefix))
		changeInTurn(propose, change, append(slices.Collect(slices.Chunk(spans[1:], spansAtOnce)), spans[:1]), done)
	}, nil
}

// spansAtOnce keeps an order from holding up writes. Each change takes over a millisecond in the largest roster.
const spansAtOnce = 32

// changeInTurn makes one change for each span, a batch at a time. It stops after a batch with a failure.
func changeInTurn(propose func(wire.RosterChange, machine.Done), change wire.RosterChange, batches []roster.Keys, done machine.Done) {
	var failure error
	left := len(batches[0])
	for _, span := range batches[0] {
		change.Start, change.End = span.Start, span.End
		propose(change, func(_ []byte, err error) {
			failure = cmp.Or(failure, err)
			switch left--; {
			case left > 0:
			case failure != nil || len(batches) == 1:
				done(nil, failure)
			default:
				changeInTurn(propose, change, batches[1:], done)
			}
		})
	}
}
