package transport

import (
	"errors"
	"net"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// blockedAfter is how long UDP may stay silent once the peer has answered over TCP.
	blockedAfter = 150 * time.Millisecond

	// A session that is overdue for this long is given up, with whatever it holds.
	longestOverdue = 2 * time.Second

	// While TCP gets no answer either, the link is cut, and a session is kept for this long. It goes on a round trip after
	// the link is mended. A new one would take three, and wait behind a backlog that had gone into a cold connection.
	longestCut = 10 * time.Second

	// A session that has not come to work in this long counts as blocked, though it goes on probing.
	longestStart = 2 * time.Second

	// heavyFlight is the log of about 20,000 writes a second, on a link of middling length.
	heavyFlight = 512 << 10

	// choiceInterval is how often an overdue path is looked at.
	choiceInterval = 25 * time.Millisecond
)

// A chooser is the part of a path that picks the way for its messages.
//
//	byTCP ── probes of full size arrive ──► byUDP ── an answer is overdue ──► byBoth
//	  ▲                                       ▲────────── it comes ─────────────┤
//	  └──────────────── TCP answers and UDP does not, or 2 s pass ──────────────┘
//
// It acts before it knows. When an answer is overdue, UDP may be blocked, or the peer may be frozen
// or cut off. To find out would take another round trip, so the messages go both ways meanwhile.
// A blockage then delays the log about as much as one lost packet does on TCP. Leases could not bear
// even that, so the control lane is copied to TCP all the time: see thin.
//
// Only then does it ask a question over TCP. If that is answered while UDP stays silent, UDP is
// blocked, and is left until several probes have got through. So is UDP that is far worse than TCP: see poor.go.
type chooser struct {
	isConnected bool          // the control lane's connection is up, and its peer takes datagrams
	isCut       bool          // it is down, and no attempt to make it again has had an answer
	isBlocked   bool          // UDP has been found not to work, and has not been used since
	overdueAt   time.Duration // when the way last became byBoth, or the connection was made

	asked      uint32 // the number of the last question
	askedAt    time.Duration
	answeredAt time.Duration // that one; Never if it has not been

	vouchedUntil   time.Duration // any question has been answered
	doubtsTCPUntil time.Duration // an answer was late

	// These wait for the control lane's writer.
	offer    *offer
	question *question
}

// connect is told that the control lane has been welcomed by a peer that takes datagrams.
// A session outlasts its connection, which on a lossy link may break while UDP does well.
func (p *path) connect(to destination) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.to = to
	p.isConnected = true
	p.isCut = false
	if p.out == nil {
		p.startSending()
	} else {
		p.state.AllowLarge(!to.isLocal)
		p.overdueAt = p.pump.now()
		p.ask()
	}
}

func (p *path) disconnect() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isConnected = false
	p.isCut = true
	if !p.state.Works() {
		p.stopSending()
	}
}

// noteFailure is told why the control lane's connection could not be made.
func (p *path) noteFailure(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	failure, _ := errors.AsType[net.Error](err)
	if failure == nil || !failure.Timeout() {
		p.isCut = false
	}
}

// startSending replaces the session. The caller holds p.mu, as for all below that do not take it.
func (p *path) startSending() {
	p.stopSending()
	if !p.isConnected || p.peer.ctx.Err() != nil {
		return
	}
	p.offer = &offer{Secret: p.state.StartSending(p.pump.now())}
	p.state.AllowLarge(!p.to.isLocal)
	for lane, l := range p.peer.links {
		p.offer.Acknowledged[lane] = l.outbox.lastAcknowledged()
	}
	p.out = &outSession{id: p.offer.Secret.Session()}
	p.out.lanes[wire.LogLane].encoder.stream.Compresses = p.to.compresses
	p.ask()
	p.pump.addSender(p)
	p.hasNews.Store(true)
	p.pump.bell.Ring()
}

func (p *path) stopSending() {
	if p.out == nil {
		return
	}
	p.setWay(byTCP)
	p.pump.removeSender(p)
	p.state.StopSending()
	p.out = nil
	p.offer = nil
	p.question = nil
}

