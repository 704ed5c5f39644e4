package datagram

import (
	"slices"
	"time"
)

const (
	// A peer is silent when its answer is this much later than a round trip.
	silence = 100 * time.Millisecond

	// A path is stuck when a chunk has been sent this often, as when only small packets get through.
	stuckSends = 4
)

// A sender is the sending half of a path.
//
// In each flush it asks the pacer which lanes may send, cuts their chunks, and hands those to the
// repairer. Each report from the peer then tells the lanes what has arrived or is lost, and tells the
// pacer and the repairer what the link is like.
type sender struct {
	sealer    sealer
	health    health
	watch     watch
	sizer     sizer
	pacer     pacer
	sounder   sounder
	quality   quality
	repairs   repairer
	inherited limit // see pacer.inherit
	streams   []outStream
	turns     uint64 // counts the chunks sent
	resent    uint64

	lastReport report        // without its lanes
	roundTrip  time.Duration // smoothed

	sentAt     time.Duration // when a packet that wants an answer last left
	unanswered time.Duration // when the first such left after the last report; Never if none has
	rushUntil  time.Duration
	isBacklog  bool // the last flush left work waiting, and not only in spare lanes

	// These are kept for their memory.
	frame  [maxLargeFrame]byte
	pieces [maxBundle]piece
}

func newSender(lanes []Lane, secret Secret, now time.Duration) *sender {
	s := &sender{
		sealer:     newSealer(secret, now),
		health:     newHealth(now),
		pacer:      newPacer(now),
		repairs:    repairer{blockDue: Never, blockLoss: minLoss},
		unanswered: Never,
	}
	for _, lane := range lanes {
		s.streams = append(s.streams, outStream{Lane: lane})
	}
	return s
}

func (s *sender) isSilent(now time.Duration) bool { return now-s.roundTrip-silence > s.unanswered }

func (s *sender) isStuck() bool {
	for i := range s.streams {
		if chunks := s.streams[i].chunks; len(chunks) > 0 && chunks[0].sends >= stuckSends {
			return true
		}
	}
	return false
}

func (s *sender) abandon(now time.Duration) {
	s.health.abandon(now)
	s.repairs.repeats = nil
	s.repairs.late.queue = nil
	for _, stream := range s.streams {
		for i := range stream.chunks {
			stream.chunks[i].sends = min(stream.chunks[i].sends, 2) // no longer stuck, but not new either
		}
	}
}

