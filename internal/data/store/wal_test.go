package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A crashedLog is the folder of a node that crashed with entries only in its write-ahead log.
type crashedLog struct {
	folder
	t      *testing.T
	wal    []byte // writing to it changes the file
	starts []int  // the offset of each entry's batch
}

// crashWithEntries saves entries one at a time. command is given the number of the write-ahead log.
// A restart ends the database's first one, whose headers are shorter.
func crashWithEntries(t *testing.T, restarted bool, count int, command func(number uint32) []byte) crashedLog {
	disk := vfs.NewCrashableMem()
	d := start(t, testOptions(disk))
	d.fill(1, 10)
	if restarted {
		d = d.restart()
	}
	name, number, err := d.folder.newestWAL(logName)
	must(t, err)
	c := crashedLog{folder: d.folder, t: t}
	for i := range count {
		info, err := disk.Stat(c.path(name))
		must(t, err)
		c.starts = append(c.starts, int(info.Size()))
		d.queued.Entries = []wire.Entry{entryAt(wire.Slot(2+i), command(uint32(number)))}
		d.save()
	}
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	d.stop()
	c.fs = crashed
	c.wal, err = crashed.UnsafeGetFileDataBuffer(c.path(name))
	must(t, err)
	return c
}

func ofSize(size int) func(uint32) []byte {
	return func(uint32) []byte { return slices.Repeat([]byte{'v'}, size) }
}

// checkWith returns the verdict on the file with some of its bytes replaced.
func (c crashedLog) checkWith(at int, replacement ...byte) error {
	good := slices.Clone(c.wal[at:min(at+len(replacement), len(c.wal))])
	copy(c.wal[at:], replacement)
	defer copy(c.wal[at:], good)
	return c.checkLogWAL()
}

// crashes has both kinds of header, with batches that share a block, cross into the next, or fill one.
var crashes = []struct {
	restarted    bool
	size, stride int
}{{false, 200, 1}, {true, 200, 1}, {false, 7 << 10, 37}, {true, 7 << 10, 37}, {false, 33 << 10, 499}, {true, 33 << 10, 499}}

func TestOpenReportsDamageThatLaterWritesFollow(t *testing.T) {
	for _, kind := range crashes {
		c := crashWithEntries(t, kind.restarted, 6, ofSize(kind.size))
		c.wal[c.starts[2]+longWALHeader+30] ^= 1
		s, err := Open(testDir, testOptions(c.fs))
		if err == nil {
			t.Errorf("%+v: it opened, with %d entries of 6", kind, len(s.Boot().Entries))
			must(t, s.Close())
		} else if !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	}
}

func TestADamagedWALIsNotTakenForATornOne(t *testing.T) {
	for _, kind := range crashes {
		c := crashWithEntries(t, kind.restarted, 6, ofSize(kind.size))
		must(t, c.checkLogWAL())
		last := c.starts[len(c.starts)-1]
		for at := 0; at < last; at += kind.stride {
			mayBePadding := manifestBlock-at%manifestBlock < longWALHeader
			if c.checkWith(at, c.wal[at]^1<<(at%8)) == nil && !mayBePadding {
				t.Errorf("%+v: a flip at byte %d of %d went unnoticed", kind, at, len(c.wal))
			}
		}
		for at := 0; at+2*sectorSize <= last; at += sectorSize {
			if c.checkWith(at, make([]byte, 2*sectorSize)...) == nil {
				t.Errorf("%+v: two lost sectors at byte %d of %d went unnoticed", kind, at, len(c.wal))
			}
		}
		// A crash may keep any parts of the last batch.
		for at := last; at < len(c.wal); at += kind.stride {
			must(t, c.checkWith(at, make([]byte, sectorSize)...))
			must(t, c.checkWith(at, make([]byte, len(c.wal)-at)...))
		}
	}
}

