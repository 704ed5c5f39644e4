package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// SetAside is data that a node has stopped using, because it was damaged or had forked, or because a
// forced recovery went on without it. It may hold the last copy of a write, so no node
// ever deletes it, not even on a full disk. An operator does, by removing the folder.
type SetAside struct {
	Path   string    `json:"path"`
	Bytes  int64     `json:"bytes"`
	At     time.Time `json:"at,omitzero"`
	Reason string    `json:"reason,omitempty"`
}

// Quarantine moves the data in dir aside, so that the next Open starts empty. It goes to
// dir/damaged or, if that is taken, to dir/damaged.2 and so on.
func Quarantine(dir string, reason error) error {
	f := folder{vfs.Default, dir}
	if _, err := f.fs.Stat(f.path(damageName)); err != nil {
		_ = f.noteDamage(reason) // only for the operator, and the disk may be full
	}
	return f.quarantine()
}

func (f folder) quarantine() (err error) {
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if _, err := f.fs.Stat(f.path()); err != nil {
		return fmt.Errorf("find the data to set aside: %w", err)
	}
	name, err := f.nextAsideName()
	if err != nil {
		return err
	}
	if err := f.fs.Rename(f.path(), f.fs.PathJoin(f.dir, name)); err != nil {
		return fmt.Errorf("set the data aside: %w", err)
	}
	return syncDir(f.fs, f.dir)
}

func (f folder) nextAsideName() (string, error) {
	taken, err := f.asideNames()
	if len(taken) == 0 {
		return quarantineName, err
	}
	return quarantineName + "." + strconv.Itoa(asideNumber(taken[len(taken)-1])+1), err
}

// KeepCopy sets aside a copy of the saved state and the log, while the node goes on with its own. Table
// files are linked, so the copy takes room only as the node replaces them. No save may be in progress.
func (s *Store) KeepCopy(reason error) error {
	f := s.folder
	scratch := folder{f.fs, f.path(copyName)} // It gets its name only when it is whole.
	state := s.view.Load().state
	name, err := f.nextAsideName()
	for _, step := range []func() error{
		func() error { return f.fs.RemoveAll(scratch.dir) },
		func() error { return f.fs.MkdirAll(scratch.path(), 0o700) },
		state.gatherer.flush,
		func() error {
			return state.db.Checkpoint(scratch.path(stateName(state.generation)), pebble.WithFlushedWAL())
		},
		func() error { return s.log.db.Checkpoint(scratch.path(logName), pebble.WithFlushedWAL()) },
		func() error { return scratch.claim(s.identity()) },
		func() error { return scratch.noteDamage(reason) },
		func() error { return f.fs.Rename(scratch.path(), f.fs.PathJoin(f.dir, name)) },
		func() error { return f.fs.RemoveAll(scratch.dir) },
		func() error { return syncDir(f.fs, f.dir) },
	} {
		if err == nil {
			err = step()
		}
	}
	if err != nil {
		return f.withAsideHint(fmt.Errorf("keep a copy of the data in %s: %w", f.dir, err))
	}
	s.options.Log.Warn("a copy of the data is set aside, until an operator removes it", "folder", f.fs.PathJoin(f.dir, name), "reason", reason)
	s.lookForAside(s.SetAside())
	return nil
}

// IsSetAside reports whether a folder has the name of data that was set aside.
func IsSetAside(path string) bool { return asideNumber(vfs.Default.PathBase(path)) > 0 }

// asideNumber returns which set-aside folder a name is, from 1, or zero if it is none.
func asideNumber(name string) int {
	if name == quarantineName {
		return 1
	}
	suffix, found := strings.CutPrefix(name, quarantineName+".")
	number, err := strconv.Atoi(suffix)
	if !found || err != nil {
		return 0
	}
	return number
}

// asideNames lists the set-aside folders, oldest first.
func (f folder) asideNames() ([]string, error) {
	names, err := f.fs.List(f.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return asideNumber(name) <= 0 })
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(asideNumber(a), asideNumber(b)) })
	return names, err
}

