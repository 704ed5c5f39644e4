package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/backup"
)

// maxUnverified is how many whole files may await their sync and their check while the next arrives.
const maxUnverified = 2

var errBadChunk = fmt.Errorf("%w: a chunk is malformed", backup.ErrDamaged)

// An arrival is a folder that the files of an image are written to, one after another.
//
// Pebble opens it only when every block has been verified. Damage that it met later would
// be taken for this node's own.
type arrival struct {
	store *Store
	dir   string
	bytes int64

	name    string   // of the last file
	file    vfs.File // that file, or nil once it is whole
	closing errgroup.Group
}

func newArrival(s *Store, name string) *arrival {
	a := &arrival{store: s, dir: s.folder.path(name)}
	a.closing.SetLimit(maxUnverified)
	return a
}

// prepare makes the folder, unless an image of that size would fill the disk and so stop the node.
func (a *arrival) prepare(size int64) error {
	refusal := a.store.checkRoomFor(size, a.bytes)
	a.store.staging.refusal.Store(refusal)
	if refusal != nil {
		return *refusal
	}
	return a.store.options.FS.MkdirAll(a.dir, 0o700)
}

// A tooLargeError refuses an image of some size.
type tooLargeError struct {
	size, needed, free int64
	at                 time.Time
}

func (e tooLargeError) Error() string {
	const advice = "give the disk more room or, if the other nodes are healthy, start this one with an empty data folder"
	return fmt.Sprintf("it needs %s, and %s is free: %s", humanize.IBytes(uint64(e.needed)), humanize.IBytes(uint64(e.free)), advice)
}

func (s *Store) checkRoomFor(size, arrived int64) *tooLargeError {
	needed := size - arrived + s.space.headroom.Load()/compactionShare
	if free, total := s.diskUsage(); total > 0 && free < needed {
		return &tooLargeError{size, needed, free, time.Now()}
	}
	return nil
}

// Refusal says why the last snapshot or backup did not fit, or is empty if it did. Any goroutine may call it.
func (s *Store) Refusal() string {
	if refusal := s.staging.refusal.Load(); refusal != nil && time.Since(refusal.at) < 2*resumeWindow { // A node in need has asked again by then.
		return refusal.Error()
	}
	return ""
}

// StillRefuses reports whether it is too soon for another FetchSnapshot, given the error of the last and its age.
// Each request has the source keep an image, and the log after it, for the resume window.
func (s *Store) StillRefuses(err error, age time.Duration) bool {
	if _, isDeclined := errors.AsType[declinedError](err); isDeclined {
		return age < time.Second
	}
	refusal, isRefusal := errors.AsType[tooLargeError](err)
	return isRefusal && age < resumeWindow && s.checkRoomFor(refusal.size, 0) != nil
}

// add takes a chunk of Store.sendFile.
func (a *arrival) add(chunk []byte) error {
	name, piece, ok := cutField(chunk)
	if !ok || !imageName.Match(name) {
		return errBadChunk
	}
	if string(name) != a.name {
		if err := a.startFile(string(name)); err != nil {
			return err
		}
	}
	a.bytes += int64(len(piece))
	_, err := a.file.Write(piece)
	return err
}

func (a *arrival) path() string { return a.store.options.FS.PathJoin(a.dir, a.name) }

func (a *arrival) startFile(name string) error {
	a.endFile()
	a.name = name
	file, err := a.store.summedFS().Create(a.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing back as it goes keeps one large sync from delaying the log's.
	a.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	return nil
}

func (a *arrival) endFile() {
	file, path := a.file, a.path()
	if file == nil {
		return
	}
	a.file = nil
	a.closing.Go(func() error {
		return errors.Join(a.store.verifyFile(a.store.ctx, path, unpaced), file.Sync(), file.Close())
	})
}

// finish returns once all files are verified and would survive a loss of power.
func (a *arrival) finish() error {
	a.endFile()
	f := a.store.folder
	return errors.Join(a.closing.Wait(), syncDir(f.fs, a.dir), syncDir(f.fs, f.path()))
}

func (a *arrival) remove() error {
	if a.file != nil {
		_ = a.file.Close() // It is about to be removed.
	}
	_ = a.closing.Wait() // So are the others.
	return a.store.options.FS.RemoveAll(a.dir)
}