// lookAlike is a user's value that holds a good chunk of a file with the given number.
func lookAlike(number uint32) []byte {
	chunk := make([]byte, longWALHeader+markOffset+markSize)
	binary.LittleEndian.PutUint16(chunk[4:], markOffset+markSize)
	chunk[chunkHeader-1] = 9 // a whole batch
	binary.LittleEndian.PutUint32(chunk[chunkHeader:], number)
	sum := crc32.Checksum(chunk[chunkHeader-1:], crc32.MakeTable(crc32.Castagnoli))
	binary.LittleEndian.PutUint32(chunk, (sum>>15|sum<<17)+0xa282ead8)
	return chunk
}

func TestAValueThatLooksLikeABatchMakesNoTornWriteDamage(t *testing.T) {
	c := crashWithEntries(t, true, 3, func(number uint32) []byte {
		return slices.Repeat(lookAlike(number), 1000)
	})
	must(t, c.checkWith(c.starts[2], make([]byte, longWALHeader)...))
	must(t, c.fs.Remove(c.path(markName)))
	must(t, c.checkWith(c.starts[2], make([]byte, longWALHeader)...))
}

// A file that an earlier release reused has whole batches of its former life behind its end.
func TestTheRestOfAReusedWALIsNoDamage(t *testing.T) {
	c := crashWithEntries(t, true, 3, ofSize(20<<10))
	name, _, err := c.newestWAL(logName)
	must(t, err)
	must(t, c.fs.Rename(c.path(name), c.path(logName, "999999.log")))
	must(t, c.checkLogWAL())
	must(t, c.checkWith(0, lookAlike(999999)...))
}

func TestACutLogIsDamageIfNoOtherVoterHasIt(t *testing.T) {
	f := folderWithACutLog(t)
	options := testOptions(f.fs)
	options.Irreplaceable = true
	for range 2 {
		s, err := Open(testDir, options)
		if err == nil {
			must(t, s.Close())
		}
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("got %v", err)
		}
	}
	if !start(t, testOptions(f.fs)).LogIsCut() {
		t.Error("the refused starts have hidden the loss")
	}
}

func TestACutLogIsRememberedUntilTheNodeJoins(t *testing.T) {
	d := start(t, testOptions(folderWithACutLog(t).fs))
	for range 30 {
		must(t, d.Save([]*machine.Save{{Vote: &wire.Vote{Whole: true}}}))
	}
	if d = d.restart(); !d.LogIsCut() || !d.Boot().History.LogIsCut {
		t.Error("later batches have hidden the loss")
	}
	must(t, d.Save([]*machine.Save{{History: &machine.History{Since: 30}}}))
	if d = d.restart(); d.LogIsCut() || d.Boot().History.LogIsCut {
		t.Error("the log still counts as cut")
	}
}

func folderWithACutLog(t *testing.T) folder {
	d := start(t, testOptions(vfs.NewMem()))
	for i := range 20 {
		d.put(keyOf(i), []byte("v"))
		d.save()
	}
	f := d.folder
	d.stop()
	name, _, err := f.newestWAL(logName)
	must(t, err)
	content, err := f.read(name)
	must(t, err)
	must(t, f.write(name, content[:len(content)/2]))
	return f
}

// The last batch begins a few bytes before the end of a block, so its mark is in two chunks.
func TestDamageIsFoundWhereverTheLastBatchBegins(t *testing.T) {
	split := 0
	for size := manifestBlock - 400; size < manifestBlock; size += 7 {
		sizes := []int{size, 10, 100}
		c := crashWithEntries(t, true, len(sizes), func(uint32) []byte {
			command := make([]byte, sizes[0])
			sizes = sizes[1:]
			return command
		})
		if left := manifestBlock - c.starts[2]; left >= longWALHeader && left < longWALHeader+markOffset+markSize {
			split++
		}
		at := c.starts[1] + longWALHeader + markOffset
		if c.checkWith(at, c.wal[at]^1) == nil {
			t.Errorf("damage went unnoticed before a last batch at byte %d", c.starts[2])
		}
	}
	if split == 0 {
		t.Error("no mark was split")
	}
}

