package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// expiryNotice is how long before a certificate's end the status warns of it.
const expiryNotice = 30 * 24 * time.Hour

// Files is a node's account of its cluster file and its certificates.
type Files struct {
	// Digests are by part, such as "users". Each should be the same at every node.
	Digests map[string]string `json:"digests,omitempty"`

	// Problem says why the files on its disk are not those in force.
	Problem string `json:"problem,omitempty"`
}

func (s scrape) files(f Files) {
	s.gauge("files_in_force", "Whether the cluster file and the certificates on the disk are good, and in force.", bit(f.Problem == ""))
	for part, digest := range f.Digests {
		s.gauge("file_info", "Always 1. Each part should have the same digest at every node.", 1, "part", "digest", part, digest)
	}
}

func fileWarnings(nodes []NodeStatus, now time.Time) (warnings []string) {
	parts := map[string]string{}
	for _, n := range nodes {
		maps.Copy(parts, n.Files.Digests)
		if n.Files.Problem != "" {
			warnings = append(warnings, n.Name+": "+n.Files.Problem)
		}
		if expires := n.CertificateExpires; !expires.IsZero() && expires.Sub(now) < expiryNotice {
			warnings = append(warnings, fmt.Sprintf("%s: its certificate is valid only until %s: renew it, and send the node SIGHUP",
				n.Name, expires.UTC().Format("2006-01-02 15:04 MST")))
		}
	}
	for _, part := range slices.Sorted(maps.Keys(parts)) {
		if sides := sidesOn(part, nodes); len(sides) > 1 {
			warnings = append(warnings, fmt.Sprintf("the files differ in their %s, between %s", part, strings.Join(sides, " and ")))
		}
	}
	return warnings
}

// sidesOn groups the nodes that agree on a part.
func sidesOn(part string, nodes []NodeStatus) (sides []string) {
	byDigest := map[string][]string{}
	for _, n := range nodes {
		if digest, given := n.Files.Digests[part]; given {
			byDigest[digest] = append(byDigest[digest], n.Name)
		}
	}
	for _, names := range byDigest {
		sides = append(sides, fmt.Sprint(names))
	}
	slices.Sort(sides)
	return sides
}
