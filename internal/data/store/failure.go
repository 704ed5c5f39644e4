package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"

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
	if err == nil || errors.Is(err, errNoRoom) {
		return
	}
	switch {
	case pebble.IsCorruptionError(err) || errors.Is(err, errMalformed):
		err = s.Condemn(s.folder.damaged(err))
	case s.staysUnreadable(err):
		err = fmt.Errorf("%w: %w, unless it can read that file", s.folder.damaged(err), ErrCondemned)
	default:
		err = s.failure(err)
	}
	if s.options.Fatal != nil {
		s.options.Fatal(err)
	}
	panic(err)
}

// unreadableRuns is how many runs must fail to read one file before that counts as damage.
// An error that passes, such as from a loose cable, should not cost a node its data.
const unreadableRuns = 3

// IsUnreadable reports whether the disk failed to deliver a file. A bad sector shows so, and so
// does any rot under a file system with checksums of its own.
func IsUnreadable(err error) bool { return unreadablePath(err) != "" }

func unreadablePath(err error) string {
	failed, ok := errors.AsType[*fs.PathError](err)
	if !ok || !slices.Contains([]string{"open", "read", "readdirent"}, failed.Op) {
		return ""
	}
	if errors.Is(failed, syscall.EIO) || errors.Is(failed, syscall.EBADMSG) {
		return failed.Path
	}
	return ""
}

// staysUnreadable notes on the disk which file err is about, if that could not be read. It reports
// whether enough runs have now ended so, with no whole pass of the scrub in between.
func (s *Store) staysUnreadable(err error) bool {
	path := unreadablePath(err)
	if path == "" || s.options.isCopy {
		return false
	}
	s.condemning.Lock()
	defer s.condemning.Unlock()
	line := []byte(strconv.Quote(path) + "\n")
	note, _ := s.folder.read(unreadableName)  // Without it, the count begins again.
	if !slices.Contains(s.unreadable, path) { // Several goroutines may meet the same block.
		s.unreadable = append(s.unreadable, path)
		note = append(note, line...)
		if s.folder.write(unreadableName, note) != nil {
			return false // The whole disk may be away.
		}
	}
	return bytes.Count(note, line) >= unreadableRuns
}

// retryUnreadable reads the files that enough runs have failed on. The verdict on them is never saved,
// since a sole voter could not start again after that, even if its disk got better.
func (s *Store) retryUnreadable() error {
	note, _ := s.folder.read(unreadableName) // There is usually none.
	failures := map[string]int{}
	for line := range strings.SplitSeq(string(note), "\n") {
		failures[line]++
		path, err := strconv.Unquote(line)
		if err != nil || failures[line] != unreadableRuns {
			continue
		}
		if err := s.readThrough(path); IsUnreadable(err) {
			return err
		}
	}
	return nil
}

func (s *Store) readThrough(path string) error {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return errors.Join(err, file.Close())
}

// forgetUnreadable is for when every file has been read.
func (s *Store) forgetUnreadable() {
	s.condemning.Lock()
	defer s.condemning.Unlock()
	if len(s.unreadable) == 0 {
		_ = s.folder.fs.Remove(s.folder.path(unreadableName)) // There is usually none.
	}
}

func (s *Store) failure(err error) error {
	if IsUnreadable(err) && !s.options.isCopy {
		err = fmt.Errorf("%w; if %d runs fail to read that file, the data counts as damaged", err, unreadableRuns)
	}
	return s.folder.withAsideHint(fmt.Errorf("storage in %s failed (check the disk and its free space, then start the node again): %w", s.folder.dir, err))
}
