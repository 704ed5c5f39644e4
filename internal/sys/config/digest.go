package config

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/sys/access"
)

// These digests tell whether two files mean the same. Comments and the order of tables do not count.

// UsersDigest covers the users, with their passwords and rights.
func (c *Cluster) UsersDigest() string {
	byName := func(a, b access.User) int { return strings.Compare(a.Name, b.Name) }
	return (&Cluster{Users: slices.SortedFunc(slices.Values(c.Users), byName)}).digest()
}

// NodesDigest leaves out the addresses, since nodes may reach each other by different ones.
func (c *Cluster) NodesDigest() string {
	var nodes []Node
	for _, n := range c.Nodes {
		nodes = append(nodes, Node{Name: n.Name, Region: n.Region, Voter: n.Voter, Share: n.Share})
	}
	slices.SortFunc(nodes, func(a, b Node) int { return strings.Compare(a.Name, b.Name) })
	return (&Cluster{Nodes: nodes}).digest()
}

// SettingsDigest covers the rest, but for where each machine keeps its certificates.
func (c *Cluster) SettingsDigest() string {
	rest := *c
	rest.Users, rest.Nodes, rest.Certs = nil, nil, ""
	return rest.digest()
}

func (c *Cluster) digest() string { return Digest(c.Marshal()) }

// Digest returns a short name for a text.
func Digest(text []byte) string { return fmt.Sprintf("%.6x", sha256.Sum256(text)) }
