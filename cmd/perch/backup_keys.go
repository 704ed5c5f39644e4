package main

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"regexp"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/vault"
)

// readKeyFile returns the private keys of scheduled backups. If the file also
// has certificates, it returns a verifier for which only those authorities count.
func readKeyFile(path string) ([]age.Identity, vault.Verifier, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	certificate := regexp.MustCompile(`(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----`)
	keys, err := age.ParseIdentities(bytes.NewReader(certificate.ReplaceAll(text, nil)))
	if err != nil {
		return nil, nil, fmt.Errorf("%s is no private key: it must be plain text with no byte order mark, and each line a comment or AGE-SECRET-KEY-…, apart from whole certificates", path)
	}
	blocks := certificate.FindAll(text, -1)
	if len(blocks) == 0 {
		return keys, nil, nil
	}
	roots := x509.NewCertPool()
	for _, block := range blocks {
		if !roots.AppendCertsFromPEM(block) {
			return nil, nil, fmt.Errorf("a certificate in %s is damaged: replace it with the cluster's ca.crt", path)
		}
	}
	return keys, certs.Authorities{Roots: roots}, nil
}
