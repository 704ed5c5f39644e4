package intake

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/parcel"
	"github.com/perchdb/perch/internal/policy/preload"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/replica/shipping"
	"github.com/perchdb/perch/internal/sys/awake"
)

// quote is a small write, which may have to yield to a watched transaction for a while.
type quote struct {
	machine.Quote
	name       string
	connection uint64
	yields     time.Duration
}

func (q *quote) Estimate(machine.Depth) machine.Estimate {
	return machine.Estimate{Known: true, Keys: 1, Connection: q.connection}
}
func (q *quote) Yields() time.Duration      { return q.yields }
func (*quote) User() machine.User           { return 0 }
func (*quote) AwaitsExpiry(bool) bool       { return false }
func (*quote) Footprint() machine.Footprint { return machine.Footprint{} }
func (*quote) Commit(int) []byte            { return nil }
func (*quote) Close()                       {}
func (*quote) FitTo(machine.Room)           {}
func (*quote) Shelve()                      {}

// rig takes the place of the replica.
type rig struct {
	*Intake
	view             View
	started, refused []string
}

func newRig() *rig {
	table := peers.New(wire.Peer{Node: "self"}, 0)
	return &rig{view: View{Now: awake.Start, Mono: time.Hour}, Intake: New(Config{
		Peers: table, Shipper: shipping.New(table, parcel.Sizes{}), Flight: &pressure.Flight{},
		Gauge: &pressure.Gauge{}, Preloader: preload.New(nil), FlightBytes: 1 << 20,
	})}
}

func (r *rig) command(q *quote) *Command {
	return &Command{Quote: q, Size: 10, Connection: q.connection, Deadline: r.view.Mono + WriteTimeout, Done: func(_ []byte, err error) {
		if errors.Is(err, machine.ErrTryAgain) {
			r.refused = append(r.refused, q.name)
		}
	}}
}

func (r *rig) note(step Step) {
	if step.Starts {
		r.started = append(r.started, step.Quote.(*quote).name)
	}
}

func (r *rig) take(q *quote) { r.note(r.Take(&r.view, r.command(q))) }

func (r *rig) advance(by time.Duration) {
	r.view.Now, r.view.Mono = r.view.Now.Add(by), r.view.Mono+by
	r.Age(r.view.Now)
	for step := range r.Advance(&r.view) {
		r.note(step)
	}
}

func (r *rig) expect(t *testing.T, started, refused []string) {
	t.Helper()
	if !slices.Equal(r.started, started) || !slices.Equal(r.refused, refused) || r.Waiting() != (pressure.Flight{}) {
		t.Errorf("started %v, refused %v, and %+v wait; want %v and %v", r.started, r.refused, r.Waiting(), started, refused)
	}
}

func TestOnlyOtherConnectionsPassACommandThatWaits(t *testing.T) {
	r := newRig()
	r.take(&quote{name: "waits", connection: 1, yields: 10 * time.Millisecond})
	r.take(&quote{name: "behind", connection: 1})
	r.take(&quote{name: "other", connection: 2})
	r.advance(10 * time.Millisecond)
	r.expect(t, []string{"other", "waits", "behind"}, nil)
}

func TestARefusalTakesTheRestOfItsConnectionWithIt(t *testing.T) {
	r := newRig()
	r.take(&quote{name: "overdue", connection: 1, yields: time.Hour})
	r.advance(500 * time.Millisecond)
	r.take(&quote{name: "behind", connection: 1})
	r.take(&quote{name: "other", connection: 2, yields: time.Millisecond})
	r.advance(r.queues[0].timeout() - 500*time.Millisecond)
	r.expect(t, []string{"other"}, []string{"overdue", "behind"})
}

func TestDeferredCommandsGoAheadOfNewOnes(t *testing.T) {
	r := newRig()
	q, _ := r.Suspend(0, 1)
	r.PutBack(q, r.command(&quote{name: "first", connection: 1}))
	r.take(&quote{name: "new", connection: 1})
	r.PutBack(q, r.command(&quote{name: "second", connection: 1}))
	if r.advance(time.Millisecond); r.started != nil {
		t.Errorf("%v started before the connection was resumed", r.started)
	}
	r.Resume(&r.view, q, nil)
	r.advance(time.Millisecond)
	r.expect(t, []string{"first", "second", "new"}, nil)
}

func TestACommandThatNeedNotWaitAllocatesNothing(t *testing.T) {
	r := newRig()
	c := r.command(&quote{connection: 1})
	r.Take(&r.view, c) // This one keeps the user's account open.
	if n := testing.AllocsPerRun(100, func() {
		step := r.Take(&r.view, c)
		_, claim := step.Commit()
		claim.Release()
	}); n != 0 {
		t.Errorf("it allocates %v times", n)
	}
}

func (q *quote) GatherInputs(machine.Depth) machine.Inputs { return machine.Inputs{} }

func TestACommandThatCameBackLateIsRefusedByItsOwnDeadline(t *testing.T) {
	r := newRig()
	older := r.command(&quote{name: "older"})
	r.advance(time.Second)
	q, _ := r.Suspend(0, 0)
	r.PutBack(q, r.command(&quote{name: "younger"}))
	r.PutBack(q, older)
	r.view.Refusal = ErrOverloaded // so that neither starts
	if r.advance(WriteTimeout - timeToRerun - time.Second); !slices.Equal(r.refused, []string{"older"}) {
		t.Errorf("refused %v", r.refused)
	}
}
