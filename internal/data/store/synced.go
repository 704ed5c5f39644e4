package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Damage to the log's last batch leaves just what a crash in that write could have left, and Pebble drops the batch in
// both cases. So before any vote rests on a batch, something outside the log must show that it had been whole.
//
// A count of the synced batches does, but it can only be written after the log's sync. A sole voter must sync that
// evidence too, and would wait for two syncs in a row. So it keeps a copy of a small batch, and syncs both at once. If the log then
// lacks the batch, it does not matter whether a crash or damage took it: the copy goes back in.
//
// The count and the copies share one file, and a copy's sync also covers the count of the batch before it. No crash
// takes that file or tears the count's one sector. So a sole voter without a count cannot tell what its log has lost.
const (
	syncedName = "SYNCED"
	countSize  = len("00000000000000000000\nchecksum\n")

	// Batches take turns at two places behind the count's page, so a power cut in one's copy leaves the one before.
	//
	//	checksum:32 | size:32 | the batch's number:64 | the batch
	copiesOffset   = 4 << 10
	copyPlaces     = 2
	copyPlaceSize  = 64 << 10
	copyHeaderSize = 4 + 4 + 8
)

// A receipt is that evidence.
type receipt struct {
	file vfs.File

	// isDurable is set on a sole voter. Elsewhere a power cut may set the count back, and other voters have what the log lacks.
	isDurable atomic.Bool

	// mayCopy is set once the folder shuts out the releases that know no copies: see version.LogCopies.
	mayCopy atomic.Bool

	countLags atomic.Bool // only a copy on disk shows the latest batch

	scratch []byte
}

var (
	errLogIsCut = errors.New("the log has lost writes that were synced")
	errNoCount  = errors.New(syncedName + " is missing or damaged, so the log may have lost writes that were synced")
)

func votesAlone(c *wire.Checkpoint, node string) bool {
	return slices.Equal(roster.VotersOf(c.Members), []wire.NodeID{wire.NodeID(node)})
}

func (f folder) openReceipt() (*receipt, error) {
	file, err := f.fs.OpenReadWrite(f.path(syncedName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDir(f.fs, f.path()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &receipt{file: file}, nil
}

func (r *receipt) close() error { return errors.Join(r.syncCount(), r.file.Close()) }

// syncCount is a chore, and may run beside commit. The count then shows the last batch even if its copy is damaged.
func (r *receipt) syncCount() error {
	if !r.countLags.Swap(false) {
		return nil
	}
	return r.file.SyncData()
}

// commit syncs a batch of the log, and the evidence of it.
func (r *receipt) commit(db *pebble.DB, batch *pebble.Batch, number uint64) error {
	isDurable := r.isDurable.Load()
	if !isDurable || !r.mayCopy.Load() || copyHeaderSize+batch.Len() > copyPlaceSize {
		if err := batch.Commit(pebble.Sync); err != nil {
			return err
		}
		return r.setCount(number, isDurable)
	}
	r.scratch = appendCopy(r.scratch[:0], number, batch.Repr())
	if err := db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	_, err := r.file.WriteAt(r.scratch, int64(copiesOffset+number%copyPlaces*copyPlaceSize))
	if err == nil {
		err = r.file.SyncData()
	}
	if err = errors.Join(err, batch.SyncWait()); err != nil {
		return err
	}
	defer r.countLags.Store(true)
	return r.setCount(number, false)
}

// setCount writes over the last count. All counts have one length, and lie within one sector.
func (r *receipt) setCount(batches uint64, isDurable bool) error {
	if _, err := r.file.WriteAt(encodeCount(batches), 0); err != nil || !isDurable {
		return err
	}
	return r.file.SyncData()
}

func encodeCount(batches uint64) []byte { return withChecksum(fmt.Appendf(nil, "%020d", batches)) }

func appendCopy(dst []byte, number uint64, batch []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, 0, 0, 0, 0), uint32(len(batch)))
	dst = append(binary.LittleEndian.AppendUint64(dst, number), batch...)
	binary.LittleEndian.PutUint32(dst, crc32.ChecksumIEEE(dst[4:]))
	return dst
}

// copiedBatches returns the whole copies by their numbers.
func (f folder) copiedBatches() (map[uint64][]byte, error) {
	file, err := f.read(syncedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	batches := map[uint64][]byte{}
	for place := range slices.Chunk(file[min(copiesOffset, len(file)):], copyPlaceSize) {
		if len(place) < copyHeaderSize {
			break
		}
		size, number := int(binary.LittleEndian.Uint32(place[4:])), binary.LittleEndian.Uint64(place[8:])
		batch := place[copyHeaderSize:][:min(size, len(place)-copyHeaderSize)]
		if bytes.HasPrefix(place, appendCopy(nil, number, batch)) {
			batches[number] = slices.Clone(batch)
		}
	}
	return batches, nil
}

// putBackCopies gives a log that has just been opened the batches that it lacks, if there are copies. All that those
// show then goes into the count, and they are erased: a log that has lost its end gives their numbers to other batches.
// They do not stand in for a lost count where that refuses the start, since a later batch may have had no copy.
func (l *logDB) putBackCopies(f folder, options Options) error {
	synced, isCounted, err := f.syncedBatches()
	if l.lacksCount = !isCounted; err != nil {
		return err
	}
	copies, err := f.copiedBatches()
	if err != nil || len(copies) == 0 || l.lacksCount && options.Irreplaceable {
		return err
	}
	_, chainErr := l.load() // checkChains reports that.
	for next := l.last.Load() + 1; chainErr == nil && copies[next] != nil; next++ {
		if next <= synced {
			options.Log.Warn("the log had lost a write that was synced, and has it back from its copy: check the disk")
		}
		batch := l.db.NewBatch()
		if err = batch.SetRepr(copies[next]); err == nil {
			err = batch.Commit(pebble.Sync)
		}
		if err = errors.Join(err, batch.Close()); err != nil {
			return err
		}
	}
	for number := range copies {
		synced = max(synced, number)
	}
	return f.write(syncedName, encodeCount(synced))
}

// syncedBatches returns how many batches the log must have, unless the count is missing or damaged.
func (f folder) syncedBatches() (batches uint64, isCounted bool, err error) {
	text, err := f.read(syncedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, false, err
	}
	text = text[:min(countSize, len(text))]
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) {
		return 0, false, nil
	}
	batches, err = strconv.ParseUint(string(line), 10, 64)
	return batches, true, err
}

// checkCount says whether the count is lost although acknowledged writes rest on it. Other voters make up for a log that is not the only one.
func (s *Store) checkCount(c *wire.Checkpoint, node string) error {
	if !s.log.lacksCount || c == nil {
		return nil
	}
	entries, _, err := s.log.read(c.Slot+1, math.MaxInt)
	if err != nil || version.Saved(c, entries) < version.LogCopies { // An earlier release may have written no count.
		return err
	}
	if s.options.Irreplaceable || s.options.isCopy && votesAlone(c, node) {
		return errNoCount
	}
	s.options.Log.Warn("a file of the data folder is missing or damaged: check the disk", "file", s.folder.path(syncedName))
	return nil
}
