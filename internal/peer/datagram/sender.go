package datagram

import (
	"slices"
	"time"
)

const (
	// A chunk up to this size is repeated. That costs more bytes than parity, but no packets.
	smallChunk = 400

	// A packet is ridden by repairs from their first time on. They get one of their own at the
	// second, so a busy link needs no timers. Each counts from when the chunk or block was sent.
	repeatFrom, repeatBy = 1 * time.Millisecond, 7 * time.Millisecond
	parityFrom, parityBy = 4 * time.Millisecond, 7 * time.Millisecond

	// A late repair may leave once it would have outlasted an outage, and must within this long.
	lateSlack = 2 * time.Millisecond

	// Short outages come often, so the next may strike a block's late parity. That is spread over
	// the time from its delay up to this, so that no outage takes much of it.
	lateEnd = 30 * time.Millisecond

	// maxLateDelay bounds the late repairs that wait, whatever the peer reports.
	maxLateDelay = 500 * time.Millisecond

	// Behind a backlog nobody gains from prompt parity, so blocks stay open longer and cost less.
	backlogParityBy = 25 * time.Millisecond

	// A peer is silent when its answer is this much later than a round trip.
	silence = 100 * time.Millisecond

	// A path is stuck when a chunk has been sent this often, as when only small packets get through.
	stuckSends = 4

	// A sender that waits for news sends probes this far apart, unless it has other packets to send.
	probeInterval = 25 * time.Millisecond

	// A path that does not work is probed as often for its first second, and then rarely. One
	// that was abandoned needs several probes to arrive. If it is abandoned again soon after it
	// returns, it needs twice as many, so that a poor one is seldom tried.
	eagerProbing      = time.Second
	rareProbeInterval = 250 * time.Millisecond
	minProbesToReturn = 8
	maxProbesToReturn = 1024
	provenAfter       = time.Minute

	// A round trip that has stayed longer for once or twice this time is no longer news of a queue.
	queueMemory = time.Second
)

// A sender is the sending half of a path.
type sender struct {
	sealer  sealer
	pacer   pacer
	encoder encoder
	streams []outStream
	turns   uint64 // counts the chunks sent

	repeats, late []repair      // each in the order in which they are due
	lateDelay     time.Duration // zero while the link needs no late repair
	blockDue      time.Duration // when the open block must be closed; Never if there is none

	works          bool
	started        time.Duration
	probedAt       time.Duration
	probes         uint64 // that the peer has had
	probesNeeded   uint64
	probesToReturn uint64 // after it was last abandoned
	worksSince     time.Duration

	lastReport  report        // without its lanes
	roundTrip   time.Duration // smoothed
	shortest    recentMax     // of the last round trips, negated
	sentAt      time.Duration // when a packet last left
	unanswered  time.Duration // when the first chunk left after the last report; Never if none has
	rushUntil   time.Duration
	resent      uint64
	frameBuffer []byte
}

// A repair is a frame that is to be sent whether or not anything was lost.
type repair struct {
	frame    []byte
	from, by time.Duration
	more     int // repeats after this one
}

func newSender(lanes []Lane, secret Secret, now time.Duration) *sender {
	s := &sender{
		sealer: newSealer(secret, now), pacer: newPacer(now),
		started: now, probedAt: now - probeInterval, probesNeeded: 1, unanswered: Never, blockDue: Never,
		frameBuffer: make([]byte, 0, MaxSize),
	}
	for _, lane := range lanes {
		s.streams = append(s.streams, outStream{Lane: lane})
	}
	return s
}

func (s *sender) isSilent(now time.Duration) bool { return now-s.roundTrip-silence > s.unanswered }

// showsQueue reports whether the round trip has just grown by more than the pacer lets it.
func (s *sender) showsQueue() bool { return s.roundTrip+s.shortest.value() > firmTemper.queue }

func (s *sender) isStuck() bool {
	for i := range s.streams {
		if chunks := s.streams[i].chunks; len(chunks) > 0 && chunks[0].sends >= stuckSends {
			return true
		}
	}
	return false
}

func (s *sender) abandon(now time.Duration) {
	if now >= s.worksSince+provenAfter {
		s.probesToReturn = 0
	}
	s.works = false
	s.probesToReturn = min(max(2*s.probesToReturn, minProbesToReturn), maxProbesToReturn)
	s.probesNeeded = s.probes + s.probesToReturn
	s.repeats = nil
	s.late = nil
	for _, stream := range s.streams {
		for i := range stream.chunks {
			stream.chunks[i].sends = min(stream.chunks[i].sends, 2) // no longer stuck, but not new either
		}
	}
}