func (p *path) ask() {
	p.asked++
	p.askedAt = p.pump.now()
	p.answeredAt = datagram.Never
	p.question = &question{Number: p.asked, Session: p.out.id}
	control := p.peer.links[wire.ControlLane]
	control.hasNotes.Store(true)
	control.queued.Ring()
}

// appendNotes hands over what waits for the control lane's writer.
func (p *path) appendNotes(dst []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.offer != nil {
		dst = appendNote(dst, offerNote, *p.offer)
	}
	if p.question != nil && p.isConnected {
		dst = appendNote(dst, questionNote, *p.question)
	}
	p.offer = nil
	p.question = nil
	return dst
}

func (p *path) takeAnswer(answer question) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.out == nil:
	case answer.IsKnown:
		p.noteAnswer(answer.Number, p.pump.now())
	case answer.Number == p.asked:
		p.startSending()
	}
}

func (p *path) chooseWay() {
	now := p.pump.now()
	if p.out == nil {
		return
	}
	p.leavePoorUDP(now)
	p.setWay(p.bestWay(now))
	switch p.way() {
	case byTCP:
		if p.state.InDoubt(now) { // It could not deliver what was left from before.
			p.state.Abandon(now)
		}
		if p.in != nil && now-longestStart > p.answeredAt {
			p.noteBlocked()
		}
	case byBoth:
		if p.peer.pulse.hasLasted(now) {
			p.peer.links[wire.LogLane].setWay(byBoth)
		}
		p.resolveDoubt(now)
	case byUDP:
	}
}

func (p *path) bestWay(now time.Duration) way {
	switch {
	case !p.state.Works():
		return byTCP
	case p.way() == byTCP && p.holdsOldMessages():
		return byTCP
	case now >= p.state.OverdueAt():
		return byBoth
	}
	return byUDP
}

// holdsOldMessages reports whether new ones would wait behind those from before a blockage.
func (p *path) holdsOldMessages() bool {
	for i := range p.out.lanes {
		if len(p.out.lanes[i].flights) > 0 {
			return true
		}
	}
	return false
}

// nextChoice returns when chooseWay may next change the way, unless a datagram arrives.
func (p *path) nextChoice(now time.Duration) time.Duration {
	switch best := p.bestWay(now); {
	case best != p.way():
		return now
	case best == byUDP:
		return p.state.OverdueAt()
	case best == byBoth:
		return now + choiceInterval
	}
	return datagram.Never
}

func (p *path) resolveDoubt(now time.Duration) {
	switch {
	case p.isCut && now < p.overdueAt+longestCut:
	case now > p.overdueAt+longestOverdue:
		isAboutToBreak := p.peer.links[wire.ControlLane].losses.isResending() // A paused peer's kernel would answer.
		if !isAboutToBreak || now >= p.overdueAt+longestCut {
			p.startSending()
		}
	case !p.state.InDoubt(now):
	case !p.isConnected:
		p.stopSending()
	case now-blockedAfter > p.answeredAt:
		p.leaveUDP(now)
	}
}

func (p *path) leaveUDP(now time.Duration) {
	p.state.Abandon(now)
	p.setWay(byTCP)
	p.noteBlocked()
}

func (p *path) noteBlocked() {
	if !p.isBlocked {
		p.isBlocked = true
		p.peer.log.Warn("UDP does not pass to and from a peer, so lost packets will delay writes and reads: open the peer port for UDP, both ways")
	}
}

// isHeavy reports whether a lane has so much in flight that it should go both ways only to a peer that is seen to run.
// Most answers are overdue because one of the two hosts has stalled, and that is no time to double their work.
func (p *path) isHeavy(l *link) bool {
	return l.lane == wire.LogLane && p.state.Unacknowledged(int(l.lane)) > heavyFlight && !p.peer.pulse.hasLasted(p.pump.now())
}

func (p *path) setWay(w way) {
	before := way(p.using.Swap(int32(w)))
	if w == before {
		return
	}
	for _, l := range p.peer.links {
		if w != byBoth || !p.isHeavy(l) {
			l.setWay(w)
		}
	}
	if before == byTCP {
		p.isBlocked = false
		p.peer.log.Info("reaching a peer over UDP")
	}
	switch w {
	case byTCP:
		p.breakOffTransfer()
	case byBoth:
		p.overdueAt = p.pump.now()
		p.ask()
	case byUDP:
	}
}
