// Package proof logs in with a password, and does not send it.
//
// A removed node's certificate stays valid, so TLS does not show that a node may have the password. So the two ends
// run SCRAM-SHA-256 (RFC 7677), bound to their TLS connection (RFC 9266). What the node hears is of no use on
// any other connection, and the hash in its cluster file is not enough to make a proof.
//
// A user may have two passwords, each with its own salt. So two conversations run side by side, and each
// step's message has one word for each, or "-".
//
//	client                              node
//	first     n=game,r=...  (twice)     r=...,s=salt,i=1   -
//	final     c=...,p=proof  -          v=signature        -
//	password  the password              OK                      only for a hash of an earlier release
//
// Such a hash is all that a proof needs, so whoever could read the cluster file could log in. There the node takes only
// the password, and the client gives it once the node has proved that it has that hash. The salt tells the two kinds
// apart, and the signature covers it, so a node with a new hash cannot ask.
package proof

import (
	"crypto/tls"
	"errors"
	"strings"

	"github.com/xdg-go/scram"
)

// A Step names a client's message.
type Step string

// The steps.
const (
	First    Step = "first"
	Final    Step = "final"
	Password Step = "password"
)

const (
	conversations = 2
	none          = "-"
)

// ErrWrong has Redis's own text, since clients match on it.
var ErrWrong = errors.New("WRONGPASS invalid username-password pair or user is disabled.") //nolint:staticcheck

func bindingOf(state *tls.ConnectionState) (scram.ChannelBinding, error) {
	data, err := state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
	return scram.ChannelBinding{Type: scram.ChannelBindingTLSExporter, Data: data}, err
}

func split(message string) (words []string, ok bool) {
	words = strings.Split(message, " ")
	return words, len(words) == conversations && !strings.ContainsAny(message, "\r\n")
}
