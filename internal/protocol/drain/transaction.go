package drain

import "time"

// A WATCH or a MULTI ends with its connection. But ioredis and node-redis send the rest of the transaction on their next
// connection, where it runs unwatched, or step by step. So no host parts from a client inside a transaction:
//
//   - A transaction that has been opened keeps its connection open until the EXEC.
//   - Once a connection has come to a lull, no new transaction opens.
//
// That goes by time, and cannot help in a crash. A connection whose name has the part only-watched needs neither.

const (
	// A host that cannot wait for ever gives a client transactionPatience from its last WATCH or MULTI.
	// So a watch that the application has long abandoned delays nothing.
	transactionPatience = 3 * time.Second

	// Such a host refuses a WATCH once it has been looking for a lull for lastWatch. Any other connection
	// has come to one by then, so only a client that keeps a watch open is refused.
	lastWatch = OpenFor
)

// A Transaction says whether the client counts on a WATCH or a MULTI of its connection.
type Transaction uint8

// Its values.
const (
	NoTransaction Transaction = iota
	Opening                   // a WATCH is not answered yet
	Opened
)

type transactions struct {
	renewed time.Duration

	// The host cannot wait for ever, since it is stopping or moving its clients.
	isUrgent    bool
	urgentSince time.Duration
	lastMove    uint64
}

// NoteTransaction follows each MULTI, and each WATCH that succeeds.
func (t *transactions) NoteTransaction(now time.Duration) { t.renewed = now }

// UrgedFor returns for how long the host has been in a hurry.
func (t *transactions) UrgedFor(now time.Duration) time.Duration {
	if !t.isUrgent {
		return 0
	}
	return now - t.urgentSince
}

func (t *transactions) urge(now time.Duration) { t.isUrgent, t.urgentSince = true, now }

// noteMove starts the time afresh in each move.
func (t *transactions) noteMove(now time.Duration, id uint64) {
	if id != t.lastMove {
		t.lastMove = id
		t.urge(now)
	}
}

// awaits reports whether a transaction keeps its connection open.
func (t *transactions) awaits(now time.Duration, transaction Transaction) bool {
	if transaction == NoTransaction || t.UrgedFor(now) > lastWatch+transactionPatience {
		return false
	}
	return transaction == Opening || !t.isUrgent || now-t.renewed <= transactionPatience
}

// judge takes a command of a transaction that would otherwise wait.
func (t *transactions) judge(now time.Duration, role Role, isOpen bool) Verdict {
	switch {
	case !isOpen && role.opensTransaction():
		return Wait
	case !isOpen: // If the EXEC waited, it might be sent again without its watch.
		return Refuse
	case !role.opensTransaction():
		return Wait
	case t.UrgedFor(now) > lastWatch:
		return Refuse
	}
	return Run
}
