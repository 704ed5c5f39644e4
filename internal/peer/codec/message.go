package codec

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

func (s *Stream) packMessage(m *wire.Message, room *entryRoom) *pb.Message {
	p := &pb.Message{Cluster: m.Cluster, From: packPeer(m.From), To: string(m.To), Via: string(m.Via), Then: string(m.Then)}
	s.packLog(p, m.Log)
	p.Omitted = packOmissions(m.Omitted)
	switch b := m.Body.(type) {
	case *wire.Report:
		if repeats(b.Owes, s.owes) {
			p.Body = &pb.Message_BriefReport{BriefReport: s.packReport(b, nil)}
		} else {
			p.Body = &pb.Message_Report{Report: s.packReport(b, b.Owes)}
		}
		s.remember(b)
	case *wire.Survey:
		p.Body = &pb.Message_Survey{Survey: packSurvey(b)}
	case *wire.Renew:
		p.Body = &pb.Message_Renew{Renew: packRenew(b)}
	case *wire.Grant:
		p.Body = &pb.Message_Grant{Grant: packGrant(b)}
	case *wire.Promise:
		p.Body = &pb.Message_Promise{Promise: packPromise(b, room)}
	case *wire.Append:
		p.Body = &pb.Message_Append{Append: packAppend(b, room)}
	case *wire.Fetch:
		p.Body = &pb.Message_Fetch{Fetch: packFetch(b)}
	case *wire.Page:
		p.Body = &pb.Message_Page{Page: packPage(b, room)}
	case *wire.Rewind:
		p.Body = &pb.Message_Rewind{Rewind: packRewind(b)}
	case *wire.Submit:
		p.Body = &pb.Message_Submit{Submit: packSubmit(b)}
	case *wire.Notices:
		p.Body = &pb.Message_Notices{Notices: &pb.Notices{Writes: each(b.Writes, packAnnounced)}}
	case *wire.Echo:
		p.Body = &pb.Message_Echo{Echo: packEcho(b)}
	case *wire.Sounding:
		p.Body = &pb.Message_Sounding{Sounding: &pb.Sounding{Sent: int64(b.Sent), Ballast: b.Ballast, Returned: b.Returned}}
	case *wire.Parcel:
		p.Body = &pb.Message_Parcel{Parcel: &pb.Parcel{Body: b.Body}}
	case *wire.ParcelHeld:
		p.Body = &pb.Message_ParcelHeld{ParcelHeld: &pb.ParcelHeld{Digest: b.Digest[:]}}
	case *wire.Listing:
		p.Body = &pb.Message_Listing{Listing: packListing(b)}
	case *wire.Proof:
		p.Body = &pb.Message_Proof{Proof: packProof(b)}
	case *wire.Stop:
		p.Body = &pb.Message_Stop{Stop: packStop(b)}
	case *wire.Segment:
		p.Body = &pb.Message_Segment{Segment: &pb.Segment{Tunnel: b.Tunnel, Number: b.Number, IsReply: b.IsReply, IsEnd: b.IsEnd, Data: b.Data}}
	case *wire.Query:
		p.Body = &pb.Message_Query{Query: &pb.Query{Id: b.ID, Command: b.Command}}
	case *wire.Answer:
		p.Body = &pb.Message_Answer{Answer: packAnswer(b)}
	case *wire.Traffic:
		p.Body = &pb.Message_Traffic{Traffic: packTraffic(b)}
	default:
		panic(fmt.Sprintf("codec: no encoding for a body of type %T", b))
	}
	return p
}

