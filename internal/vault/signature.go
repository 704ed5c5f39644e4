package vault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"
)

// Anyone who has the public key can encrypt an object. So a node signs each one that it writes.
//
// It signs the object's name and its file key, which age draws for each file and which authenticates every
// byte. Only the writer and the holders of the private key ever see that key. So the signature can stand in
// the header, and is checked before any content is used. Earlier releases and age itself pass over it.

// A Signer is a node's key.
type Signer interface {
	Sign(message []byte) (signature, chain []byte, err error)
}

// A Verifier knows whose signatures count.
type Verifier interface {
	Verify(message, signature, chain []byte) error
}

// ErrNotSigned means that nothing shows an object to be a node's work.
var ErrNotSigned = errors.New("it may be forged")

// The types of the stanzas in an object's header.
const (
	signatureStanza = "perch-signature"
	chainStanza     = "perch-certificates"
)

func signedMessage(o Object, fileKey []byte) []byte {
	return fmt.Appendf(nil, "perch scheduled backup, signature 1\n%s\n%x", o.Name(), fileKey)
}

// signing returns recipients of which the first adds a signature. One more recipient would need the same labels.
func (v Vault) signing(o Object, keys []age.Recipient) []age.Recipient {
	if v.Signer == nil || len(keys) == 0 {
		return keys
	}
	return append([]age.Recipient{signingRecipient{keys[0], v.Signer, o}}, keys[1:]...)
}

type signingRecipient struct {
	age.Recipient
	signer Signer
	object Object
}

func (r signingRecipient) WrapWithLabels(fileKey []byte) (stanzas []*age.Stanza, labels []string, err error) {
	if labelled, hasLabels := r.Recipient.(age.RecipientWithLabels); hasLabels {
		stanzas, labels, err = labelled.WrapWithLabels(fileKey)
	} else {
		stanzas, err = r.Wrap(fileKey)
	}
	if err != nil {
		return nil, nil, err
	}
	signature, chain, err := r.signer.Sign(signedMessage(r.object, fileKey))
	return append(stanzas, &age.Stanza{Type: signatureStanza, Body: signature}, &age.Stanza{Type: chainStanza, Body: chain}), labels, err
}

// LacksSignature reports whether this vault signs, and an object is seen to have no signature. It needs no key, and verifies nothing.
func (v Vault) LacksSignature(ctx context.Context, o Object) bool {
	const enough = 16 << 10 // The signature follows the first recipient's stanza.
	if v.Signer == nil {
		return false
	}
	encrypted, err := v.Get(ctx, o.Name())
	if err != nil {
		return false // The scrub reports that.
	}
	defer func() { _ = encrypted.Close() }() // It was only read.
	start, err := io.ReadAll(io.LimitReader(encrypted, enough))
	return err == nil && !bytes.Contains(start, []byte("\n-> "+signatureStanza+"\n"))
}

// verifying returns identities that open only an object with a good signature.
func (v Vault) verifying(o Object, keys []age.Identity) (verifying []age.Identity) {
	if v.Verifier == nil {
		return keys
	}
	for _, key := range keys {
		verifying = append(verifying, verifyingIdentity{key, v.Verifier, o})
	}
	return verifying
}

type verifyingIdentity struct {
	key      age.Identity
	verifier Verifier
	object   Object
}

func (i verifyingIdentity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	fileKey, err := i.key.Unwrap(stanzas)
	if err != nil {
		return nil, err
	}
	signature := bodyOf(stanzas, signatureStanza)
	if signature == nil {
		return nil, fmt.Errorf("%w: it has no signature", ErrNotSigned)
	}
	if err := i.verifier.Verify(signedMessage(i.object, fileKey), signature, bodyOf(stanzas, chainStanza)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSigned, err)
	}
	return fileKey, nil
}

func bodyOf(stanzas []*age.Stanza, kind string) []byte {
	if i := slices.IndexFunc(stanzas, func(s *age.Stanza) bool { return s.Type == kind }); i >= 0 {
		return stanzas[i].Body
	}
	return nil
}