// forgedBatch is a value that Pebble replays as a batch which sets a key, if it begins to read at any of
// its chunks. They are of the oldest kind, which has no file number. Pebble passes over the empty ones.
func forgedBatch(key string) []byte {
	chunk := func(kind byte, payload ...byte) []byte {
		body := append([]byte{kind}, payload...)
		sum := crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))
		header := binary.LittleEndian.AppendUint32(nil, (sum>>15|sum<<17)+0xa282ead8)
		return append(binary.LittleEndian.AppendUint16(header, uint16(len(payload))), body...)
	}
	const middleChunk, set = 3, 1
	batch := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, 1<<40), 1)
	batch = slices.Concat(batch, []byte{set, byte(len(key))}, []byte(key), []byte{1, 'x'})
	return append(slices.Repeat(chunk(middleChunk), 100), chunk(wholeChunk, batch...)...)
}

func TestNoCrashReplaysAUsersOldValueAsABatch(t *testing.T) {
	const key = "forged"
	disk := vfs.NewCrashableMem()
	d := start(t, testOptions(disk))
	for i := range 4 {
		d.put(keyOf(i), slices.Repeat(forgedBatch(key), 40))
		d.save()
		must(t, errors.Join(d.log.db.Flush(), d.view.Load().state.db.Flush()))
	}
	for size := range 40 {
		d.put("small", make([]byte, size))
		d.save()
		must(t, d.view.Load().state.db.LogData(nil, pebble.Sync))
		s, err := Open(testDir, testOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
		must(t, err)
		for name, db := range map[string]*pebble.DB{"log": s.log.db, "state": s.view.Load().state.db} {
			found, err := readRecord(db, []byte(key), func([]byte) (bool, error) { return true, nil })
			if found || err != nil {
				t.Errorf("after a crash the %s has the forged key: %v", name, err)
			}
		}
		must(t, s.Close())
	}
}

// Pebble panics if it is told that it has no next write-ahead file.
func TestAFailureToMakeTheNextWALIsFatal(t *testing.T) {
	s := &Store{options: testOptions(vfs.NewMem()).withDefaults()}
	s.folder = folder{s.options.FS, testDir}
	failures := trap(&s.options)
	apart(func() { _, _ = s.pebbleOptions(false).FS.Create("absent/next.log", walWrites) })
	if len(failures) == 0 {
		t.Error("the store went on")
	}
}

func TestAFlushFreesItsWriteAheadLog(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	for i := range 3 {
		d.put(keyOf(i), randomValue(10<<10))
		d.save()
		must(t, d.log.db.Flush())
	}
	eventually(t, "the old ones to go", func() bool {
		names, err := d.folder.fs.List(d.folder.path(logName))
		return err == nil && len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })) == 1
	})
}

// Over zeros, a power cut may keep any sectors of the batch that was being written, in any order.
func TestANodeStartsWhicheverSectorsOfTheLastBatchAreLost(t *testing.T) {
	sizes := []int{200, 200, 200, 40 << 10}
	c := crashWithEntries(t, true, len(sizes), func(uint32) []byte {
		defer func() { sizes = sizes[1:] }()
		return ofSize(sizes[0])(0)
	})
	name, _, err := c.newestWAL(logName)
	must(t, err)
	must(t, c.fs.Remove(c.path(syncedName)))
	for _, lost := range [][2]int{{c.starts[3], 4 << 10}, {c.starts[3], manifestBlock}, {4 << 10, 8 << 10}, {manifestBlock, manifestBlock + sectorSize}} {
		f := folder{c.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), testDir}
		wal := append(slices.Clone(c.wal), make([]byte, 100<<10)...)
		clear(wal[lost[0]:lost[1]])
		must(t, f.write(name, wal))
		s, err := Open(testDir, testOptions(f.fs))
		if err != nil {
			t.Fatalf("without the bytes from %d to %d: %v", lost[0], lost[1], err)
		}
		if entries := s.Boot().Entries; entries[len(entries)-1].Slot != 4 {
			t.Errorf("without the bytes from %d to %d, the log ends at %d", lost[0], lost[1], entries[len(entries)-1].Slot)
		}
		must(t, s.Close())
	}
}