// unpackBody returns nil if the message has no body.
func (s *Stream) unpackBody(p *pb.Message) wire.Body {
	switch b := p.Body.(type) {
	case *pb.Message_Report:
		return s.remember(s.unpackReport(b.Report))
	case *pb.Message_BriefReport:
		if r := s.unpackReport(b.BriefReport); s.owes != nil {
			r.Owes = s.owes
			return s.remember(r)
		}
	case *pb.Message_Survey:
		return unpackSurvey(b.Survey)
	case *pb.Message_Renew:
		return unpackRenew(b.Renew)
	case *pb.Message_Grant:
		return unpackGrant(b.Grant)
	case *pb.Message_Promise:
		return unpackPromise(b.Promise)
	case *pb.Message_Append:
		return unpackAppend(b.Append)
	case *pb.Message_Fetch:
		return unpackFetch(b.Fetch)
	case *pb.Message_Page:
		return unpackPage(b.Page)
	case *pb.Message_Rewind:
		return unpackRewind(b.Rewind)
	case *pb.Message_Submit:
		return unpackSubmit(b.Submit)
	case *pb.Message_Notices:
		return &wire.Notices{Writes: each(b.Notices.Writes, unpackAnnounced)}
	case *pb.Message_Echo:
		return unpackEcho(b.Echo)
	case *pb.Message_Sounding:
		return &wire.Sounding{Sent: awake.Time(b.Sounding.Sent), Ballast: orNil(b.Sounding.Ballast), Returned: b.Sounding.Returned}
	case *pb.Message_Parcel:
		return &wire.Parcel{Body: orNil(b.Parcel.Body)}
	case *pb.Message_ParcelHeld:
		return &wire.ParcelHeld{Digest: unpackDigest(b.ParcelHeld.Digest)}
	case *pb.Message_Listing:
		return unpackListing(b.Listing)
	case *pb.Message_Proof:
		return unpackProof(b.Proof)
	case *pb.Message_Stop:
		return unpackStop(b.Stop)
	case *pb.Message_Segment:
		s := b.Segment
		return &wire.Segment{Tunnel: s.Tunnel, Number: s.Number, IsReply: s.IsReply, IsEnd: s.IsEnd, Data: orNil(s.Data)}
	case *pb.Message_Query:
		return &wire.Query{ID: b.Query.Id, Command: orNil(b.Query.Command)}
	case *pb.Message_Answer:
		return unpackAnswer(b.Answer)
	case *pb.Message_Traffic:
		return unpackTraffic(b.Traffic)
	}
	return nil
}

func (s *Stream) remember(r *wire.Report) *wire.Report {
	if len(r.Owes) > 0 {
		s.owes = r.Owes
	}
	if len(r.OwesTimed) > 0 {
		s.owesTimed = r.OwesTimed
	}
	if len(r.Gathered) > 0 {
		s.gathered = r.Gathered
	}
	return r
}

func (s *Stream) packLog(p *pb.Message, log wire.ChosenLog) {
	p.Era = uint64(log.Era)
	p.Chosen = uint64(log.Through)
	p.Level = uint32(log.Level)
	p.LineageAsBefore = repeats(log.Lineage, s.lineage)
	if !p.LineageAsBefore {
		p.Lineage = each(log.Lineage, packRun)
		s.lineage = log.Lineage
	}
	p.MilestonesAsBefore = repeats(log.Milestones, s.milestones)
	if !p.MilestonesAsBefore {
		p.Milestones = each(log.Milestones, packRun)
		s.milestones = log.Milestones
	}
}

func (s *Stream) unpackLog(p *pb.Message) wire.ChosenLog {
	if !p.LineageAsBefore {
		s.lineage = each(p.Lineage, unpackRun)
	}
	if !p.MilestonesAsBefore {
		s.milestones = each(p.Milestones, unpackRun)
	}
	return wire.ChosenLog{Era: wire.Era(p.Era), Through: wire.Slot(p.Chosen), Lineage: s.lineage, Milestones: s.milestones, Level: wire.Level(p.Level)}
}

func repeats[T comparable](list, last []T) bool { return len(list) > 0 && slices.Equal(list, last) }

func (s *Stream) packReport(r *wire.Report, owes []wire.Peer) *pb.Report {
	p := &pb.Report{
		MembersVersion: r.MembersVersion, Share: packShare(r.Share), Kept: uint64(r.Kept), KeepsLog: r.KeepsLog,
		Seq: r.Seq, Lead: packLead(r.Lead),
		Received: uint64(r.Received), Accepted: uint64(r.Accepted), Chosen: uint64(r.Chosen),
		Highest: uint64(r.Highest), Released: uint64(r.Released), Withheld: uint64(r.Withheld),
		Owes: each(owes, packPeer), Flags: uint32(r.Flags), Passed: int64(r.Passed),
		Feed: string(r.Feed), Silent: names[string](r.Silent), Noticed: each(r.Noticed, packNoticeRun),
		LoadTime: int64(r.LoadTime), Loading: each(r.Loading, func(slot wire.Slot) uint64 { return uint64(slot) }),
		GatheredThrough: uint64(r.GatheredThrough), GatheredAsBefore: repeats(r.Gathered, s.gathered),
		OwesTimedAsBefore: repeats(r.OwesTimed, s.owesTimed), Horizon: packHorizon(r.Horizon), Proved: uint64(r.Proved), Covered: int64(r.Covered),
		Clock: int64(r.Clock), SecondClock: int64(r.SecondClock),
		RunsRate: r.Pacing.Runs.Rate, RunsDebt: int64(r.Pacing.Runs.Debt),
		SavesRate: r.Pacing.Saves.Rate, SavesDebt: int64(r.Pacing.Saves.Debt), Wants: r.Pacing.Wants,
	}
	if !p.OwesTimedAsBefore {
		p.OwesTimed = each(r.OwesTimed, packPeer)
	}
	if !p.GatheredAsBefore {
		p.Gathered = each(r.Gathered, packPeer)
	}
	return p
}

