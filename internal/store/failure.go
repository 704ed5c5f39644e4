package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Condemn has the next Open treat the data as damaged. It returns the reason, joined
// with ErrCondemned or with why that could not be noted.
func (s *Store) Condemn(reason error) error {
	s.condemning.Lock() // several goroutines may meet the same bad block
	defer s.condemning.Unlock()
	return errors.Join(reason, cmp.Or(s.folder.noteDamage(reason), ErrCondemned))
}

// must stops the node if err is not nil. Damage is noted on the disk first, so
// that the next start repairs the node instead of meeting it again.
func (s *Store) must(err error) {
	if err == nil {
		return
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, errMalformed) {
		err = s.Condemn(s.folder.damaged(err))
	} else {
		err = s.failure(err)
	}
	if s.options.Fatal != nil {
		s.options.Fatal(err)
	}
	panic(err)
}

func (s *Store) failure(err error) error {
	return s.folder.withAsideHint(fmt.Errorf("storage in %s failed (check the disk and its free space, then start the node again): %w", s.folder.dir, err))
}
