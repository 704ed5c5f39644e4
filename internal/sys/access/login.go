package access

import (
	"cmp"
	"crypto/tls"

	"github.com/perchdb/perch/internal/sys/proof"
)

// A Login is what a command needs to reach a cluster's client and admin ports.
// The zero Login is for one without users or TLS.
type Login struct {
	User, Password string
	TLS            *tls.Config

	// SendPassword is as in client.Options.
	SendPassword bool
}

// String keeps the password out of anything that prints a Login.
func (l Login) String() string { return "login of " + l.User }

// Prover returns nil if there is no password, or if it is to be sent as it is. Without TLS a proof would guard
// nothing, since anyone who can reach the nodes can pass for one of them.
func (l Login) Prover() *proof.Prover {
	if l.Password == "" || l.TLS == nil || l.SendPassword {
		return nil
	}
	return proof.For(cmp.Or(l.User, DefaultUser), l.Password)
}