func (s *Stream) unpackReport(p *pb.Report) *wire.Report {
	r := &wire.Report{
		MembersVersion: p.MembersVersion, Share: unpackShare(p.Share), Kept: wire.Slot(p.Kept), KeepsLog: p.KeepsLog,
		Seq: p.Seq, Lead: unpackLead(p.Lead),
		Received: wire.Slot(p.Received), Accepted: wire.Slot(p.Accepted), Chosen: wire.Slot(p.Chosen),
		Highest: wire.Slot(p.Highest), Released: wire.Slot(p.Released), Withheld: wire.Slot(p.Withheld),
		Owes: each(p.Owes, unpackPeer), Flags: wire.Flags(p.Flags), Passed: time.Duration(p.Passed),
		Feed: wire.NodeID(p.Feed), Silent: names[wire.NodeID](p.Silent), Noticed: each(p.Noticed, unpackNoticeRun),
		LoadTime: time.Duration(p.LoadTime), Loading: each(p.Loading, func(slot uint64) wire.Slot { return wire.Slot(slot) }),
		Gathered: each(p.Gathered, unpackPeer), GatheredThrough: wire.Slot(p.GatheredThrough),
		OwesTimed: each(p.OwesTimed, unpackPeer), Horizon: unpackHorizon(p.Horizon), Proved: wire.Slot(p.Proved), Covered: time.Duration(p.Covered),
		Clock: time.Duration(p.Clock), SecondClock: time.Duration(p.SecondClock),
		Pacing: wire.Pacing{
			Runs:  wire.Capacity{Rate: p.RunsRate, Debt: time.Duration(p.RunsDebt)},
			Saves: wire.Capacity{Rate: p.SavesRate, Debt: time.Duration(p.SavesDebt)},
			Wants: p.Wants,
		},
	}
	if p.OwesTimedAsBefore {
		r.OwesTimed = s.owesTimed
	}
	if p.GatheredAsBefore {
		r.Gathered = s.gathered
	}
	return r
}

func packHorizon(h wire.Horizon) *pb.Horizon {
	if h == (wire.Horizon{}) {
		return nil
	}
	return &pb.Horizon{Until: int64(h.Until), Bound: int64(h.Bound), Ballot: packBallot(h.Held.Ballot), Through: uint64(h.Held.Through), Reach: int64(h.Reach)}
}

func unpackHorizon(p *pb.Horizon) wire.Horizon {
	if p == nil {
		return wire.Horizon{}
	}
	held := wire.Holding{Ballot: unpackBallot(p.Ballot), Through: wire.Slot(p.Through)}
	return wire.Horizon{Until: time.Duration(p.Until), Bound: time.Duration(p.Bound), Held: held, Reach: time.Duration(p.Reach)}
}

func packLink(l wire.Link) *pb.Link {
	return &pb.Link{To: string(l.To), RoundTrip: int64(l.RoundTrip), Offset: int64(l.Offset)}
}

func unpackLink(p *pb.Link) wire.Link {
	return wire.Link{To: wire.NodeID(p.To), RoundTrip: time.Duration(p.RoundTrip), Offset: time.Duration(p.Offset)}
}

func packSurvey(s *wire.Survey) *pb.Survey {
	links := each(s.Links, packLink)
	return &pb.Survey{
		Seq: s.Seq, Links: links, Backups: names[string](s.Backups), Met: each(s.Met, func(key string) []byte { return []byte(key) }),
		Lost: int64(s.Lost), Hiccups: int64(s.Hiccups), SittingOut: s.SittingOut, TokenMemory: s.TokenMemory, ClockError: int64(s.ClockError),
		OverrunSlot: uint64(s.Overrun.Slot), OverrunBy: int64(s.Overrun.By), Lateness: int64(s.Lateness), Horizon: int64(s.Horizon),
		SpareDisk: s.Disk.Spare, OthersDisk: s.Disk.Others,
	}
}

