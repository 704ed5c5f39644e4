package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
	"testing"
)

func TestACertificateThatClientsWouldRefuseIsNotTakenUp(t *testing.T) {
	c := cluster("kestrel", t.TempDir(), "a")
	running := must(Load(c, "a"))
	authority := pairOf(c, authorityName)
	signer := must(tls.LoadX509KeyPair(authority.certificate, authority.key))
	for want, spoil := range map[string]func(*x509.Certificate){
		"<nil>":        func(*x509.Certificate) {},
		"server usage": func(t *x509.Certificate) { t.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
		"a.example":    func(t *x509.Certificate) { t.DNSNames = nil },
		"10.0.0.1":     func(t *x509.Certificate) { t.IPAddresses = nil },
	} {
		template := nodeTemplate(c, c.Nodes[0])
		spoil(template)
		must(0, nodePair(c, "a").issue(template, day, &signer))
		next, err := Load(c, "a")
		if err == nil {
			err = running.CheckSuccessor(next, c.Nodes[0])
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
