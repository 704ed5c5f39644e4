package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Damage to the log's last batch leaves just what a crash in that write could have left, and Pebble drops the batch in
// both cases. So before any vote rests on a batch, something outside the log must show that it had been whole.
//
// A count of the synced batches does, but it can only be written after the log's sync. A sole voter must sync that
// evidence too, and would wait for two syncs in a row. So it keeps a copy of a small batch, and syncs both at once. If the log then
// lacks the batch, it does not matter whether a crash or damage took it: the copy goes back in.
const (
	syncedName = "SYNCED"
	copiesName = logName + ".last"

	// Batches take turns at two places in that file, so a power cut in one's copy leaves the one before.
	//
	//	checksum:32 | size:32 | the batch's number:64 | the batch, which has its mark
	copyPlaces     = 2
	copyPlaceSize  = 64 << 10
	copyHeaderSize = 4 + 4 + 8
)

// A receipt is that evidence.
type receipt struct {
	count, copies vfs.File

	// isDurable is set on a sole voter. Elsewhere a power cut may set the count back, and other voters have what the log lacks.
	isDurable atomic.Bool

	countLags atomic.Bool // only the copies on disk show the latest batches

	scratch []byte
}

func (f folder) openReceipt() (r *receipt, err error) {
	r = new(receipt)
	if r.count, err = f.fs.OpenReadWrite(f.path(syncedName), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if r.copies, err = f.fs.OpenReadWrite(f.path(copiesName), vfs.WriteCategoryUnspecified); err != nil {
		return nil, errors.Join(err, r.count.Close())
	}
	if err := syncDir(f.fs, f.path()); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *receipt) close() error { return errors.Join(r.syncCount(), r.count.Close(), r.copies.Close()) }

// syncCount is a chore, and may run beside commit. Earlier releases know only the count, and the copies may be damaged.
func (r *receipt) syncCount() error {
	if !r.countLags.Swap(false) {
		return nil
	}
	return r.count.SyncData()
}

// commit syncs a batch of the log, and the evidence of it.
func (r *receipt) commit(db *pebble.DB, batch *pebble.Batch, number uint64) error {
	isDurable := r.isDurable.Load()
	if !isDurable || copyHeaderSize+batch.Len() > copyPlaceSize {
		if err := batch.Commit(pebble.Sync); err != nil {
			return err
		}
		return r.setCount(number, isDurable)
	}
	r.scratch = appendCopy(r.scratch[:0], number, batch.Repr())
	if err := db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	_, err := r.copies.WriteAt(r.scratch, int64(number%copyPlaces*copyPlaceSize))
	if err == nil {
		err = r.copies.SyncData()
	}
	if err = errors.Join(err, batch.SyncWait()); err != nil {
		return err
	}
	defer r.countLags.Store(true)
	return r.setCount(number, false)
}

// setCount writes over the last count. All counts have one length, and lie within one sector.
func (r *receipt) setCount(batches uint64, isDurable bool) error {
	if _, err := r.count.WriteAt(withChecksum(fmt.Appendf(nil, "%020d", batches)), 0); err != nil || !isDurable {
		return err
	}
	return r.count.SyncData()
}

func appendCopy(dst []byte, number uint64, batch []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, 0, 0, 0, 0), uint32(len(batch)))
	dst = append(binary.LittleEndian.AppendUint64(dst, number), batch...)
	binary.LittleEndian.PutUint32(dst, crc32.ChecksumIEEE(dst[4:]))
	return dst
}

// copiedBatches returns the whole copies by their numbers. An earlier release may have run meanwhile, and given a number
// to another batch, which it then counted as synced. So up to that count, a copy needs the last run's mark.
// Beyond it, a copy is the only evidence, and must not hang on a mark that may be damaged too.
func (f folder) copiedBatches(synced uint64) (map[uint64][]byte, error) {
	file, err := f.read(copiesName)
	if err != nil {
		return nil, err
	}
	mark, err := f.read(markName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	batches := map[uint64][]byte{}
	for place := range slices.Chunk(file, copyPlaceSize) {
		if len(place) < copyHeaderSize {
			break
		}
		size, number := int(binary.LittleEndian.Uint32(place[4:])), binary.LittleEndian.Uint64(place[8:])
		batch := place[copyHeaderSize:][:min(size, len(place)-copyHeaderSize)]
		isOfLastRun := len(batch) >= markOffset+markSize && bytes.Equal(batch[markOffset:][:markSize], mark)
		if (isOfLastRun || number > synced) && bytes.HasPrefix(place, appendCopy(nil, number, batch)) {
			batches[number] = slices.Clone(batch)
		}
	}
	return batches, nil
}

// putBackCopies gives a log that has just been opened the batches that it lacks, if there are copies. All that those
// show then goes into the count, and they are erased: a log that has lost its end gives their numbers to other batches.
func (l *logDB) putBackCopies(f folder, log *slog.Logger) error {
	synced, err := f.syncedBatches()
	if err != nil {
		return err
	}
	copies, err := f.copiedBatches(synced)
	if err != nil || len(copies) == 0 {
		return err
	}
	_, chainErr := l.load() // checkChains reports that.
	for next := l.last.Load() + 1; chainErr == nil && copies[next] != nil; next++ {
		if next <= synced {
			log.Warn("the log had lost a write that was synced, and has it back from its copy: check the disk")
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
	if err := l.receipt.setCount(synced, true); err != nil {
		return err
	}
	return l.receipt.eraseCopies()
}

func (r *receipt) eraseCopies() error {
	for place := range int64(copyPlaces) {
		if _, err := r.copies.WriteAt(zeros[:copyHeaderSize], place*copyPlaceSize); err != nil {
			return err
		}
	}
	return r.copies.SyncData()
}

// syncedBatches returns how many batches the log must have. A count that is damaged, or that
// an earlier release did not write, shows no loss.
func (f folder) syncedBatches() (uint64, error) {
	text, err := f.read(syncedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) {
		return 0, nil
	}
	return strconv.ParseUint(string(line), 10, 64)
}
