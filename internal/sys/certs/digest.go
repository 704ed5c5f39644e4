package certs

import (
	"bytes"
	"encoding/pem"
	"os"
	"slices"

	"github.com/perchdb/perch/internal/sys/config"
)

// AuthoritiesDigest tells whether two machines trust the same authorities, in whatever order.
func AuthoritiesDigest(c *config.Cluster) string {
	if c.Certs == "" {
		return "none"
	}
	text, _ := os.ReadFile(pairOf(c, authorityName).certificate) // Load says what is wrong with it.
	var all [][]byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		all = append(all, block.Bytes)
	}
	slices.SortFunc(all, bytes.Compare)
	return config.Digest(slices.Concat(all...))
}

// Equal reports whether two nodes show the same certificate and trust the same authorities.
func (n *Node) Equal(other *Node) bool {
	n, other = n.current(), other.current()
	return slices.EqualFunc(n.own.Certificate, other.own.Certificate, bytes.Equal) && n.roots.Equal(other.roots)
}