// due returns when flush next has something to send.
func (s *sender) due(now time.Duration) time.Duration {
	due := s.probeDue(now)
	if !s.works {
		return due
	}
	for i := range s.streams {
		if s.streams[i].hasWork() {
			due = min(due, s.allowedAt(&s.streams[i], now))
		}
	}
	for _, queue := range [...][]repair{s.repeats, s.late} {
		if len(queue) > 0 {
			due = min(due, queue[0].by)
		}
	}
	return min(due, s.blockDue)
}

// allowedAt returns when a stream that has work may next send.
func (s *sender) allowedAt(stream *outStream, now time.Duration) time.Duration {
	switch {
	case stream.Priority == Urgent:
		return now
	case s.isSilent(now):
		return Never
	case len(stream.toResend) > 0 && stream.toResend[0] == stream.first:
		return now // All else waits for this chunk, and it is one packet in a round trip.
	}
	return s.pacer.allowedAt(stream.Priority == Spare, now)
}

// probeDue returns when a packet must be sent only to get a report. Otherwise the last chunks
// before a pause could be lost unnoticed, and so could the news that a window has opened.
func (s *sender) probeDue(now time.Duration) time.Duration {
	if !s.works {
		if now < s.started+eagerProbing {
			return s.probedAt + probeInterval
		}
		return s.probedAt + rareProbeInterval
	}
	due := Never
	for i := range s.streams {
		switch stream := &s.streams[i]; {
		case !stream.hasWindow(), len(stream.toResend) > 0:
			due = now
		case len(stream.chunks) > 0:
			due = min(due, stream.chunks[0].repairedBy+s.roundTrip)
		}
	}
	return max(due, s.sentAt+probeInterval)
}

// flush sends all that may go now, the most pressing first.
func (s *sender) flush(now time.Duration, in *receiver, batch *Batch) {
	s.pacer.refill(now)
	wantsProbe := now >= s.probeDue(now)
	out := packer{sealer: &s.sealer, batch: batch, now: now, isRush: s.isRushing(now), spend: s.pacer.spend}
	if in != nil && in.hasNews {
		out.add(in.appendReport(s.frameBuffer, now))
	}
	if s.works {
		s.sendRepeats(now, &out)
		s.sendChunks(Low, now, &out)
		s.reviewBlock(now, &out)
		s.sendLate(now, &out)
		s.sendChunks(Spare, now, &out)
	}
	if wantsProbe {
		out.add([]byte{probeFrame})
		s.probedAt = now
		s.sentAt = now
		if !s.works {
			out.pad()
		}
	}
	out.close()
}

// isRushing reports whether a backlog is being sent, new or lost, or lately was.
func (s *sender) isRushing(now time.Duration) bool {
	for i := range s.streams {
		stream := &s.streams[i]
		hasBacklog := float64(stream.uncutBytes) > s.pacer.firm.burst() || len(stream.toResend) > 0
		if hasBacklog && stream.Priority != Spare {
			s.rushUntil = now + sampleTime
		}
	}
	return now < s.rushUntil
}

// sendChunks sends from the lanes of at least some priority, for as long as they are allowed.
func (s *sender) sendChunks(lowest Priority, now time.Duration, out *packer) {
	for lane, ok := s.pickLane(lowest, now); ok; lane, ok = s.pickLane(lowest, now) {
		s.sendChunk(lane, now, out)
	}
}

func (s *sender) pickLane(lowest Priority, now time.Duration) (lane int, ok bool) {
	var best *outStream
	for i := range s.streams {
		stream := &s.streams[i]
		switch {
		case stream.Priority > lowest || !stream.hasWork():
		case s.allowedAt(stream, now) > now:
			s.pacer.noteWait(stream.Priority == Spare)
		case best == nil || stream.goesBefore(best):
			best = stream
			lane = i
		}
	}
	return lane, best != nil
}

// hasBacklog reports whether any lane but a spare one has work.
func (s *sender) hasBacklog() bool {
	for i := range s.streams {
		if s.streams[i].Priority != Spare && s.streams[i].hasWork() {
			return true
		}
	}
	return false
}

// sendChunk sends a lane's next chunk, and arranges its repair.
func (s *sender) sendChunk(lane int, now time.Duration, out *packer) {
	stream := &s.streams[lane]
	size := out.room(true) - blockHeaderSize - chunkHeaderSize
	if size <= smallChunk {
		size = maxChunk
	}
	sequence := stream.next(min(size, maxChunk))
	c := stream.chunk(sequence)
	if c.sends > 0 {
		s.resent++
	}
	c.sends++
	s.turns++
	stream.servedAt = s.turns
	s.sentAt = now
	s.unanswered = min(s.unanswered, now)

	p := piece{lane, sequence, c.passes, c.data}
	repairTime := s.lateDelay + lateSlack
	switch {
	case stream.Priority == Spare || s.isSilent(now):
		out.add(p.append(append(s.frameBuffer, chunkFrame)))
		repairTime = 0
	case len(c.data) <= smallChunk:
		repeats := parityFor(1, s.pacer.loss)
		s.sendSmall(p, repeats, now, out)
		repairTime = max(repairTime+repeatBy, time.Duration(repeats)*repeatBy)
	default:
		out.add(s.encoder.add(s.frameBuffer, p, now))
		if len(s.encoder.sent) == maxDataShards {
			s.closeBlock(out)
		}
		repairTime += parityBy
		if s.lateDelay > 0 {
			repairTime = max(repairTime, lateEnd+lateSlack)
		}
	}
	c.repairedBy = now + repairTime + reorderTime
}

