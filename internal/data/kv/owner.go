package kv

import (
	"crypto/sha256"
	"encoding/binary"
)

// An Owner stands for a user. Each has ONCE tokens of its own, so that nobody can
// get another's reply, or suppress another's write, by guessing a token. Zero is
// the owner where there are no users.
type Owner uint64

// OwnerNamed returns a user's Owner, which is the same on every node.
func OwnerNamed(user string) Owner {
	sum := sha256.Sum256([]byte(user))
	return Owner(binary.BigEndian.Uint64(sum[:]) | 1)
}

// Claim makes the token of an encoded command the owner's.
func (o Owner) Claim(command []byte) []byte {
	if o == 0 {
		return command
	}
	return prepend(command, appendNumber(make([]byte, 0, numberSize), formOwned, uint64(o))...)
}

// cutOwner undoes Claim. Neither the command nor what is left of it is empty.
func cutOwner(command []byte) (Owner, []byte) {
	if command[0] != formOwned || len(command) <= numberSize {
		return 0, command
	}
	return Owner(numberOf(command)), command[numberSize:]
}
