package proof

import (
	"crypto/tls"
	"errors"
	"strings"

	"github.com/xdg-go/scram"
)

// maxMessage bounds what a stranger can make a node keep.
const maxMessage = 1 << 10

// A Verifier is a node's side of one login.
type Verifier struct {
	user          string
	conversations [conversations]*scram.ServerConversation
}

// Begin answers the first message. It asks for the hashes of the user that this names.
func Begin(state *tls.ConnectionState, message string, hashesOf func(user string) []Hash) (_ *Verifier, reply string, _ error) {
	words, ok := split(message)
	binding, err := bindingOf(state)
	if !ok || err != nil || len(message) > maxMessage {
		return nil, "", ErrWrong
	}
	v := new(Verifier)
	var hashes []Hash
	for i, word := range words {
		server, _ := scram.SHA256.NewServer(func(user string) (scram.StoredCredentials, error) { // It never fails.
			if i == 0 {
				v.user, hashes = user, hashesOf(user)
			}
			if i >= len(hashes) {
				return scram.StoredCredentials{}, errors.ErrUnsupported
			}
			return hashes[i].stored, nil
		})
		v.conversations[i] = server.NewConversationWithChannelBindingRequired(binding)
		if words[i], err = v.conversations[i].Step(word); err != nil {
			words[i] = none
		}
	}
	return v, strings.Join(words, " "), nil
}

// User returns the name that the client has given.
func (v *Verifier) User() string { return v.user }

// End answers the final message, and says which of the hashes the client has made a proof for.
func (v *Verifier) End(message string) (hash int, reply string, _ error) {
	words, ok := split(message)
	if !ok {
		return 0, "", ErrWrong
	}
	for i, conversation := range v.conversations {
		if signature, err := conversation.Step(words[i]); err == nil && conversation.Valid() {
			replies := [conversations]string{none, none}
			replies[i] = signature
			return i, strings.Join(replies[:], " "), nil
		}
	}
	return 0, "", ErrWrong
}
