// Package admission decides whose commands a node takes when it cannot take them all.
// It is policy: a mistake here costs time or fairness, never a right answer.
package admission

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A User has an account here.
type User = machine.User

const (
	// WorkPerByte is the work that one byte of a command explains. A plain write costs no
	// more than that, so the limit on bytes in flight bounds it already.
	WorkPerByte = 16

	// freeWork is what any command may cost besides. It covers the likes of INCR.
	freeWork = 4 << 10

	// repayRate is how much excess work a user may cause in a second, in the whole cluster.
	// That is about half of each node's applier.
	repayRate = 1 << 30

	// LongWork is a command of several milliseconds. Nothing else runs meanwhile, so its debt
	// counts double. That halves the share of the applier, and leaves bulk loads their speed.
	LongWork = 8 << 20

	// Commands of spacedWork or more, half a millisecond, are sent with gaps between them. A unit of work
	// takes about half of gapPerWork, so other users' writes find the applier free half of the time.
	spacedWork = 1 << 20
	gapPerWork = time.Nanosecond

	// WideKeys is the number of keys from which a command is called wide. Units of work assume an idle
	// processor. On a node that is short of one, each step of a wide command holds up the renewal of
	// leases for tens of milliseconds. So wide commands are priced by the time that they really take.
	WideKeys = 4000

	// Running a wide write is about one part in wideCostFactor of what it costs a node, which also parses,
	// marks, saves and compacts its keys. No more than maxWideRun counts, as the node may have been paused.
	wideCostFactor = 8
	maxWideRun     = 50 * time.Millisecond

	// A user is light if another has had lightFactor times its load, over about loadMemory.
	lightFactor = 4
	loadMemory  = 5 * time.Second

	// loadPerByte is the work of storing a byte. A write that stores nothing counts as much
	// toward its user's load, since it takes as much of the links and the log.
	loadPerByte = 6

	// minHeavyLoad is a few hundred small writes.
	minHeavyLoad = 1 << 20
)

// Excess returns the part of a command's work that its size does not explain. A command
// with any is called costly. An APPEND of one byte to a value of 1 MiB is an example.
func Excess(work, size int) int { return max(work-WorkPerByte*size-freeWork, 0) }

// Accounts has an account for each user who has been active lately. It answers two questions.
//
// May a user start another costly command? Each user has a window of excess work. A command
// takes up its estimate while it is in flight from this node. When it runs, its real cost
// becomes a debt, which is repaid at a fixed rate and takes up the window too. Every node
// runs every write, so the debt includes what the user sends through other nodes.
//
// Who should be refused when the node or its disk is full? Everyone but the light users. If
// all users have about the same load, or there is only one, nobody is light.
type Accounts struct {
	flight   int // the bytes that the node allows in flight
	oversize int // see Oversize
	window   int
	accounts []*Account // in order of first use
	byUser   map[User]*Account
	agedAt   awake.Time
}

// An Account is one user's. Keep it only while it has a command open.
type Account struct {
	user User
	all  *Accounts

	open, bytes int // the commands that this node has taken and not finished
	inFlight    int // those of them that it has sent on
	reserved    int // their estimated excess

	// slowness is how many times their usual debt the user's wide commands have lately cost here.
	// It is at least one, or else zero because none has run yet.
	slowness float64

	nextLong awake.Time // see Space

	debt   int
	recent float64 // all work, fading over loadMemory
}

// NewAccounts returns accounts for a node that allows so many bytes of writes in flight.
func NewAccounts(flightBytes int) *Accounts {
	return &Accounts{flight: flightBytes, window: WorkPerByte * flightBytes, byUser: map[User]*Account{}}
}

func (s *Accounts) of(user User) *Account {
	a := s.byUser[user]
	if a == nil {
		a = &Account{user: user, all: s}
		s.byUser[user] = a
		s.accounts = append(s.accounts, a)
	}
	return a
}

// Open notes a command that this node has taken. Close must follow.
func (s *Accounts) Open(user User, size int) *Account {
	a := s.of(user)
	a.open++
	a.bytes += size
	s.oversize += max(0, size-s.flight)
	return a
}

// Oversize returns by how much single open commands pass all that the node allows in flight.
func (s *Accounts) Oversize() int { return s.oversize }

// Fits reports whether the user's window has room for so much excess. A command that is
// larger than the whole window goes alone.
func (s *Accounts) Fits(a *Account, excess int) bool {
	if a.reserved == 0 {
		return a.debt <= s.window
	}
	return a.reserved+a.debt+excess <= s.window
}