// listAside describes the set-aside folders. It measures only those that are not known yet.
// What it cannot read it leaves out: a bad folder that is not in use must not stop a node.
func (f folder) listAside(known []SetAside) (list []SetAside) {
	names, _ := f.asideNames()
	for _, name := range names {
		path := f.fs.PathJoin(f.dir, name)
		if i := slices.IndexFunc(known, func(a SetAside) bool { return a.Path == path }); i >= 0 {
			list = append(list, known[i])
			continue
		}
		aside := SetAside{Path: path, Bytes: sizeOf(f.fs, path)}
		note := f.fs.PathJoin(path, damageName)
		if info, err := f.fs.Stat(note); err == nil {
			reason, _ := readFile(f.fs, note)
			aside.At = info.ModTime().UTC()
			aside.Reason = string(reason)
		}
		list = append(list, aside)
	}
	return list
}

func sizeOf(disk vfs.FS, path string) (size int64) {
	info, err := disk.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := disk.List(path)
	for _, name := range names {
		size += sizeOf(disk, disk.PathJoin(path, name))
	}
	return size
}

// withAsideHint adds to a failure of the disk where an operator could free some space.
func (f folder) withAsideHint(err error) error {
	var folders []string
	for _, aside := range f.listAside(nil) {
		folders = append(folders, fmt.Sprintf("%s (%s)", aside.Path, humanize.IBytes(uint64(aside.Bytes))))
	}
	if len(folders) == 0 {
		return err
	}
	return fmt.Errorf("%w; data that was set aside takes up space, and is never deleted automatically: copy what you need with `perch backup folder`, and then move or remove %s",
		err, strings.Join(folders, ", "))
}

// SetAside lists the data that is set aside in this store's folder. Any goroutine may call it.
func (s *Store) SetAside() []SetAside { return *s.aside.Load() }

func (s *Store) lookForAside(known []SetAside) {
	list := s.folder.listAside(known)
	s.aside.Store(&list)
}

// keepDisplaced adds to a file a line for each write that some saves will drop from the log.
func (s *Store) keepDisplaced(saves []*machine.Save) error {
	var lines []byte
	for _, save := range saves {
		for _, write := range save.Displaced {
			lines = fmt.Appendf(lines, "slot %d:", write.Slot)
			for _, word := range write.Words {
				lines = fmt.Appendf(lines, " %+q", word)
			}
			lines = append(lines, '\n')
		}
	}
	if lines == nil {
		return nil
	}
	earlier, err := s.folder.read(displacedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.options.Log.Warn("a forced recovery has displaced writes from this node's log; if any recovery was tried on an old disk, check whether the cluster has them",
		"writes", bytes.Count(lines, []byte("\n")), "file", s.folder.path(displacedName))
	return s.folder.write(displacedName, append(earlier, lines...))
}

// noteVoters keeps the voters' names in a file of their own, where SavedVoters finds them
// when the databases will not open.
func (s *Store) noteVoters(c *wire.Checkpoint) error {
	if c == nil {
		return nil
	}
	voters := roster.VotersOf(c.Members)
	if slices.Equal(voters, s.notedVoters) {
		return nil
	}
	s.notedVoters = voters
	s.log.receipt.isDurable.Store(votesAlone(c, s.options.Node))
	return writeWords(s.folder, votersName, voters)
}

// SavedVoters returns the voters as the node that used dir last knew them, or nil if that is not known.
func SavedVoters(dir string) []string {
	return folder{vfs.Default, dir}.readWords(votersName)
}

// readWords returns nil if the file is missing or damaged.
func (f folder) readWords(name string) []string {
	text, _ := f.read(name)
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) {
		return nil
	}
	return strings.Fields(string(line))
}

func writeWords[W ~string](f folder, name string, words []W) error {
	var line []byte
	for _, word := range words {
		line = fmt.Appendf(line, "%s ", word)
	}
	return f.write(name, withChecksum(line))
}

// NoteAddresses takes the client addresses in the cluster file. It returns them, and then the latest
// that earlier starts with this data had. The result holds even if it could not be saved.
func (s *Store) NoteAddresses(present []string) ([]string, error) {
	const maxFormer = 64
	saved := s.folder.readWords(addressesName)
	if s.folder.readWords(votersName) == nil { // The earlier starts joined no cluster, and may have had another's file.
		saved = nil
	}
	former := slices.DeleteFunc(slices.Clone(saved), func(address string) bool { return slices.Contains(present, address) })
	all := slices.Concat(present, former[:min(len(former), maxFormer)])
	if slices.Equal(all, saved) {
		return all, nil
	}
	return all, writeWords(s.folder, addressesName, all)
}
