package store

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that the data cannot be trusted. Quarantine it, and the node
// starts empty and is repaired from its peers.
var ErrDamaged = errors.New("the data is damaged")

// ErrCondemned means that damage has been noted on the disk, so that the next Open
// returns ErrDamaged.
var ErrCondemned = errors.New("the next start will set this data aside")

// Format is that of a folder or a backup. Opening a folder raises it, which shuts out older binaries at
// once. A change that leaves the way back open is a feature level instead: see package version.
const Format = 6

// oldestFormat is the first release's. Opening such a folder raises it to Format.
const oldestFormat = 3

const (
	dataName         = "data"
	quarantineName   = "damaged"
	identityName     = "IDENTITY"
	damageName       = "DAMAGED"
	unreadableName   = "UNREADABLE"
	scrubbedName     = "SCRUBBED"
	displacedName    = "DISPLACED"
	contradictedName = "CONTRADICTED"
	historyName      = "PROCESSES"
	votersName       = "VOTERS"
	addressesName    = "ADDRESSES"
	copyName         = "copy"
	logName          = "log"
	openingSuffix    = ".opening"
	statePrefix      = "state-"
	imagePrefix      = "image-"
	litterPrefix     = "litter-"
)

// A folder is a node's data folder:
//
//	LOCK
//	RESERVE         room for a start on a full disk
//	RESERVE.N       room for the last writes on a full disk: see package cushion
//	data/IDENTITY   format, cluster and node, then a line with their checksum
//	data/DAMAGED    if damage was found while running: what it was
//	data/UNREADABLE a line for each run that failed to read a file, since the last whole scrub
//	data/SCRUBBED   the file after which the scrub goes on
//	data/VOTERS     their names, then a line with their checksum
//	data/ADDRESSES  the client addresses of its cluster files, past and present, then a line with their checksum
//	data/PROCESSES  a machine.History, then a line with its checksum
//	data/SECRET     a wire.Secret in hex, then a line with its checksum
//	data/FINDINGS   a wire.Findings, then a line with its checksum
//	data/DISPLACED  writes that a forced recovery pushed out of the log; only operators read it
//	data/CONTRADICTED  inputs that differed from this node's copies; likewise
//	data/SYNCED     how many batches the log has synced, a line with its checksum, and a sole voter's copies of the last two
//	data/log/       the vote, the entries, and which N is the state
//	data/log.mark   random bytes that begin each batch of the log since the last start
//	data/state-N/   the state; any other N is a snapshot being staged, or litter
//	data/image-N/   links to the files of a snapshot or a backup that is being sent
//	data/litter-*/  what a start has found to be litter, until that is removed
//	data/copy/      while KeepCopy is at work
//	data/*/N.sums   checksums of the pages of N.sst: see package pagesum
//	data/*.opening  while that database is being opened
//	damaged/        a data/ that was set aside; later ones are damaged.2/ and so on
type folder struct {
	fs  vfs.FS
	dir string
}

type identity struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Node    string `json:"node"`
}

func (f folder) path(names ...string) string {
	return f.fs.PathJoin(append([]string{f.dir, dataName}, names...)...)
}

func stateName(generation uint64) string { return fmt.Sprint(statePrefix, generation) }

func (f folder) lock() (io.Closer, error) {
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return nil, fmt.Errorf("create the data folder (give --data a place that this user can write): %w", err)
	}
	lock, err := f.fs.Lock(f.fs.PathJoin(f.dir, "LOCK"))
	if _, cannotCreate := errors.AsType[*fs.PathError](err); cannotCreate {
		return nil, fmt.Errorf("lock the data folder (give --data a place that this user can write): %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the data folder %s is in use: stop the node that uses it, or give --data another folder (%w)", f.dir, err)
	}
	return lock, nil
}

// keepPrivate closes the data, and any that was set aside, to other users. The folder around them
// may have been there before, with a mode that its owner chose. Pebble's own files are open to all.
func (f folder) keepPrivate() error {
	if vfs.Root(f.fs) != vfs.Default {
		return nil // Only a real file system has modes.
	}
	if err := os.MkdirAll(f.path(), 0o700); err != nil {
		return err
	}
	names, err := f.asideNames()
	for _, name := range append(names, dataName) {
		err = errors.Join(err, os.Chmod(f.fs.PathJoin(f.dir, name), 0o700))
	}
	return err
}

