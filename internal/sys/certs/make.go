package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/sys/authority"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	day               = 24 * time.Hour
	authorityLifetime = 3650 * day
	nodeLifetime      = 730 * day
)

// Make makes the authority and each node's certificate, where they are missing,
// and returns the certificates that it wrote. With renew it replaces all those of
// the nodes. It never replaces the authority.
func Make(c *config.Cluster, renew bool) (made []string, err error) {
	if c.Certs == "" {
		return nil, errors.New(`the cluster file names no folder for certificates: add certs = "certs" above its first table`)
	}
	if err := os.MkdirAll(c.Certs, 0o755); err != nil {
		return nil, err
	}
	files := pairOf(c, authorityName)
	if missing(files.certificate) && missing(files.key) {
		if err := files.issue(authorityTemplate(c), authorityLifetime, nil); err != nil {
			return nil, err
		}
		made = append(made, files.certificate)
	}
	signer, err := tls.LoadX509KeyPair(files.certificate, files.key)
	if err != nil {
		return made, fmt.Errorf("cannot sign: run this where %s and its key are: %w", files.certificate, err)
	}
	for _, n := range c.Nodes {
		if files := nodePair(c, n.Name); renew || missing(files.certificate) {
			if err := files.issue(nodeTemplate(c, n), nodeLifetime, &signer); err != nil {
				return made, err
			}
			made = append(made, files.certificate)
		}
	}
	return made, nil
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func authorityTemplate(c *config.Cluster) *x509.Certificate {
	return &x509.Certificate{
		Subject: authority.NewSubject(c.Name),
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
}

func nodeTemplate(c *config.Cluster, n config.Node) *x509.Certificate {
	t := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{c.Name}, CommonName: n.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	t.URIs = append(t.URIs, identity(c.Name, n.Name))
	hosts := []string{"localhost", "127.0.0.1"} // for an operator on the machine, or at the end of a tunnel
	for _, address := range []string{n.Client, n.Admin, n.Replica, n.Sentinel} {
		if address == "" {
			continue
		}
		if host, _, _ := net.SplitHostPort(address); !slices.Contains(hosts, host) { // package config has checked it
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

// issue writes a new key and its certificate, which without a signer signs itself.
func (p pair) issue(template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// It starts early for the sake of machines whose clocks are behind.
	template.NotBefore, template.NotAfter = time.Now().Add(-day), time.Now().Add(lifetime)
	if signer.Leaf.NotAfter.Before(template.NotAfter) {
		template.NotAfter = signer.Leaf.NotAfter // so that a node's own expiry is all there is to watch
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(p.key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(p.certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
