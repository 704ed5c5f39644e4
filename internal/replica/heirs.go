package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// A voter that starts needs a running majority to choose its Join (R13). If its own stop ended that
// majority, it would have to wait for every voter (R14). A clean stop avoids that:
//
//	a1  --- seals its disk, naming b1
//	a2                    --- shows the seal ---------- votes as a1's heir --- has joined
//	b1  --------------------------------- vouches for a2 ---------------------------------
//
// The seal is the last thing that an incarnation does. So a disk that bears it has all that the
// incarnation ever promised or accepted, and a process that starts from it can go on as the same
// acceptor. But the disk may be copied, and the copies know nothing of each other. So the seal names
// one running process as its voucher, and an heir counts only beside that (see paxos.Decided). Any two
// majorities with heirs then share the voucher, which forgets nothing.
//
// An heir only promises and accepts. It grants nothing and is no witness until it has joined like any
// other process, so the rules for leases stand as they are.
//
// A voucher that is cut off cannot know of a forced recovery that used the disk, or of a restart in
// which another process had its name. A copy of the disk would then revive the old log. So a seal
// lapses, and until then its disk counts in neither.
const (
	// sealSpan is how long a voucher honours a seal, on its own clock.
	sealSpan = 20 * time.Second

	// sealOutlasted allows for that span on the slowest clock while this one runs at its fastest.
	// It is short enough for one run of `perch recover` to wait it out.
	sealOutlasted = sealSpan * 12 / 10

	// A voter that stops waits this long for a word from one that could be its voucher.
	voucherPatience = 2 * time.Second
)

// Seal returns the last save of a voter's clean stop, or nil. Without a voucher, it only shows that this
// process vouches no more. The replica must not be called again: a later vote would be missing from a sealed disk.
func (r *Replica) Seal() (save *Save) {
	if !r.life.joined || !r.isVoter() {
		return nil
	}
	r.disk.seal = wire.Seal{Acceptor: r.self.Incarnation}
	if voucher := r.pickVoucher(); voucher != nil {
		r.disk.seal.Voucher = voucher.Peer
		r.disk.seal.At = voucher.asked
		r.cfg.Log.Info("sealing the data, so that a peer can vouch for it at the next start", "voucher", voucher.Node, "within", sealSpan)
	}
	r.save()
	return r.out.Save
}

// pickVoucher returns nil if no voucher is needed, or none is running.
func (r *Replica) pickVoucher() *peer {
	running := r.voters(r.outlivesThisNode)
	if len(running) == 0 || len(running) >= r.chosen.view.Majority() {
		return nil
	}
	if slices.Contains(running, r.lead.Leader.Node) {
		return r.byName[r.lead.Leader.Node] // Operators restart the leader last.
	}
	return r.byName[running[0]]
}

func (r *Replica) stays(p *peer) bool {
	return p != r.self && p.is(wire.HasJoined) && !p.is(wire.Leaving)
}

// outlivesThisNode reports whether a peer has answered since this node began to leave. One that
// died a moment before is not yet silent.
func (r *Replica) outlivesThisNode(p *peer) bool {
	return r.stays(p) && p.aliveAt >= r.life.leavingAt
}

// awaitsVoucher reports whether a voter that is ready to stop has yet to be answered by any other that may only be busy.
func (r *Replica) awaitsVoucher() bool {
	if !r.isVoter() || len(r.voters(r.outlivesThisNode)) > 0 {
		return false
	}
	mayAnswer := func(p *peer) bool { return r.stays(p) && r.awake < min(p.heard, r.life.leftAt)+voucherPatience }
	return len(r.voters(mayAnswer)) > 0
}

// heirs returns the processes that this node vouches for.
func (r *Replica) heirs() (heirs []wire.Heir) {
	for _, p := range r.peers {
		seal := p.report.Seal
		if seal.Voucher != r.self.Peer || r.hasLapsed(seal) {
			continue
		}
		// Once the log names a third incarnation, an heir is of no use, and must not hold up a restart.
		if named := p.member.Incarnation; named == seal.Acceptor || named == p.Incarnation {
			heirs = append(heirs, wire.Heir{Peer: p.Peer, Of: seal.Acceptor})
		}
	}
	return heirs
}

// hasLapsed reports whether this node will never again honour a seal that names it. An order to
// recover ends its seals, and so does a restart's ballot. Neither then has to wait for them.
func (r *Replica) hasLapsed(seal wire.Seal) bool {
	return r.now.Mono >= seal.At+sealSpan || r.life.sealsEndedAt > seal.At
}

// isHeir reports whether a voter that is heard vouches for a node's present incarnation.
func (r *Replica) isHeir(p *peer) bool {
	isIt := func(h wire.Heir) bool { return h.Peer == p.Peer }
	return r.countVoters(func(v *peer) bool { return slices.ContainsFunc(v.report.Heirs, isIt) }) > 0
}

// mayVote reports whether a voter counts under an ordinary ballot. It only guides the choice of a leader.
func (r *Replica) mayVote(p *peer) bool { return p.is(wire.HasJoined) || r.isHeir(p) }

// breakSeal takes the seal off the disk once no copy of the disk could make use of it. Until then
// it stays through any restart.
func (r *Replica) breakSeal() {
	if r.life.joined {
		r.disk.seal = wire.Seal{}
	}
	if !r.isSealed() {
		return
	}
	seal := r.disk.seal
	p := r.peer(seal.Voucher.Node)
	lapsed := r.now.Mono >= r.life.startedMono+sealOutlasted
	if p.Peer == seal.Voucher {
		lapsed = lapsed || p.latest().OrderedAt > seal.At
	} else {
		// Another process under its name proves nothing, unless its disk says that the voucher has stopped.
		lapsed = lapsed || p.latest().Seal.Acceptor == seal.Voucher.Incarnation
	}
	if lapsed {
		r.disk.seal = wire.Seal{Acceptor: seal.Acceptor}
	}
}

func (r *Replica) isSealed() bool { return r.disk.seal.NamesVoucher() }

// hasLostVoucher reports whether a node shows a seal whose voucher is not the process that is heard
// under that name. A restart must wait until that seal has lapsed.
func (r *Replica) hasLostVoucher(p *peer) bool {
	seal := p.report.Seal
	voucher := r.byName[seal.Voucher.Node]
	return seal.NamesVoucher() && (voucher == nil || voucher.Peer != seal.Voucher)
}

// whySealed says why a recovery waits for this node.
func (r *Replica) whySealed() string {
	left := r.life.startedMono + sealOutlasted - r.now.Mono
	return fmt.Sprintf("it stopped cleanly beside %s, which may still be running, so a recovery must wait for up to %v more",
		r.disk.seal.Voucher.Node, left.Round(time.Second))
}
