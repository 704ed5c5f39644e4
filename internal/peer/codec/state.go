package codec

import (
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The elements of a parsed list are never nil, but any other part may be. So an
// unpack function that is given such a part reads it through its getters.

func packPeer(p wire.Peer) *pb.Peer {
	return &pb.Peer{Node: string(p.Node), Incarnation: uint64(p.Incarnation)}
}

func unpackPeer(p *pb.Peer) wire.Peer {
	return wire.Peer{Node: wire.NodeID(p.GetNode()), Incarnation: wire.Incarnation(p.GetIncarnation())}
}

func packBallot(b wire.Ballot) *pb.Ballot {
	return &pb.Ballot{Round: b.Round, Owner: uint64(b.Owner), Quorum: uint32(b.Quorum), Era: uint64(b.Era), Kept: uint64(b.Kept)}
}

func unpackBallot(p *pb.Ballot) wire.Ballot {
	return wire.Ballot{
		Round: p.GetRound(), Owner: wire.Incarnation(p.GetOwner()), Quorum: wire.Quorum(p.GetQuorum()),
		Era: wire.Era(p.GetEra()), Kept: wire.Slot(p.GetKept()),
	}
}

func packLead(l wire.Lead) *pb.Lead {
	return &pb.Lead{Ballot: packBallot(l.Ballot), Turn: l.Turn, Leader: packPeer(l.Leader), After: uint64(l.After)}
}

func unpackLead(p *pb.Lead) wire.Lead {
	return wire.Lead{
		Ballot: unpackBallot(p.GetBallot()), Turn: p.GetTurn(),
		Leader: unpackPeer(p.GetLeader()), After: wire.Slot(p.GetAfter()),
	}
}

// entryRoom is memory for packing entries. That is on the path of every write, once
// for each peer and once for the disk, so it is used again.
type entryRoom struct {
	list  []*pb.Entry
	parts []entryParts
}

type entryParts struct {
	entry pb.Entry
	write pb.Write
}

var entryRooms = sync.Pool{New: func() any { return new(entryRoom) }}

func takeRoom() *entryRoom { return entryRooms.Get().(*entryRoom) }

// free must follow the last use of what was packed.
func (r *entryRoom) free() {
	clear(r.parts)
	r.parts = r.parts[:0]
	entryRooms.Put(r)
}

func (r *entryRoom) packEntries(entries []wire.Entry) []*pb.Entry {
	r.list = slices.Grow(r.list[:0], len(entries))[:len(entries)]
	r.parts = slices.Grow(r.parts, len(entries))[:len(entries)]
	list, room := r.list, r.parts
	previous := &wire.Entry{}
	for i := range entries {
		e, p := &entries[i], &room[i].entry
		p.Gap = int64(e.Slot - previous.Slot - 1)
		if e.Ballot != previous.Ballot {
			p.Ballot = packBallot(e.Ballot)
		}
		p.StopTime = int64(e.StopTime)
		p.ClockBound = int64(e.ClockBound)
		p.TrueTime = e.TrueTime
		p.Author = uint64(e.Author ^ previous.Author)
		p.Write = packWrite(&room[i].write, &e.Write)
		list[i], previous = p, e
	}
	return list
}

func unpackEntries(list []*pb.Entry) []wire.Entry {
	var slot wire.Slot
	var ballot wire.Ballot
	var author wire.Author
	return each(list, func(p *pb.Entry) wire.Entry {
		slot += 1 + wire.Slot(p.Gap)
		if p.Ballot != nil {
			ballot = unpackBallot(p.Ballot)
		}
		author ^= wire.Author(p.Author)
		return wire.Entry{
			Slot: slot, Ballot: ballot, Author: author, Write: unpackWrite(p.Write),
			StopTime: time.Duration(p.StopTime), ClockBound: time.Duration(p.ClockBound), TrueTime: p.TrueTime,
		}
	})
}

func packWrites(writes []wire.Write) []*pb.Write {
	list, room := make([]*pb.Write, len(writes)), make([]pb.Write, len(writes))
	for i := range writes {
		list[i] = packWrite(&room[i], &writes[i])
	}
	return list
}

// packWrite fills p and returns it.
func packWrite(p *pb.Write, w *wire.Write) *pb.Write {
	p.Origin, p.Seq, p.Command = uint64(w.Origin), w.Seq, w.Command
	p.Level = uint32(w.Level)
	p.Offer = uint32(w.Offer)
	p.Raise = uint32(w.Raise)
	p.Sweep = w.Sweep
	if w.Notice != nil {
		p.Notice = packNotice(w.Notice)
	}
	if c := w.Roster; c != nil {
		p.Roster = &pb.RosterChange{
			Start: []byte(c.Start), End: []byte(c.End),
			Responders: c.Responders, Pinned: c.Pinned, Budget: int64(c.Budget), Planned: c.Planned,
			Bounded: c.Bounded, Share: []byte(c.Share),
		}
	}
	if c := w.Members; c != nil {
		p.Members = &pb.MemberChange{Base: c.Base, Members: each(c.Members, packMember)}
	}
	if d := w.Drain; d != nil {
		p.Drain = &pb.Drain{Target: d.Target, Ends: d.Ends}
	}
	if j := w.Join; j != nil {
		p.Join = &pb.Join{Peer: packPeer(j.Peer), Replaces: uint64(j.Replaces), Before: j.Before, RetiresNames: j.RetiresNames, Share: packShare(j.Share)}
	}
	if w.Signature != nil {
		p.Signature = packSignature(*w.Signature)
	}
	return p
}

func unpackWrite(p *pb.Write) wire.Write {
	w := wire.Write{Origin: wire.Incarnation(p.GetOrigin()), Seq: p.GetSeq(), Command: orNil(p.GetCommand())}
	w.Level = wire.Level(p.GetLevel())
	w.Offer = wire.Level(p.GetOffer())
	w.Raise = wire.Level(p.GetRaise())
	w.Sweep = p.GetSweep()
	if n := p.GetNotice(); n != nil {
		w.Notice = new(unpackNotice(n))
	}
	if c := p.GetRoster(); c != nil {
		w.Roster = &wire.RosterChange{
			Start: string(c.Start), End: string(c.End),
			Responders: c.Responders, Pinned: c.Pinned, Budget: time.Duration(c.Budget), Planned: c.Planned,
			Bounded: c.Bounded, Share: string(c.Share),
		}
	}
	if c := p.GetMembers(); c != nil {
		w.Members = &wire.MemberChange{Base: c.Base, Members: each(c.Members, unpackMember)}
	}
	if d := p.GetDrain(); d != nil {
		w.Drain = &wire.Drain{Target: d.Target, Ends: d.Ends}
	}
	if j := p.GetJoin(); j != nil {
		w.Join = &wire.Join{Peer: unpackPeer(j.Peer), Replaces: wire.Incarnation(j.Replaces), Before: j.Before, RetiresNames: j.RetiresNames, Share: unpackShare(j.Share)}
	}
	if s := p.GetSignature(); s != nil {
		w.Signature = new(unpackSignature(s))
	}
	return w
}

func packMember(m wire.Member) *pb.Member {
	return &pb.Member{
		Node: string(m.Node), Region: m.Region, Address: m.Address, Drained: m.Drained,
		Voter: m.Voter, Incarnation: uint64(m.Incarnation), Share: packShare(m.Share), Completes: string(m.Completes),
	}
}

func unpackMember(p *pb.Member) wire.Member {
	return wire.Member{
		Node: wire.NodeID(p.Node), Region: p.Region, Address: p.Address, Drained: p.Drained,
		Voter: p.Voter, Incarnation: wire.Incarnation(p.Incarnation), Share: unpackShare(p.Share), Completes: wire.NodeID(p.Completes),
	}
}

func packShare(s share.Share) uint32 { return uint32(s.Part)<<16 | uint32(s.Of) }

func unpackShare(p uint32) share.Share { return share.Share{Part: uint16(p >> 16), Of: uint16(p)} }

func packCheckpoint(c *wire.Checkpoint) *pb.Checkpoint {
	return &pb.Checkpoint{
		Cluster: c.Cluster, Slot: uint64(c.Slot), Ballot: packBallot(c.Ballot), Version: c.Version,
		Members: each(c.Members, packMember), FormerRegions: c.FormerRegions,
		RemovedForGood: c.RemovedForGood, MembersAt: uint64(c.MembersAt), Signatures: each(c.Signatures, packSignature),
		Roster: each(c.Roster, func(r wire.Range) *pb.Range {
			return &pb.Range{Start: []byte(r.Start), Responders: r.Responders, Pinned: r.Pinned, Budget: int64(r.Budget)}
		}),
		Sessions: each(c.Sessions, func(s wire.Session) *pb.Session {
			return &pb.Session{Origin: uint64(s.Origin), Seq: s.Seq}
		}),
		Lineage:    each(c.Lineage, packRun),
		Milestones: each(c.Milestones, packRun), ArchiveSince: uint64(c.Archive.Since), Archive: c.Archive.Digests,
		Changes: c.Changes,
		Removed: each(c.Removed, func(node wire.NodeID) string { return string(node) }),
		Source:  string(c.Source),
		Level:   uint32(c.Levels.Active),
		Offers: each(c.Levels.Offers, func(o wire.Offer) *pb.Offer {
			return &pb.Offer{Origin: uint64(o.Origin), Level: uint32(o.Level)}
		}),
	}
}

func unpackCheckpoint(p *pb.Checkpoint) *wire.Checkpoint {
	return &wire.Checkpoint{
		Cluster: p.Cluster, Slot: wire.Slot(p.Slot), Ballot: unpackBallot(p.Ballot), Version: p.Version,
		Members: each(p.Members, unpackMember), FormerRegions: p.FormerRegions,
		RemovedForGood: p.RemovedForGood, MembersAt: wire.Slot(p.MembersAt), Signatures: each(p.Signatures, unpackSignature),
		Removed: unpackRemoved(p),
		Roster: each(p.Roster, func(r *pb.Range) wire.Range {
			return wire.Range{Start: string(r.Start), Responders: r.Responders, Pinned: r.Pinned, Budget: time.Duration(r.Budget)}
		}),
		Sessions: each(p.Sessions, func(s *pb.Session) wire.Session {
			return wire.Session{Origin: wire.Incarnation(s.Origin), Seq: s.Seq}
		}),
		Lineage:    each(p.Lineage, unpackRun),
		Milestones: each(p.Milestones, unpackRun), Archive: wire.Archive{Since: wire.Slot(p.ArchiveSince), Digests: p.Archive},
		Changes: p.Changes,
		Source:  wire.NodeID(p.Source),
		Levels: wire.Levels{Active: wire.Level(p.Level), Offers: each(p.Offers, func(o *pb.Offer) wire.Offer {
			return wire.Offer{Origin: wire.Incarnation(o.Origin), Level: wire.Level(o.Level)}
		})},
	}
}

func packRun(r wire.Run) *pb.Run {
	return &pb.Run{First: uint64(r.First), Author: uint64(r.Author), Digest: r.Digest}
}

func unpackRun(p *pb.Run) wire.Run {
	return wire.Run{First: wire.Slot(p.First), Author: wire.Author(p.Author), Digest: p.Digest}
}
