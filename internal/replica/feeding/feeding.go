// Package feeding moves the log between nodes (R12). Each node names one peer as its upstream, in its reports.
// That peer sends ahead without waiting, and a receiver that finds a gap asks it to rewind.
//
//	sender.go     whom this node sends the log, and how much at a time
//	upstream.go   from whom it takes the log
//	tree.go       which reader of a region feeds which
//	haste.go      how it finds the log again in time for its horizons
//	slowvoter.go  when a region takes a second copy, since its voter is late
//	fullleader.go when the leader has no room to send that
//	tutor.go      from whom it takes the log while it is far behind
//	search.go     which voter still has the log that its upstream has trimmed
//	catchup.go    from whom it takes a snapshot, once the log that it lacks has been trimmed
//
// Any node may send any other the log of its ballot, so no right answer rests on these choices.
package feeding

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/phase"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A feed whose round trip is longer by less than this leaves no gap that is worth a second copy of the log.
const clearlyFarther = 100 * time.Millisecond

// Config is the parts of a replica that a Feeder reads. It changes none of them.
type Config struct {
	Peers   *peers.Table
	Phase   *phase.State
	Log     *paxos.Log
	Archive machine.Archive // what has left Log
	Share   share.Share     // that this node stores

	BatchBytes int // about the most that one message carries
	HeavyRate  int // bytes a second; zero stands for the default
	Logger     *slog.Logger
}

// A View is the rest of the replica's state at one instant, as far as a Feeder needs it.
type View struct {
	Now  awake.Time
	Lead wire.Lead

	IsLeader  bool    // this node is ordering writes
	IsSettled bool    // the ballot's takeover is well past
	ByteRate  float64 // of the log, a second

	KnownChosen wire.Slot // the most that any peer has seen chosen

	IsHasty bool // writes do not wait for a node that lacks the log (R32)

	Clock time.Duration // the present, by the clock of the horizons
}

// A Delivery is a message that the caller must send.
type Delivery struct {
	To   *peers.Peer
	Body wire.Body
}

// A Feeder is one node's ends of the log's ways.
type Feeder struct {
	peers *peers.Table
	self  *peers.Peer
	phase *phase.State
	log   *paxos.Log
	cfg   Config

	upstream   wire.NodeID // as this node's reports name it
	gaps       peers.Each[gap]
	catchUp    catchUp
	tutoring   tutoring
	search     search
	isHeavy    bool       // the log is: see weighLog
	costlyAt   awake.Time // when it last was: see mayLookAfar
	haste      haste
	slowVoter  slowVoter
	fullLeader fullLeader
	dueAt      awake.Time // see TakeDue

	subscribers peers.Each[subscriber]
	lastBatch   []wire.Entry // in this call of Feed; most peers need the same
	deliveries  []Delivery
}

// New returns a Feeder that feeds nobody, and has no upstream.
func New(cfg Config) *Feeder {
	cfg.HeavyRate = cmp.Or(cfg.HeavyRate, defaultHeavyRate)
	return &Feeder{peers: cfg.Peers, self: cfg.Peers.Self(), phase: cfg.Phase, log: cfg.Log, cfg: cfg}
}

// TakeDue returns when Feed and ChooseUpstream must be called again, if their last calls have asked for that.
func (f *Feeder) TakeDue() (at awake.Time, ok bool) {
	at, f.dueAt = f.dueAt, 0
	return at, at != 0
}

func (f *Feeder) wakeAt(at awake.Time) {
	if f.dueAt == 0 || at < f.dueAt {
		f.dueAt = at
	}
}
