// Package authority puts a cluster's name in the subject of its ca.crt, and finds it there again.
package authority

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"strings"
)

const title = "Perch authority "

// NewSubject has a random part, which tells an authority from the one that replaces it.
func NewSubject(cluster string) pkix.Name {
	return pkix.Name{Organization: []string{cluster}, CommonName: title + rand.Text()[:8]}
}

// ClusterOf returns the name of the cluster whose authorities a client trusts. It is empty
// unless `perch certs` made them all, and for one cluster.
func ClusterOf(trust *tls.Config) (name string) {
	if trust == nil || trust.RootCAs == nil {
		return ""
	}
	for _, raw := range trust.RootCAs.Subjects() { //nolint:staticcheck // It leaves out only the system's roots.
		var parts pkix.RDNSequence
		if _, err := asn1.Unmarshal(raw, &parts); err != nil {
			return ""
		}
		var subject pkix.Name
		subject.FillFromRDNSequence(&parts)
		cluster := strings.Join(subject.Organization, " ")
		if !strings.HasPrefix(subject.CommonName, title) || name != "" && name != cluster {
			return ""
		}
		name = cluster
	}
	return name
}
