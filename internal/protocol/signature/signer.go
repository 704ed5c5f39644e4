// Package signature lets a node find out that its disk is an old copy (R21).
//
// An old disk names the voters of its own day. If those have all come back on old disks, and hear no later voter, they
// go on by themselves. When the sides meet, each log says that it is the cluster, and no count of changes can decide:
//
//	a ─── add b, c ─── a b c       the cluster
//	   └─ add d, e ─── a d e       a again, on a copy of its folder from before b and c
//
// But a was on both sides, and on the first before the second. So each folder has a secret, which its copies have too.
// After each change of members, a voter puts into the log an HMAC of the log through it. Peers show a node its signature whenever
// its log may lack what it signed. Only that folder can have made it, so it counts even from a name that is shut out,
// and nobody with a stolen key can make one up. A node that is shown one which its log lacks knows that it has forgotten:
//
//   - If it has not joined, it takes no part in a restart until it has caught up.
//   - If it has joined, its log has forked, since a Join comes after all that was chosen before the process started.
//     It stops for good and tells its peers, unless the other side is the one that must give way. But the folder may
//     have been put back twice, and be on the true side again. Where that is possible, both sides stop: see package fork.
//
// A copy from 0.5 or earlier has no secret. So such a folder derives one from its node's private key, and its copies
// derive the same. Every other folder signs with that secret too, and heeds only its own. That fails if the key was replaced
// in between. But the copy is older than every signature, so it also takes the word of any peer that it does not shut out.
package signature

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A node is shown its signatures at most this often.
const showInterval = 50 * time.Millisecond

// A Signer makes one node's signatures, and judges those that it is shown.
type Signer struct {
	self   wire.NodeID
	secret wire.Secret
	key    uint64 // names the secret

	forCopies *Signer // signs for the node's folders from before signatures; nil if this one does

	proposed uint64          // the version of the members whose signature is on its way into the log
	missing  *wire.Signature // the latest that was shown before this process joined, and that its log lacked then

	shownAt map[wire.NodeID]awake.Time // only names that have signed, or that serve another log
}

// NewSigner returns the Signer of a node's folder.
func NewSigner(self wire.NodeID, secret wire.Secret) *Signer {
	s := &Signer{self: self, secret: secret, shownAt: map[wire.NodeID]awake.Time{}}
	name := s.mac(0, &wire.Signature{Node: self})
	s.key = binary.BigEndian.Uint64(name[:])
	return s
}

// SignForCopies has the Signer also sign with the secret that a folder from before signatures would derive from the node's.
func (s *Signer) SignForCopies(nodeSecret []byte) {
	if inherited := wire.InheritedSecret(nodeSecret); inherited != s.secret {
		s.forCopies = NewSigner(s.self, inherited)
	}
}

// mac is part of the format of a checkpoint, and must never change.
func (s *Signer) mac(cluster uint64, signed *wire.Signature) wire.MAC {
	var text []byte
	for _, word := range []uint64{cluster, uint64(signed.Era), signed.Version, uint64(signed.Slot), signed.Digest} {
		text = binary.BigEndian.AppendUint64(text, word)
	}
	text = append(text, signed.Node...)
	hasher := hmac.New(sha256.New, s.secret[:])
	hasher.Write(text)
	return wire.MAC(hasher.Sum(nil))
}

// Sign has a voter that has joined propose a signature, if its log has none of this folder's for the present members.
// The function reports whether the write was taken. If so, it will be chosen or the process will end.
func (s *Signer) Sign(cluster uint64, own fork.Log, book Book, propose func(wire.Write) bool) {
	if s.forCopies != nil {
		s.forCopies.Sign(cluster, own, book, propose)
	}
	version := own.View.Version
	if version == 0 || version == s.proposed || len(own.Milestones) == 0 {
		return
	}
	if slices.ContainsFunc(book, func(old wire.Signature) bool { return old.Key == s.key && old.Version == version }) {
		return
	}
	change := own.Milestones[len(own.Milestones)-1]
	signed := &wire.Signature{
		Node: s.self, Key: s.key, Era: own.Era, Version: version,
		Slot: change.First, Digest: change.Digest,
	}
	signed.MAC = s.mac(cluster, signed)
	if propose(wire.Write{Signature: signed}) {
		s.proposed = version
	}
}

// MayShow reports whether it is time to show a node its signatures again.
func (s *Signer) MayShow(node wire.NodeID, now awake.Time) bool {
	if last, known := s.shownAt[node]; known && now < last.Add(showInterval) {
		return false
	}
	s.shownAt[node] = now
	return true
}

