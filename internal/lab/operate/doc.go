// Package operate has only tests. They do to real processes what an operator does while clients
// are at work: change builds, passwords and certificates, and ask what is slow.
package operate
