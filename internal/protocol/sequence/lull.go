package sequence

import "time"

const (
	// LookInterval is the time between two calls of Lull.Look.
	LookInterval = 20 * time.Millisecond

	// A client has sent all of its pipeline once nothing has arrived for so many looks.
	// That outlasts a packet that was lost and sent again.
	silentLooks = 20

	// While the client is owed no reply, waiting delays nothing on its connection. So the silence must then be
	// longer. It cannot be much longer, since the writes of other connections are held meanwhile.
	idleLooks = 60

	// A connection that many callers share may never be silent. Once it has been sending for
	// silentLooks, it is enough that its input has ended with a whole command at so many looks
	// in a row. The packets of one long pipeline hardly ever do.
	wholeLooks = 3

	// While input keeps coming, the replies are let out after so many looks. That is time for
	// a pipeline to begin, for one of its packets to be late, and for the silence after it.
	withholdingLooks = 3 * silentLooks

	// A host that cannot wait refuses the rest of a long pipeline after
	// refusingLooks, so that it ends sooner, and gives up after maxLooks.
	// Both count from the first sign of a pipeline.
	refusingLooks = 50
	maxLooks      = 100
)

// A Lull finds a moment between two pipelines of one connection.
//
// Some clients send a whole pipeline again if its connection ends before the last reply, whichever
// side ends it. So once a write has started, the host may neither close the connection nor make the
// client leave until the rest of that pipeline has arrived and been answered.
//
// The Redis protocol does not mark a pipeline's end. But a client that waits for its replies sends
// nothing meanwhile. So the host withholds them, and the pipeline has ended when the client has fallen silent.
// No rule can do without a time here: a client that stalls between two commands looks exactly like an idle one.
//
// The zero Lull is ready for its first look.
type Lull struct {
	// Urgent says that the host cannot wait for ever. It may be set at any time.
	Urgent bool

	looks, urgentLooks int

	received int  // the connection's count at the last look
	more     bool // input was then waiting, or a command was incomplete
	active   bool // some look has found input, or a reply that was owed

	silent     int // looks in a row without input
	firstInput int // the look that first saw any, or zero
	whole      int // see wholeLooks
	withheld   int // looks since the replies were last let out
}

// Look takes what Connection.Input returns, and whether the client is owed a reply.
// It reports whether the next command is to count as the first of a pipeline.
func (l *Lull) Look(received int, more, owed bool) bool {
	arrived := l.looks > 0 && received != l.received
	l.looks++
	l.received = received
	l.more = more
	if arrived || more || owed {
		l.active = true
	}
	if l.Urgent && l.active {
		l.urgentLooks++
	}
	if arrived && l.firstInput == 0 {
		l.firstInput = l.looks
	}
	switch {
	case more:
		l.silent = 0
		l.whole = 0
	case arrived:
		l.silent = 0
		l.whole++
	default:
		l.silent++
	}
	l.withheld++
	if !l.active {
		l.withheld = 1
	}
	if l.withheld > withholdingLooks && l.silent == 0 {
		l.withheld = 0
	}
	shared := arrived && l.whole >= wholeLooks && l.looks-l.firstInput >= silentLooks
	silence := idleLooks
	if owed {
		silence = silentLooks
	}
	return l.silent > silence || shared || l.urgentLooks > maxLooks
}

// Withholds reports whether the host is to keep its replies back.
func (l *Lull) Withholds() bool { return l.withheld > 0 }

// LetOut stops the withholding until the next look. That can delay the lull, but never makes a false one.
func (l *Lull) LetOut() { l.withheld = 0 }

// Refuses reports whether the host is to refuse the writes that arrive.
func (l *Lull) Refuses() bool { return l.more && l.urgentLooks > refusingLooks }