func (s *sender) sendSmall(p piece, repeats int, now time.Duration, out *packer) {
	frame := p.append(append(make([]byte, 0, 1+chunkHeaderSize+len(p.data)), chunkFrame))
	s.sendRepair(repair{frame: frame, more: repeats}, now, out)
	if s.lateDelay > 0 {
		s.addLate(frame, now, 1) // One copy could meet the next outage.
	}
}

func (s *sender) sendRepeats(now time.Duration, out *packer) {
	for len(s.repeats) > 0 && s.repeats[0].from <= now {
		r := s.repeats[0]
		s.repeats = drop(s.repeats, 1)
		s.sendRepair(r, now, out)
	}
}

func (s *sender) sendRepair(r repair, now time.Duration, out *packer) {
	out.add(r.frame)
	if r.more > 0 {
		s.repeats = append(s.repeats, repair{r.frame, now + repeatFrom, now + repeatBy, r.more - 1})
	}
}

// reviewBlock closes the open block if it is old enough.
func (s *sender) reviewBlock(now time.Duration, out *packer) {
	if len(s.encoder.sent) == 0 {
		return
	}
	opened := s.encoder.sent[0]
	from := opened + parityFrom
	s.blockDue = opened + parityBy
	if s.hasBacklog() {
		from = opened + backlogParityBy
		s.blockDue = from
	}
	if now >= from {
		s.closeBlock(out)
	}
}

func (s *sender) closeBlock(out *packer) {
	sent := s.encoder.sent
	prompt, late := s.encoder.close(s.pacer.loss, s.lateDelay > 0)
	s.blockDue = Never
	for _, frame := range prompt {
		out.add(frame)
	}
	for i, frame := range late {
		spread := sent[0] + max(lateEnd-s.lateDelay, 0)*time.Duration(i)/time.Duration(len(late))
		s.addLate(frame, max(sent[min(i, len(sent)-1)], spread), 0)
	}
}

// addLate schedules the late repair of what was sent at the given time.
func (s *sender) addLate(frame []byte, sent time.Duration, repeats int) {
	r := repair{frame: frame, from: sent + s.lateDelay, by: sent + s.lateDelay + lateSlack, more: repeats}
	i := len(s.late)
	for i > 0 && s.late[i-1].from > r.from {
		i--
	}
	s.late = slices.Insert(s.late, i, r)
}

// sendLate drops the repairs for which the link has no room. They would double a queue.
func (s *sender) sendLate(now time.Duration, out *packer) {
	for len(s.late) > 0 && s.late[0].from <= now {
		if s.pacer.allowsLateRepair(now) {
			s.sendRepair(s.late[0], now, out)
		}
		s.late = drop(s.late, 1)
	}
}

// acknowledge takes the peer's newest report.
func (s *sender) acknowledge(r *report, now time.Duration) {
	if !s.isPossible(r, now) {
		return
	}
	s.sealer.renewKey(r.number, now)
	for i := range s.streams {
		s.streams[i].acknowledge(&r.lanes[i], r.sent)
	}
	s.unanswered = Never
	s.lateDelay = min(r.outage, maxLateDelay)
	s.probes = r.probes
	if !s.works && s.probes >= s.probesNeeded {
		s.works = true
		s.worksSince = now
		s.pacer = newPacer(now) // It may have taken a blockage for congestion.
	}

	roundTrip := max(now-r.sent-r.held, 0)
	if s.lastReport.packets == 0 {
		s.roundTrip = roundTrip
	}
	s.roundTrip += (roundTrip - s.roundTrip) / 8
	s.shortest.add(-roundTrip, now, queueMemory)
	s.pacer.observe(&s.lastReport, r, roundTrip, s.sealer.number-r.number, now)
	s.lastReport = *r
	s.lastReport.lanes = nil
}

// isPossible reports whether a report is of this session, is later than the last, and claims
// nothing that was not sent.
func (s *sender) isPossible(r *report, now time.Duration) bool {
	last := &s.lastReport
	if r.session != s.sealer.session || r.number >= s.sealer.number || r.sent > now {
		return false
	}
	if r.packets <= last.packets || r.bytes < last.bytes || r.lost < last.lost {
		return false
	}
	for i := range s.streams {
		if !s.streams[i].isPossible(&r.lanes[i]) {
			return false
		}
	}
	return true
}
