package bubble

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"
)

// SelfSigned returns a server's TLS, for a test that is not about trust. Its clients need Trusting.
func SelfSigned(t testing.TB) *tls.Config {
	key, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key, secret)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: secret}}}
}

// Trusting returns a client's TLS that checks no certificate.
func Trusting() *tls.Config { return &tls.Config{InsecureSkipVerify: true} }
