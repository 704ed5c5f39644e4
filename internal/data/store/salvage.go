package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

// OpenCopy opens the data of a stopped node, or data that was set aside, and leaves it as
// it is. The store works on a copy in scratch, an empty folder that the caller removes
// after Close. Table files are linked and not copied, so the copy is small.
//
// With skipLog it ignores the log, which may be the part that is damaged.
func OpenCopy(source, scratch string, skipLog bool, options Options) (*Store, error) {
	source, generations, unlock, err := claimSource(source)
	if err != nil {
		return nil, err
	}
	s, err := openCopy(source, scratch, skipLog, generations, options)
	if err != nil {
		return nil, errors.Join(err, unlock())
	}
	s.unlockSource = unlock
	return s, nil
}

// claimSource finds the data in a folder, and its states, and locks it.
func claimSource(folder string) (source string, generations []uint64, unlock func() error, err error) {
	source, err = filepath.Abs(folder)
	if err != nil {
		return "", nil, nil, err
	}
	if _, err := os.Stat(filepath.Join(source, dataName)); err == nil {
		source = filepath.Join(source, dataName)
	}
	generations = stateGenerations(source)
	if len(generations) == 0 {
		return "", nil, nil, fmt.Errorf("%s holds no data: name a node's --data folder, or a damaged folder inside one", source)
	}
	unlock, err = lockSource(source)
	return source, generations, unlock, err
}

// lockSource keeps a node from running on the data meanwhile. None runs on a folder that is
// set aside, or that cannot be written.
func lockSource(source string) (unlock func() error, err error) {
	nothing := func() error { return nil }
	if filepath.Base(source) != dataName {
		return nothing, nil
	}
	lock, err := vfs.Default.Lock(filepath.Join(filepath.Dir(source), "LOCK"))
	if _, cannotCreate := errors.AsType[*fs.PathError](err); cannotCreate {
		return nothing, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%s is in use: stop its node, or ask the node with `perch backup --salvage`", source)
	}
	return lock.Close, nil
}

func openCopy(source, scratch string, skipLog bool, generations []uint64, options Options) (*Store, error) {
	owner := ownerOf(source)
	options.Cluster = owner.Cluster
	options.Node = owner.Node
	options.isCopy = true
	f := folder{vfs.Default, scratch}
	if err := f.copyFrom(source, skipLog, generations); err != nil {
		return nil, err
	}
	if skipLog {
		if err := startLog(f, generations, options); err != nil {
			return nil, err
		}
	}
	if err := f.claim(owner); err != nil {
		return nil, err
	}
	return openIdle(scratch, options)
}

func (f folder) copyFrom(source string, skipLog bool, generations []uint64) error {
	databases := []string{logName}
	if skipLog {
		databases = nil
	}
	for _, generation := range generations {
		databases = append(databases, stateName(generation))
	}
	for _, name := range databases {
		if err := copyDatabase(filepath.Join(source, name), f.path(name)); err != nil {
			return f.diagnose(err)
		}
		if _, err := os.Stat(filepath.Join(source, name+openingSuffix)); err == nil {
			if err := f.write(name+openingSuffix, nil); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{markName, syncedName, findingsName} {
		if content, err := os.ReadFile(filepath.Join(source, name)); err == nil && !skipLog {
			if err := f.write(name, content); err != nil {
				return err
			}
		}
	}
	return nil
}

// Node returns the name of the node whose folder this is, or is a copy of.
func (s *Store) Node() string { return s.options.Node }

// ownerOf reads what it can of a folder's identity, which only labels a backup.
func ownerOf(source string) identity {
	text, _ := os.ReadFile(filepath.Join(source, identityName))
	line, _, _ := bytes.Cut(text, []byte("\n"))
	var owner identity
	if !bytes.Equal(text, withChecksum(line)) || json.Unmarshal(line, &owner) != nil {
		return identity{Format, "unknown", "unknown"}
	}
	return owner
}

func stateGenerations(source string) (generations []uint64) {
	entries, _ := os.ReadDir(source)
	for _, entry := range entries {
		number, isState := strings.CutPrefix(entry.Name(), statePrefix)
		if generation, err := strconv.ParseUint(number, 10, 64); isState && err == nil {
			generations = append(generations, generation)
		}
	}
	slices.Sort(generations)
	return generations
}

// copyDatabase links the table files, which Pebble never changes, and copies the rest.
func copyDatabase(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	for _, entry := range entries {
		original, copied := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		switch {
		case entry.IsDir():
		case filepath.Ext(original) == ".sst":
			err = cmp.Or(err, os.Symlink(original, copied))
		default:
			if failure := vfs.Copy(vfs.Default, original, copied); !pagesum.IsCompanion(original) || !pagesum.IsLost(failure) {
				err = cmp.Or(err, failure)
			}
		}
	}
	return err
}

// startLog makes an empty log that names the latest of some states.
func startLog(f folder, generations []uint64, options Options) error {
	s := &Store{options: options.withDefaults(), folder: f, flushed: queue.NewBell()}
	generation, err := s.latestState(generations)
	if err != nil {
		return f.diagnose(err)
	}
	log, err := s.openLog(false)
	if err != nil {
		return err
	}
	return errors.Join(log.adopt(generation, 1), log.close())
}

// latestState picks among a folder's states without the log, which names the right one.
//
// There are several if the node stopped while it took a snapshot. The last is either still
// arriving, and has no checkpoint yet, or is whole. An earlier one may have been replaced, and
// be half removed. A whole snapshot holds only released writes, so it will do even if the
// node had not yet installed it, unless the node would have refused it.
func (s *Store) latestState(generations []uint64) (latest uint64, err error) {
	latest = generations[0]
	var best *wire.Checkpoint
	for _, generation := range slices.Backward(generations) {
		checkpoint, err := s.peekCheckpoint(generation)
		if err != nil && best == nil && !s.isArriving(generation, generations[0]) {
			return 0, fmt.Errorf("%s: %w", stateName(generation), err)
		}
		if err != nil || checkpoint == nil {
			continue
		}
		if best == nil || best.Cluster != checkpoint.Cluster || best.Slot < checkpoint.Slot {
			latest = generation
			best = checkpoint
		}
	}
	return latest, nil
}

// isArriving reports whether a state is a snapshot that Pebble had yet to open. An earlier release opened that
// first, and may have stopped while it did so, before any sorted file had come.
func (s *Store) isArriving(generation, first uint64) bool {
	names, err := s.folder.fs.List(s.folder.path(stateName(generation)))
	if generation == first || err != nil {
		return false
	}
	has := func(ending string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == ending })
	}
	return !has(".log") || !has(tableSuffix)
}

// peekCheckpoint returns the checkpoint of a state that is not open, or nil if it has none.
func (s *Store) peekCheckpoint(generation uint64) (*wire.Checkpoint, error) {
	options := s.stateOptions(true)
	options.DisableAutomaticCompactions = true
	db, err := s.openPebble(stateName(generation), options)
	if err != nil {
		return nil, err
	}
	checkpoint, err := readRecord(db, checkpointKey, codec.ParseCheckpoint)
	return checkpoint, errors.Join(err, db.Close())
}
