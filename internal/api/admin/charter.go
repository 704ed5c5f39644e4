package admin

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/data/backup"
)

// A charter is the state that a new cluster starts from: its members and its data.
//
// Nodes take each other's word if their cluster ids are equal, and apply the same log.
// Two that began from different states would get different results from it. For example,
// a node skips the writes of one that it does not know to be a member. So the id names
// the charter:
//
//	| 32 random bits | 32 bits of SHA-256(those bits, the charter) |
//
// A command that finds a half-formed cluster can thus tell whether it is finishing the
// same work, and a node refuses to be founded under an id with any other charter.
type charter struct {
	Members []Member `json:"members,omitempty"`
	Backup  string   `json:"backup,omitempty"` // see backupName; empty for a cluster without data
}

// id returns the charter's id with the same random bits as seed. It is never zero.
func (c charter) id(seed uint64) uint64 {
	random := seed>>32 | 1
	text := fmt.Appendf(nil, "%d %q", random, c.Backup)
	byName := func(a, b Member) int { return cmp.Compare(a.Name, b.Name) }
	for _, m := range slices.SortedFunc(slices.Values(c.Members), byName) {
		text = fmt.Appendf(text, " %q %q %q %t", m.Name, m.Region, m.Address, m.Voter)
		if c.isSplit() {
			text = fmt.Appendf(text, " %v %q", m.Share, m.Completes)
		}
	}
	sum := sha256.Sum256(text)
	return random<<32 | uint64(binary.BigEndian.Uint32(sum[:]))
}

// isNamedBy reports whether a cluster with the given id starts from this charter.
func (c charter) isNamedBy(id uint64) bool { return c.id(id) == id }

// needsBackup reports whether a founder must start with the backup. Beside whole voters, readers start without
// it, and take a snapshot from a nearby node once the cluster runs.
func (c charter) needsBackup(name string) bool {
	needs := func(m Member) bool { return m.Name == name && (m.Voter || c.isSplit()) }
	return c.Backup != "" && slices.ContainsFunc(c.Members, needs)
}

// isSplit reports whether some voter has a share.
func (c charter) isSplit() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Voter && !m.Share.IsWhole() })
}

// backupName tells one backup from all others.
func backupName(h backup.Header) string {
	return fmt.Sprintf("%s/%s/%d/%d/%s", h.Cluster, h.Node, h.Taken.UnixNano(), h.Slot, h.Hash)
}