// FitsAgain is Fits for a command that was admitted once, and then deferred. Debts since then hold back only new commands.
func (s *Accounts) FitsAgain(a *Account, excess int) bool {
	return a.reserved == 0 || a.reserved+excess <= s.window
}

// FitsWide is what a wide command must pass besides Fits. A user's first one goes alone.
func (s *Accounts) FitsWide(a *Account, excess int) bool {
	if a.reserved == 0 {
		return true
	}
	return a.slowness > 0 && int(a.slowness*float64(a.reserved+excess))+a.debt <= s.window
}

// Space keeps a gap behind a costly command that this node sends, or that it runs for another origin.
//
// No write passes another in the log. If a user's whole window of costly commands went at once, from
// each of its origins, another user's next write would wait for them all.
func (s *Accounts) Space(user User, excess int) {
	if excess < spacedWork {
		return
	}
	a := s.of(user)
	a.nextLong = max(a.nextLong, s.agedAt.Add(time.Duration(excess)*gapPerWork))
}

// Gap returns how much longer a command with so much excess must wait for that. Estimates may be far
// too high, so the gap ends once the user has no costly command in flight. Its debt then counts what they really cost.
func (s *Accounts) Gap(a *Account, excess int) time.Duration {
	if excess < spacedWork || a.reserved < spacedWork {
		return 0
	}
	return a.nextLong.Sub(s.agedAt)
}

// Reserve notes that an open command is now in flight, and returns how many of the user's are.
func (a *Account) Reserve(excess int) (inFlight int) {
	a.reserved += excess
	a.inFlight++
	return a.inFlight
}

// Release undoes Reserve.
func (a *Account) Release(excess int) {
	a.reserved -= excess
	a.inFlight--
}

// HasOneOpen reports whether the user is sending this node one command at a time.
func (a *Account) HasOneOpen() bool { return a.open == 1 }

// Close undoes Open.
func (a *Account) Close(size int) {
	a.open--
	a.bytes -= size
	a.all.oversize -= max(0, size-a.all.flight)
}

// ChargeWide goes with Pay, and raises the debt for a wide command to what it really cost.
func (s *Accounts) ChargeWide(user User, work int, took time.Duration) {
	a := s.of(user)
	usual := 2 * work
	cost := max(int(repayRate*wideCostFactor*min(took, maxWideRun).Seconds()), usual)
	a.debt += cost - usual

	// One run that was spared by luck says little, so the slowness rises at once and falls in steps.
	slowness := float64(cost) / float64(usual)
	a.slowness = max(slowness, (3*a.slowness+slowness)/4)
}

// RunsWideQuickly reports whether the user's wide commands are known to take about their usual time here.
func (s *Accounts) RunsWideQuickly(user User) bool {
	const tolerated = 3
	a := s.byUser[user]
	return a != nil && a.slowness > 0 && a.slowness < tolerated
}

// Age repays debts, and forgets idle users.
func (s *Accounts) Age(now awake.Time) {
	elapsed := now.Sub(s.agedAt)
	s.agedAt = now
	s.accounts = slices.DeleteFunc(s.accounts, func(a *Account) bool {
		a.debt = max(a.debt-int(repayRate*elapsed.Seconds()), 0)
		a.recent *= float64(loadMemory) / float64(loadMemory+elapsed)
		idle := a.open == 0 && a.debt == 0 && a.recent < freeWork
		if idle {
			delete(s.byUser, a.user)
		}
		return idle
	})
}

func (a *Account) load() float64 { return a.recent + float64(WorkPerByte*a.bytes+a.reserved) }

// Heavy lists the users who are not light. It is empty if nobody has load enough to be the
// cause of a shortage, and then nobody is light either.
type Heavy []User

// Spares reports whether the user is light.
func (h Heavy) Spares(user User) bool { return len(h) > 0 && !slices.Contains(h, user) }

// Heavy returns a new list, which any goroutine may read.
func (s *Accounts) Heavy() (heavy Heavy) {
	limit := s.lightLoad()
	for _, a := range s.accounts {
		if limit > 0 && a.load() >= limit {
			heavy = append(heavy, a.user)
		}
	}
	return heavy
}

// IsLight is Heavy().Spares(user), without the list.
func (s *Accounts) IsLight(user User) bool {
	limit := s.lightLoad()
	if a := s.byUser[user]; a != nil {
		return a.load() < limit
	}
	return limit > 0
}

// lightLoad returns the load below which a user is light, or zero if nobody is.
func (s *Accounts) lightLoad() float64 {
	var heaviest float64
	for _, a := range s.accounts {
		heaviest = max(heaviest, a.load())
	}
	if heaviest < minHeavyLoad {
		return 0
	}
	return heaviest / lightFactor
}
