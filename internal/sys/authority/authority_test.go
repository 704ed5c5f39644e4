package authority

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"testing"
)

func TestWhichClusterATrustNames(t *testing.T) {
	company := pkix.Name{Organization: []string{"prod"}, CommonName: "Example Root"}
	for name, test := range map[string]struct {
		subjects []pkix.Name
		want     string
	}{
		"one authority":           {[]pkix.Name{NewSubject("prod")}, "prod"},
		"one and its successor":   {[]pkix.Name{NewSubject("prod"), NewSubject("prod")}, "prod"},
		"those of two clusters":   {[]pkix.Name{NewSubject("prod"), NewSubject("staging")}, ""},
		"a company's own":         {[]pkix.Name{company}, ""},
		"that, beside one's made": {[]pkix.Name{NewSubject("prod"), company}, ""},
	} {
		trust := &tls.Config{RootCAs: x509.NewCertPool()}
		for _, subject := range test.subjects {
			raw, err := asn1.Marshal(subject.ToRDNSequence())
			if err != nil {
				t.Fatal(err)
			}
			trust.RootCAs.AddCert(&x509.Certificate{Raw: raw, RawSubject: raw})
		}
		if got := ClusterOf(trust); got != test.want {
			t.Errorf("%s: %q", name, got)
		}
	}
}