// Judge takes a message with a Proof. It returns a Stop if this node's log must not serve.
// The slot is at or after this process's Join, or zero if it has not seen that chosen.
func (s *Signer) Judge(m *wire.Message, proof *wire.Proof, own fork.Log, joinedAt wire.Slot, shutsOut func(wire.NodeID) bool) *wire.Stop {
	signed := s.findForgotten(m, proof, own)
	if signed == nil && s.takesWordOf(m, shutsOut) {
		signed = s.findLater(proof, own)
	}
	if signed == nil {
		return nil
	}
	if joinedAt == 0 {
		s.noteMissing(signed)
		return nil
	}
	// Another process may have taken this one's place, on a copy of its folder. This one is then merely behind.
	if own.Shares(m.Log, own.Through) {
		return nil
	}
	// A recovery has given up the voters of an earlier era, unless they turn out to be running.
	mayPrevail := signed.Era >= own.Era && isOutnumbered(own, proof.Voters, m.From.Node)
	if !proof.Serves && !mayPrevail {
		return nil
	}
	if stop := own.MayBeTrue(fork.Side{Log: m.Log, Voters: proof.Voters}, s.self, joinedAt); stop != nil {
		return stop
	}
	return stopAfter(joinedAt, own, signed)
}

func isMissing(signed *wire.Signature, own fork.Log) bool {
	return own.Through < signed.Slot || own.Lacks(signed)
}

// HasForgotten reports whether a Proof has a signature that this folder has made, and that its log lacks.
func (s *Signer) HasForgotten(m *wire.Message, proof *wire.Proof, own fork.Log) bool {
	return s.findForgotten(m, proof, own) != nil
}

// findForgotten returns a signature that this folder has made and its log lacks, or nil.
func (s *Signer) findForgotten(m *wire.Message, proof *wire.Proof, own fork.Log) *wire.Signature {
	// A log has one signature for each folder. To check no more keeps a thief from wasting this node's time.
	i := slices.IndexFunc(proof.Signatures, func(signed wire.Signature) bool { return signed.Key == s.key })
	if i < 0 {
		return nil
	}
	signed := new(proof.Signatures[i])
	mac := s.mac(m.Cluster, signed)
	if !hmac.Equal(mac[:], signed.MAC[:]) || !isMissing(signed, own) {
		return nil
	}
	return signed
}

// takesWordOf reports whether a message's signatures count although this node cannot check them.
// Any other folder may be the later of two, and must not give way to the one that it has replaced.
func (s *Signer) takesWordOf(m *wire.Message, shutsOut func(wire.NodeID) bool) bool {
	return s.secret.IsInherited() && !slices.ContainsFunc([]wire.NodeID{m.From.Node, m.Via, m.Then}, shutsOut)
}

// findLater returns the latest signature under this node's name that its log lacks, or nil.
func (s *Signer) findLater(proof *wire.Proof, own fork.Log) *wire.Signature {
	for _, signed := range slices.Backward(proof.Signatures) {
		if signed.Node == s.self && isMissing(&signed, own) {
			return &signed
		}
	}
	return nil
}

func (s *Signer) noteMissing(signed *wire.Signature) {
	old := s.missing
	if old == nil || signed.Era > old.Era || signed.Era == old.Era && signed.Slot > old.Slot {
		s.missing = signed
	}
}

// isOutnumbered reports whether a voter of the other log is there, and the voters of this one are too few to outvote it.
// Its side may be waiting for this very node, and so hold no lease.
func isOutnumbered(own fork.Log, theirs []wire.NodeID, shownBy wire.NodeID) bool {
	if !slices.Contains(theirs, shownBy) {
		return false
	}
	shared := 0
	for _, voter := range own.View.Voters {
		if slices.Contains(theirs, voter.Node) {
			shared++
		}
	}
	return shared <= len(theirs)/2
}

// stopAfter names the forked log by a slot that the other cannot have, and that peers still remember.
func stopAfter(joinedAt wire.Slot, own fork.Log, signed *wire.Signature) *wire.Stop {
	slot := joinedAt
	for _, run := range own.Lineage {
		slot = max(slot, run.First)
	}
	return &wire.Stop{Slot: slot, Digest: own.Digest(slot), Signature: signed}
}

// IsOld reports whether a node that has not joined must stay out of a restart, because it has been shown a signature
// of slots that it lacks. The function reports whether no node in reach holds a slot: a restart would find any other.
func (s *Signer) IsOld(own fork.Log, isOutOfReach func(wire.Slot) bool) bool {
	signed := s.missing
	if signed == nil || signed.Era < own.Era { // A recovery may have gone on without those slots.
		return false
	}
	if own.Through < signed.Slot {
		return isOutOfReach(signed.Slot)
	}
	return own.Lacks(signed)
}
