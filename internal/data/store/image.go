package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/share"
)

// resumeReach is how many chunks a transfer may lose in a break, and still go on.
const resumeReach = 256 << 20 / chunkSize

// imageName matches the names of an image's files: sorted files, the manifest, and Pebble's markers.
var imageName = regexp.MustCompile(`^(\d+\.sst|MANIFEST-\d+|marker\.[\w.-]+)$`)

// An image is the state as of one checkpoint, in a folder of hard links to its sorted files.
// A snapshot or a backup is a copy of those files, so neither side handles a single key.
//
// It has no write-ahead log. Pebble flushes whole batches in order, and ingests a set only after the
// batches before it. So the sorted files alone are always the state as of some save.
//
// The links take room only as compactions replace the files. So the newest files go first, being the likeliest
// to be replaced, and each link is removed soon after its file has been sent.
type image struct {
	header backup.Header
	fs     vfs.FS
	dir    string
	files  []imageFile   // in the order in which they are sent
	walk   *filteredWalk // if set, it takes the place of the folder and the files

	mu      sync.Mutex
	dropped int // so many of the files are gone
}

type imageFile struct {
	path       string
	size       int64
	firstChunk uint64
}

// endChunk is the first chunk of the next file. Even an empty file has one.
func (f imageFile) endChunk() uint64 { return f.firstChunk + uint64(f.size/chunkSize) + 1 }

// A Head returns the position and the hash of the last entry in a state's stream.
type Head func(machine.Scanner) (position uint64, hash string)

// makeImage returns an image with all that has been saved so far.
func (s *Store) makeImage(state *stateDB, head Head) (*image, error) {
	im := &image{fs: s.folder.fs, header: s.newHeader(s.share)}
	im.dir = s.folder.path(fmt.Sprint(imagePrefix, im.header.ID))
	for _, step := range []func() error{
		state.gatherer.flush,
		state.db.Flush,
		func() error { return s.manifests.verify(s.options.FS) },
		func() error { return state.db.Checkpoint(im.dir) },
		im.listFiles,
		func() error { return s.describe(im, head) },
	} {
		if err := step(); err != nil {
			return nil, errors.Join(err, im.remove())
		}
	}
	return im, nil
}

func (s *Store) newHeader(of share.Share) backup.Header {
	return backup.Header{DiskFormat: formatOf(of), Share: of, ID: rand.Uint64() | 1, Cluster: s.options.Cluster, Node: s.options.Node, Taken: time.Now().UTC()}
}

// listFiles also removes what else Pebble has put in the folder.
func (im *image) listFiles() error {
	names, err := im.fs.List(im.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	slices.Reverse(names)
	var chunks uint64
	for _, name := range names {
		path := im.fs.PathJoin(im.dir, name)
		if pagesum.IsCompanion(name) {
			continue // It serves to check what is sent. The receiver makes its own.
		}
		if !imageName.MatchString(name) {
			err = errors.Join(err, im.fs.Remove(path))
			continue
		}
		info, err := im.fs.Stat(path)
		if err != nil {
			return err
		}
		file := imageFile{path, info.Size(), chunks}
		im.files = append(im.files, file)
		im.header.Estimate += file.size
		chunks = file.endChunk()
	}
	return err
}

// describe checks that an image opens and is whole, and fills in what its header says of the content.
func (s *Store) describe(im *image, head Head) (err error) {
	options := s.stateOptions(true)
	options.ReadOnly = true
	options.DisableTableStats = true
	db, err := pebble.Open(im.dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if _, err := (&chain{db: db}).load(); err != nil {
		return err
	}
	checkpoint, err := readRecord(db, checkpointKey, codec.ParseCheckpoint)
	if err != nil || checkpoint == nil {
		return errors.Join(errors.New("the state's files have no checkpoint"), err)
	}
	im.header.Slot = checkpoint.Slot
	im.header.Removed = checkpoint.Removed
	im.header.Level = checkpoint.Levels.Active
	if head != nil {
		im.header.Position, im.header.Hash = head(frozen{s, db})
	}
	return nil
}

// frozen is the saved state as of one checkpoint.
type frozen struct {
	store *Store
	db    pebble.Reader
}

func (f frozen) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	f.store.scanSpace(scannerOf(f.db), space, from, to, visit)
}

// filesFrom returns the files that have the given chunk or later ones.
func (im *image) filesFrom(chunk uint64) []imageFile {
	files := im.files
	for len(files) > 0 && files[0].endChunk() <= chunk {
		files = files[1:]
	}
	return files
}

// hasAllFrom reports whether a transfer can go on from a place.
func (im *image) hasAllFrom(p backup.Place) bool {
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.walk != nil {
		_, canGoOn := im.walk.lanesFrom(request{From: p})
		return canGoOn
	}
	return p.ID == im.header.ID && len(im.filesFrom(p.Chunks)) <= len(im.files)-im.dropped
}

// dropSent removes the files that have surely arrived, now that so many chunks have been sent.
func (im *image) dropSent(sent uint64) error {
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, file := range im.files[im.dropped:] {
		if file.endChunk()+resumeReach > sent {
			break
		}
		im.dropped++
		if err := im.fs.Remove(file.path); err != nil {
			return err
		}
	}
	return nil
}

func (im *image) hasLink(name string) bool {
	if im.walk != nil {
		return false
	}
	_, err := im.fs.Stat(im.fs.PathJoin(im.dir, name))
	return err == nil
}

// remove may be called again, and during a transfer, which then fails.
func (im *image) remove() error {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.dropped = len(im.files)
	if im.walk != nil {
		im.walk.end()
		return nil
	}
	return im.fs.RemoveAll(im.dir)
}
