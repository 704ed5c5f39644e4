package access

import "crypto/tls"

// A Login is what a command needs to reach a cluster's client and admin ports.
// The zero Login is for one without users or TLS.
type Login struct {
	User, Password string
	TLS            *tls.Config
}

// String keeps the password out of anything that prints a Login.
func (l Login) String() string { return "login of " + l.User }
