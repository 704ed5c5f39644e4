package store

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io/fs"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const secretName = "SECRET"

// firstFormatWithSecret is that of 0.6.
const firstFormatWithSecret = 6

// secret returns the folder's secret, and makes one if there is none. A damaged one is replaced too. No answer rests
// on it, and the voter signs again. Only the copies of the folder that have the damage too then go unrecognised.
// It also passes on the node's secret, with which the voter signs for copies that had none.
func (s *Store) secret(isInherited bool) (secret wire.Secret, err error) {
	s.boot.NodeSecret = s.options.NodeSecret
	if s.options.isCopy {
		return secret, nil
	}
	text, err := s.folder.read(secretName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	saved, err := hex.AppendDecode(nil, line)
	if err == nil && len(saved) == len(secret) && bytes.Equal(text, withChecksum(line)) {
		return wire.Secret(saved), nil
	}
	if isInherited {
		secret = wire.InheritedSecret(s.options.NodeSecret)
	} else {
		_, _ = rand.Read(secret[:]) // It never fails.
	}
	return secret, s.folder.write(secretName, withChecksum(hex.AppendEncode(nil, secret[:])))
}