func unpackSurvey(p *pb.Survey) *wire.Survey {
	links := each(p.Links, unpackLink)
	return &wire.Survey{
		Seq: p.Seq, Links: links, Backups: names[wire.NodeID](p.Backups), Met: each(p.Met, func(key []byte) string { return string(key) }),
		Lost: time.Duration(p.Lost), Hiccups: time.Duration(p.Hiccups), SittingOut: p.SittingOut, TokenMemory: p.TokenMemory, ClockError: time.Duration(p.ClockError),
		Overrun: wire.Overrun{Slot: wire.Slot(p.OverrunSlot), By: time.Duration(p.OverrunBy)}, Lateness: time.Duration(p.Lateness),
		Horizon: time.Duration(p.Horizon), Disk: wire.Disk{Spare: p.SpareDisk, Others: p.OthersDisk},
	}
}

func packRenew(r *wire.Renew) *pb.Renew {
	return &pb.Renew{
		Sent: int64(r.Sent), Length: int64(r.Length), Disowned: int64(r.Disowned),
		Compare: uint64(r.Compare), Timed: r.Timed, NotPlain: r.NotPlain,
		ClockAhead: int64(r.Clock.Ahead), ClockMargin: int64(r.Clock.Margin), ClockBound: int64(r.Clock.Bound),
	}
}

func unpackRenew(p *pb.Renew) *wire.Renew {
	return &wire.Renew{
		Sent: time.Duration(p.Sent), Length: time.Duration(p.Length), Disowned: time.Duration(p.Disowned),
		Compare: wire.Slot(p.Compare), Timed: p.Timed, NotPlain: p.NotPlain,
		Clock: wire.Sighting{Ahead: time.Duration(p.ClockAhead), Margin: time.Duration(p.ClockMargin), Bound: time.Duration(p.ClockBound)},
	}
}

func packGrant(g *wire.Grant) *pb.Grant {
	return &pb.Grant{
		Holder: uint64(g.Holder), Sent: int64(g.Sent), Length: int64(g.Length),
		TimedLength: int64(g.TimedLength), TimedFloor: uint64(g.TimedFloor),
		Floor: uint64(g.Floor), Wall: int64(g.Wall), ClockBound: int64(g.ClockBound),
		ClaimMiddle: int64(g.Claim.Middle), ClaimError: int64(g.Claim.Error), Relies: g.Relies, Defends: g.Defends, SawMove: g.SawMove,
		OutcomeSlot: uint64(g.Outcome.Slot), OutcomeLog: g.Outcome.Log, OutcomeResult: g.Outcome.Result,
		ReaderGap: int64(g.ReaderGap), Members: g.Members, Source: string(g.Source), Sightings: each(g.Sightings, packLink),
		AuditSlot: uint64(g.Audit.Slot), AuditLog: g.Audit.Log, AuditResult: g.Audit.Result, AuditIsCopied: g.AuditIsCopied,
	}
}

func unpackGrant(p *pb.Grant) *wire.Grant {
	return &wire.Grant{
		Holder: wire.Incarnation(p.Holder), Sent: time.Duration(p.Sent), Length: time.Duration(p.Length),
		TimedLength: time.Duration(p.TimedLength), TimedFloor: wire.Slot(p.TimedFloor),
		Floor: wire.Slot(p.Floor), Wall: time.Duration(p.Wall), ClockBound: time.Duration(p.ClockBound),
		Claim: wire.Interval{Middle: time.Duration(p.ClaimMiddle), Error: time.Duration(p.ClaimError)}, Relies: p.Relies, Defends: p.Defends, SawMove: p.SawMove,
		Outcome:   wire.Outcome{Slot: wire.Slot(p.OutcomeSlot), Log: p.OutcomeLog, Result: p.OutcomeResult},
		ReaderGap: time.Duration(p.ReaderGap), Members: p.Members, Source: wire.NodeID(p.Source), Sightings: each(p.Sightings, unpackLink),
		Audit: wire.Outcome{Slot: wire.Slot(p.AuditSlot), Log: p.AuditLog, Result: p.AuditResult}, AuditIsCopied: p.AuditIsCopied,
	}
}