// check returns the folder's format, or zero if it has no owner. It fails unless the folder
// is fit for the given owner.
func (f folder) check(want identity) (format int, err error) {
	text, err := f.read(identityName)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var got identity
	line, _, _ := bytes.Cut(text, []byte("\n"))
	switch {
	case !bytes.Equal(text, withChecksum(line)) || json.Unmarshal(line, &got) != nil:
		return 0, f.damaged(errors.New(identityName + " fails its checksum"))
	case isTooNew(got.Format):
		return 0, fmt.Errorf("the data folder %s has format %d and this perch reads up to %d: run a newer perch", f.dir, got.Format, Format)
	case got.Format < oldestFormat:
		return 0, fmt.Errorf("the data folder %s has format %d, from before the first release, which this perch cannot read: give --data an empty folder", f.dir, got.Format)
	case got.Cluster != want.Cluster || got.Node != want.Node:
		return 0, fmt.Errorf("the data folder %s belongs to node %q of cluster %q, not node %q of cluster %q: give --data this node's own folder, or an empty one",
			f.dir, got.Node, got.Cluster, want.Node, want.Cluster)
	}
	note, err := f.read(damageName)
	if errors.Is(err, fs.ErrNotExist) {
		return got.Format, nil
	} else if err != nil {
		return 0, err
	}
	return 0, f.damaged(fmt.Errorf("an earlier run found: %s", note))
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.ChecksumIEEE(line))
}

func (f folder) claim(owner identity) error {
	line, err := json.Marshal(owner)
	if err == nil {
		err = f.syncAncestors()
	}
	if err == nil {
		err = f.write(identityName, withChecksum(line))
	}
	if err != nil {
		return f.withAsideHint(fmt.Errorf("start the data folder %s: %w", f.dir, err))
	}
	return nil
}

func (f folder) noteDamage(cause error) error { return f.write(damageName, []byte(cause.Error())) }

func (f folder) damaged(cause error) error {
	return fmt.Errorf("%w in %s: %w", ErrDamaged, f.dir, cause)
}

// diagnose tells why existing data would not open. Damage takes too many forms
// to list, so it is whatever the system did not itself refuse: a full disk or a
// missing permission is no reason to give up the data.
func (f folder) diagnose(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return f.withAsideHint(fmt.Errorf("open the data folder %s (check the disk, its free space and its permissions): %w", f.dir, err))
	}
	return f.damaged(err)
}

func (f folder) checkHasWAL(database string) error {
	names, err := f.fs.List(f.path(database))
	if err == nil && !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }) {
		return fmt.Errorf("%s has no write-ahead log", database)
	}
	return err
}

// markLitter renames all images, and all states but one. To remove terabytes would hold up a start.
func (f folder) markLitter(generation uint64) error {
	names, err := f.fs.List(f.path())
	for _, name := range names {
		isDatabase := strings.HasPrefix(name, statePrefix) || strings.HasPrefix(name, imagePrefix)
		if isDatabase && name != stateName(generation) {
			err = errors.Join(err, f.fs.Rename(f.path(name), f.path(litterPrefix+rand.Text())))
		}
	}
	return err
}

func (f folder) removeLitter() error {
	names, err := f.fs.List(f.path())
	for _, name := range names {
		if strings.HasPrefix(name, litterPrefix) {
			err = errors.Join(err, f.fs.RemoveAll(f.path(name)))
		}
	}
	return err
}

func (f folder) read(name string) ([]byte, error) {
	return readFile(f.fs, f.path(name))
}

func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// write replaces a file atomically and durably.
func (f folder) write(name string, content []byte) error {
	temporary := f.path(name + ".new")
	file, err := f.fs.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(content)) // Pebble's files may change what they are given.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(temporary, f.path(name)); err != nil {
		return err
	}
	return syncDir(f.fs, f.path())
}

// syncAncestors makes the path to a new folder survive a power loss, however
// much of it was just created. A directory that is closed to this user, or
// read-only, was there before.
func (f folder) syncAncestors() error {
	for dir, child := f.dir, ""; dir != child; dir, child = f.fs.PathDir(dir), dir {
		if err := syncDir(f.fs, dir); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func syncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
