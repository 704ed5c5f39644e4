package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"
)

// signatureAlgorithms has one for each kind of key that TLS takes.
var signatureAlgorithms = map[x509.PublicKeyAlgorithm]struct {
	name x509.SignatureAlgorithm
	hash crypto.Hash
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSA, crypto.SHA256},
	x509.Ed25519: {x509.PureEd25519, 0},
}

// Sign signs with the node's key, and returns its certificates too. TLS uses the same key,
// so the message must begin with words that say what it is for.
func (n *Node) Sign(message []byte) (signature, chain []byte, err error) {
	own := n.current().own
	key := own.PrivateKey.(crypto.Signer) // as is every key that package tls loads
	signature, err = crypto.SignMessage(key, rand.Reader, message, signatureAlgorithms[own.Leaf.PublicKeyAlgorithm].hash)
	return signature, slices.Concat(own.Certificate...), err
}

// Authorities checks what nodes have signed.
type Authorities struct{ Roots *x509.CertPool }

// Verify fails unless a node of one of the authorities has signed the message. Its certificate may have expired since.
func (a Authorities) Verify(message, signature, chain []byte) error {
	certificates, err := x509.ParseCertificates(chain)
	if err != nil || len(certificates) == 0 {
		return errors.New("its signature has no certificate")
	}
	leaf := certificates[0]
	if !slices.ContainsFunc(leaf.URIs, func(uri *url.URL) bool { return uri.Scheme == scheme }) {
		return errors.New("its signer is no node")
	}
	options := x509.VerifyOptions{Roots: a.Roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range certificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	for _, options.CurrentTime = range []time.Time{leaf.NotBefore, leaf.NotAfter, time.Now()} {
		if _, err = leaf.Verify(options); err == nil {
			return leaf.CheckSignature(signatureAlgorithms[leaf.PublicKeyAlgorithm].name, message, signature)
		}
	}
	return fmt.Errorf("its signer is not trusted: %w", err)
}