func packPromise(p *wire.Promise, room *entryRoom) *pb.Promise {
	return &pb.Promise{
		Ballot: packBallot(p.Ballot), Flags: uint32(p.Flags),
		After: uint64(p.After), Entries: room.packEntries(p.Entries), More: p.More,
		Newcomers: names[string](p.Newcomers), Before: p.Before,
	}
}

func unpackPromise(p *pb.Promise) *wire.Promise {
	return &wire.Promise{
		Ballot: unpackBallot(p.Ballot), Flags: wire.Flags(p.Flags),
		After: wire.Slot(p.After), Entries: unpackEntries(p.Entries), More: p.More,
		Newcomers: names[wire.NodeID](p.Newcomers), Before: p.Before,
	}
}

func packAppend(a *wire.Append, room *entryRoom) *pb.Append {
	return &pb.Append{
		Lead: packLead(a.Lead), Epoch: a.Epoch, After: uint64(a.After),
		Entries: room.packEntries(a.Entries), Chosen: uint64(a.Chosen), Trimmed: a.Trimmed,
	}
}

func unpackAppend(p *pb.Append) *wire.Append {
	return &wire.Append{
		Lead: unpackLead(p.Lead), Epoch: p.Epoch, After: wire.Slot(p.After),
		Entries: unpackEntries(p.Entries), Chosen: wire.Slot(p.Chosen), Trimmed: p.Trimmed,
	}
}

func packRewind(r *wire.Rewind) *pb.Rewind {
	return &pb.Rewind{Ballot: packBallot(r.Ballot), Epoch: r.Epoch, Received: uint64(r.Received)}
}

func unpackRewind(p *pb.Rewind) *wire.Rewind {
	return &wire.Rewind{Ballot: unpackBallot(p.Ballot), Epoch: p.Epoch, Received: wire.Slot(p.Received)}
}

func packSubmit(s *wire.Submit) *pb.Submit {
	p := &pb.Submit{Writes: packWrites(s.Writes), Passed: s.Passed}
	if s.Probe != nil {
		p.Probe = packProbe(*s.Probe)
	}
	return p
}

func unpackSubmit(p *pb.Submit) *wire.Submit {
	s := &wire.Submit{Writes: each(p.Writes, unpackWrite), Passed: p.Passed}
	if p.Probe != nil {
		s.Probe = new(unpackProbe(p.Probe))
	}
	return s
}

func packProbe(p wire.Probe) *pb.Probe {
	return &pb.Probe{At: int64(p.At), Sent: p.Sent}
}

func unpackProbe(p *pb.Probe) wire.Probe {
	return wire.Probe{At: awake.Time(p.GetAt()), Sent: p.GetSent()}
}

func packEcho(e *wire.Echo) *pb.Echo {
	return &pb.Echo{Lead: packLead(e.Lead), Origin: uint64(e.Origin), Probe: packProbe(e.Probe), Ordered: e.Ordered, Unpromised: e.Unpromised}
}

func unpackEcho(p *pb.Echo) *wire.Echo {
	return &wire.Echo{
		Lead: unpackLead(p.Lead), Origin: wire.Incarnation(p.Origin),
		Probe: unpackProbe(p.Probe), Ordered: p.Ordered, Unpromised: p.Unpromised,
	}
}

func packAnswer(a *wire.Answer) *pb.Answer {
	return &pb.Answer{Asker: uint64(a.Asker), Id: a.ID, Reply: a.Reply, Refused: a.Refused}
}

func unpackAnswer(p *pb.Answer) *wire.Answer {
	return &wire.Answer{Asker: wire.Incarnation(p.Asker), ID: p.Id, Reply: orNil(p.Reply), Refused: p.Refused}
}

func packTraffic(t *wire.Traffic) *pb.Traffic {
	pack := func(s wire.Sample) *pb.Sample {
		return &pb.Sample{Keys: each(s.Keys, func(key string) []byte { return []byte(key) }), Of: s.Of}
	}
	return &pb.Traffic{Period: int64(t.Period), Local: pack(t.Local), Forwarded: pack(t.Forwarded), Writes: pack(t.Writes)}
}

func unpackTraffic(p *pb.Traffic) *wire.Traffic {
	unpack := func(p *pb.Sample) wire.Sample {
		return wire.Sample{Keys: each(p.GetKeys(), func(key []byte) string { return string(key) }), Of: p.GetOf()}
	}
	return &wire.Traffic{Period: time.Duration(p.Period), Local: unpack(p.Local), Forwarded: unpack(p.Forwarded), Writes: unpack(p.Writes)}
}