// due returns when flush next has something to send.
func (s *sender) due(now time.Duration) time.Duration {
	due := s.probeDue(now)
	if !s.health.works {
		return due
	}
	for i := range s.streams {
		if s.streams[i].hasWork() {
			due = min(due, s.allowedAt(&s.streams[i], now))
		}
	}
	return min(due, s.repairs.due(), s.sizer.probeDue())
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
	if !s.health.works {
		return s.health.probeDue(now)
	}
	due := Never
	for i := range s.streams {
		switch stream := &s.streams[i]; {
		case !stream.hasWindow(), len(stream.toResend) > 0:
			due = now
		case stream.hasWork() && s.pacer.isDraining(now):
			due = now // Only a report can say that the queue has gone.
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
	out := packer{sealer: &s.sealer, sizer: &s.sizer, batch: batch, now: now, isRush: s.isRushing(now), spend: s.pacer.spend}
	if s.health.works && now >= s.sizer.probeDue() {
		out.addLargeProbe()
		s.sizer.noteProbe(now)
		wantsProbe = true // It draws no report by itself.
	}
	if in != nil && in.hasNews {
		out.add(in.appendReport(s.frame[:0], now))
	}
	if s.health.works {
		s.blankOldStates()
		s.repairs.sendRepeats(&out)
		s.sendChunks(Low, now, &out)
		s.isBacklog = s.hasBacklog()
		s.repairs.reviewBlock(s.isBacklog, &out)
		s.repairs.sendLate(&s.pacer, &out)
		s.sendChunks(Spare, now, &out)
		if s.sounder.isDue(&s.pacer, now) && !s.isSilent(now) {
			out.close()
			s.sounder.send(&s.pacer, out)
			wantsProbe = true // Its end may be lost.
		}
	}
	if wantsProbe {
		out.add([]byte{probeFrame})
		s.health.probedAt = now
		s.noteSent(now)
		if !s.health.works {
			out.pad()
		}
	}
	out.close()
	s.pacer.noteFlush(mark{next: s.sealer.number, arrived: s.lastReport.bytes, at: now, fullAt: s.sizer.fullAt}, s.isBacklog)
}

// blankOldStates shrinks the repeats of the states that this flush replaces.
func (s *sender) blankOldStates() {
	isState := func(w written) bool { return w.kind == state }
	for i := range s.streams {
		stream := &s.streams[i]
		if stream.Priority == Urgent && slices.ContainsFunc(stream.uncut, isState) {
			s.repairs.blank(i)
		}
	}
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

// sendChunk sends a lane's next chunk, or a bundle of them.
func (s *sender) sendChunk(lane int, now time.Duration, out *packer) {
	stream := &s.streams[lane]
	pieces := s.takePieces(lane, now, out.room(true))
	s.turns++
	stream.servedAt = s.turns

	repairedBy := now
	if stream.Priority == Spare || s.isSilent(now) {
		out.add(appendPieces(s.frame[:0], pieces))
	} else {
		repairedBy = s.repairs.send(pieces, stream.Priority, s.isBacklog, out)
	}
	for _, p := range pieces {
		stream.chunk(p.sequence).repairedBy = repairedBy + reorderTime
	}
	clear(pieces)
	s.noteSent(now)
}

// takePieces returns what a lane sends in its next packet. A single new chunk is cut to fill the room
// that the open packet has.
func (s *sender) takePieces(lane int, now time.Duration, room int) []piece {
	stream := &s.streams[lane]
	stream.gauge.review(s.repairs.blockLoss < minLoss/4 || s.isBacklog, now)
	pieces := s.pieces[:0]
	if !s.bundles(stream) {
		size := min(room-chunkOverhead, maxChunk)
		if size <= smallChunk {
			size = maxChunk
		}
		return append(pieces, s.takePiece(lane, size, now))
	}
	for len(pieces) < maxBundle && stream.hasWork() {
		pieces = append(pieces, s.takePiece(lane, maxChunk, now))
	}
	s.sizer.noteBundle(now)
	return pieces
}

func (s *sender) bundles(stream *outStream) bool {
	return s.sizer.passes && stream.gauge.isBusy && stream.Priority != Urgent
}

func (s *sender) takePiece(lane, size int, now time.Duration) piece {
	stream := &s.streams[lane]
	sequence := stream.next(size)
	c := stream.chunk(sequence)
	if c.sends > 0 {
		s.resent++
	} else {
		c.firstSent = now
	}
	c.sends++
	stream.gauge.bytes += float64(len(c.data))
	if stream.Priority != Urgent {
		s.sounder.carried += float64(len(c.data))
	}
	p := piece{lane: lane, sequence: sequence, passes: c.passes, data: c.data}
	if c.isState && c.sends == 1 {
		p.blank = stream.Blank
	}
	return p
}

// noteSent is told of each packet that wants an answer.
func (s *sender) noteSent(now time.Duration) {
	s.sentAt = now
	s.watch.noteSent(now)
	s.unanswered = min(s.unanswered, now)
}

// acknowledge takes the peer's newest report.
func (s *sender) acknowledge(r *report, now time.Duration) {
	if !s.isPossible(r, now) {
		return
	}
	s.sealer.renewKey(r.number, now)
	paced := 0
	for i := range s.streams {
		stream := &s.streams[i]
		stream.acknowledge(&r.lanes[i], r.sent)
		if stream.Priority != Urgent {
			paced += stream.unacknowledged
		}
	}
	if paced < minPacedBytes {
		s.pacer.idleAt = now
	}
	s.unanswered = Never
	s.watch.noteReport(&s.lastReport, r, now)
	s.repairs.late.delay = min(r.outage, maxLateDelay)
	if s.health.noteProbes(r.probes, now) {
		s.pacer = newPacer(now) // It may have taken a blockage for congestion.
		s.pacer.inherit(s.inherited, now)
		s.inherited = limit{}
		s.sounder = sounder{delay: r.arrived - r.sent}
	}

	roundTrip := max(now-r.sent-r.held, 0)
	if s.lastReport.packets == 0 {
		s.roundTrip = roundTrip
	}
	s.roundTrip += (roundTrip - s.roundTrip) / 8
	s.pacer.observe(&s.lastReport, r, roundTrip, now)
	s.sounder.observe(r, &s.pacer, now)
	s.quality.observe(r, s.health.works && s.isBacklog && s.pacer.firm.capacity > 0 && s.pacer.firm.isPoliced, now)
	if s.sizer.observe(r, s.pacer.steadyLoss, s.lostAt(), s.pacer.flight.fullAt, s.pacer.queueOf(r), now) {
		s.leaveBlackHole(now)
	}
	s.repairs.loss = s.pacer.loss
	s.repairs.blockLoss = s.pacer.blockLoss(now)
	if s.repairs.late.isOn() { // The link is far from clean.
		s.repairs.blockLoss = max(s.pacer.loss, minLoss)
	}
	s.repairs.isTight = s.pacer.isTight(now)
	s.repairs.steadyLoss = s.pacer.steadyLoss
	s.lastReport = *r
	s.lastReport.lanes = nil
}

// leaveBlackHole sends again what is in flight in bundles. To hear of each loss would take a round trip more.
func (s *sender) leaveBlackHole(now time.Duration) {
	s.pacer.excuse(now)
	for i := range s.streams {
		if stream := &s.streams[i]; stream.gauge.isBusy {
			stream.findLosses(span{stream.first, stream.end()}, Never-1)
			slices.Sort(stream.toResend)
		}
	}
}

// lostAt returns when the oldest chunk that waits to be sent again first left, or Never.
func (s *sender) lostAt() time.Duration {
	at := Never
	for i := range s.streams {
		if stream := &s.streams[i]; len(stream.toResend) > 0 {
			at = min(at, stream.chunk(stream.toResend[0]).firstSent)
		}
	}
	return at
}

// isPossible reports whether a report is of this session, is later than the last, and claims
// nothing that was not sent.
func (s *sender) isPossible(r *report, now time.Duration) bool {
	last := &s.lastReport
	switch {
	case r.session != s.sealer.session:
		return false
	case r.number >= s.sealer.number, r.sent > now, r.large > now:
		return false
	case r.packets <= last.packets, r.bytes < last.bytes, r.lost < last.lost:
		return false
	}
	for i := range s.streams {
		if !s.streams[i].isPossible(&r.lanes[i]) {
			return false
		}
	}
	return true
}
