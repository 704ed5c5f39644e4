package store

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/cushion"
)

// A failed write ends the node, and even a deletion is a write. So the store keeps some of the
// disk free, its headroom, and gives way in steps as that is used up:
//
//	free space below   what happens
//	twice the headroom the log is kept to an eighth of the disk
//	the headroom       writes that add data are refused, and deleted data is compacted away
//	half of it         expiry waits, and reads that would save something are refused
//	a quarter of it    deletions are refused too, and the log is cut short
//	an eighth of it    compactions give up, and leave the rest to the log and the write buffers
//
// Other nodes and programs may use up the headroom all the same. So the store also owns some space:
// a cushion for the writes that are under way by then, and the file RESERVE for a start.
const (
	logShare        = 8
	lowShare        = 2
	exhaustedShare  = 4
	compactionShare = 8

	// minHeadroom is kept free however little other programs leave.
	minHeadroom = 128 << 20

	// maxOvershoot is about the most that is written between a disk becoming full and the writes stopping.
	maxOvershoot = 512 << 20

	// The writes that start before a full disk is noticed must fit in it. So a tight one is measured more often.
	spaceInterval, tightInterval = 100 * time.Millisecond, 20 * time.Millisecond

	reserveName = "RESERVE"
)

// errNoRoom ends a compaction, which Pebble then tries again. It is no failure of the disk.
var errNoRoom = errors.New("the disk has no room for this compaction")

// space is what is known of the disk. It stays zero if the file system does not say.
type space struct {
	free, headroom atomic.Int64
	room           atomic.Uint32 // a machine.Room
	used           atomic.Int64  // by the state
	logged         atomic.Int64  // by the log
	tight          atomic.Bool
	bufferRoom     atomic.Int64 // the most that a write buffer should hold
	logRoom        atomic.Int64 // the most that the log may keep, or zero while there is plenty free
	streamRoom     atomic.Int64
	disk           atomic.Pointer[wire.Disk]
	reserved       int64 // what this run has put in RESERVE; belongs to watchSpace
}

// Room says how full the disk is. Any goroutine may call it.
func (s *Store) Room() machine.Room { return machine.Room(s.space.room.Load()) }

// IsTight reports whether writes at full speed could use up the free space before they are
// refused. Any goroutine may call it.
func (s *Store) IsTight() bool { return s.space.tight.Load() }

// StreamRoom returns about the longest stream that the disk could hold, if there were no keys and no other
// programs. It is zero if that is not known. Any goroutine may call it.
func (s *Store) StreamRoom() uint64 { return uint64(s.space.streamRoom.Load()) }

// Disk counts as spare only what is left beside a second copy of the state, since a snapshot arrives before the old state goes.
// Any goroutine may call it.
func (s *Store) Disk() wire.Disk { return *cmp.Or(s.space.disk.Load(), new(wire.Disk)) }

// StateBytes returns what the keys and the stream take on the disk. Any goroutine may call it.
func (s *Store) StateBytes() uint64 { return uint64(s.space.used.Load()) }

// measureUse asks for the free space first. Files that are deleted meanwhile then never seem to have been another program's.
func (s *Store) measureUse(state *pebble.DB) {
	free, total := s.diskUsage()
	used, logged := int64(state.Metrics().DiskSpaceUsage()), int64(s.log.db.Metrics().DiskSpaceUsage())
	s.space.used.Store(used)
	s.space.logged.Store(logged)
	if total > 0 {
		s.space.disk.Store(&wire.Disk{Spare: cmp.Or(free-2*s.space.headroom.Load()-used, -1), Others: max(total-free-used-logged, 0)})
	}
}

// logRetention is Options.LogRetention, unless that is too much for a disk that is filling.
// The log is kept only for peers that fall behind, and those can take a snapshot instead.
func (s *Store) logRetention() int64 {
	if room := s.space.logRoom.Load(); room > 0 {
		return min(s.options.LogRetention, room)
	}
	return s.options.LogRetention
}

// hasRoomToSpare reports whether writes would not be refused before the next chores, however fast they came.
func (s *Store) hasRoomToSpare() bool {
	const minMargin = 4 << 20
	free, headroom := s.space.free.Load(), s.space.headroom.Load()
	if free+headroom == 0 {
		return true // The file system does not say.
	}
	return free >= headroom+min(max(headroom/4, minMargin), maxOvershoot)
}

func (s *Store) diskUsage() (free, total int64) {
	usage, err := s.folder.fs.GetDiskUsage(s.folder.dir)
	if err != nil {
		return 0, 0
	}
	return int64(usage.AvailBytes), int64(usage.TotalBytes)
}

// available is the size of the disk for this store. A large one that other programs have nearly filled counts as a small one.
func (s *Store) available(free int64) int64 {
	return free + s.space.used.Load() + s.space.logged.Load()
}

// headroomOf returns what a large disk would keep free, and what this one does.
func (s *Store) headroomOf(free, total int64) (wanted, headroom int64) {
	// That is for the writes in flight, for the write buffers and their compaction, and for
	// compactions further down, which grow with the data.
	wanted = 256<<20 + 16*s.options.memtableSize() + s.space.used.Load()/10
	return wanted, min(wanted, max(s.available(free)/3, minHeadroom), total/3)
}

// CanSpare reports whether a scratch file may take so many more bytes of the disk, without the store's having to give way.
func (s *Store) CanSpare(bytes int64) bool {
	free, total := s.diskUsage()
	_, headroom := s.headroomOf(free, total)
	return total == 0 || free-bytes >= 2*headroom
}

// measureSpace returns the size of the disk, or zero.
func (s *Store) measureSpace() (total int64) {
	free, total := s.diskUsage()
	wanted, headroom := s.headroomOf(free, total)
	available := s.available(free)
	was, room := s.Room(), machine.Ample
	switch {
	case free < headroom/exhaustedShare:
		room = machine.Exhausted
	case free < headroom/lowShare:
		room = machine.Low
	case free < headroom:
		room = machine.Scarce
	case was != machine.Ample && free < headroom+headroom/16: // so that it does not flap
		room = machine.Scarce
	}
	s.space.tight.Store(total > 0 && free < min(wanted, maxOvershoot))
	bufferRoom := headroom / (2 * compactionShare)
	if s.IsTight() { // The cushion must then hold the flushes, beside the writes in flight.
		bufferRoom = min(bufferRoom, s.options.cushionSize(total)/8)
	}
	s.space.bufferRoom.Store(bufferRoom)
	var logRoom int64
	if free < 2*headroom {
		logRoom = available / logShare
	}
	s.space.logRoom.Store(logRoom)
	buffers := 2 * queuedMemtables * s.options.memtableSize()
	owned := s.options.reserveSize(total) + s.options.cushionSize(total)
	others := min(wanted, total/3) + owned + buffers + min(s.options.LogRetention, total/logShare)
	s.space.streamRoom.Store(max(total-others, 0))
	s.space.free.Store(free)
	s.space.headroom.Store(headroom)
	s.space.room.Store(uint32(room))
	if room != was {
		s.options.Log.Warn("the room on the disk changed", "room", room, "free", free, "wanted", headroom)
	}
	return total
}

func (s *Store) watchSpace() {
	for isOwning := true; clock.Beat(s.ctx, s.measuringInterval()); {
		total := s.measureSpace()
		s.must(s.limitBuffers())
		if isOwning && total > 0 {
			if err := s.ownSpace(total); err != nil && !cushion.IsFull(err) {
				isOwning = false
				s.options.Log.Warn("could not reserve room for a full disk", "error", err)
			}
		}
	}
}

func (s *Store) measuringInterval() time.Duration {
	if s.IsTight() {
		return tightInterval
	}
	return spaceInterval
}

// ownSpace takes one step towards a whole cushion, and then towards a whole reserve.
// Small steps let nodes that start together on one disk see what the others have taken.
func (s *Store) ownSpace(total int64) error {
	free, headroom := s.space.free.Load(), s.space.headroom.Load()
	if !s.cushion.IsWhole() {
		// The cushion comes before new writes, since those are refused below the whole headroom.
		piece := s.options.cushionSize(s.available(free)) / cushion.Pieces
		if free-piece < headroom/lowShare {
			return nil
		}
		return s.cushion.Grow(piece)
	}
	// The reserve comes after them: it is never more than half of the space that is left for them.
	const steps = 8
	size := s.options.reserveSize(total)
	step := min(size/steps+1, size-s.space.reserved)
	if step <= 0 || s.space.reserved+step > (free-step-headroom)/2 {
		return nil
	}
	if err := s.folder.makeReserve(s.space.reserved + step); err != nil {
		return err
	}
	s.space.reserved += step
	return nil
}

// cushionSize allows for a flush of both databases, and for the writes in flight, each of which is saved three times.
func (o Options) cushionSize(disk int64) int64 { return min(2*o.memtableSize()+64<<20, disk/12) }

// limitBuffers flushes write buffers early once other programs have taken the space that they were sized for.
// A flush takes a buffer's size again, which must fit in what compactions leave.
func (s *Store) limitBuffers() error {
	limit := s.space.bufferRoom.Load()
	if limit == 0 || limit >= s.options.memtableSize() {
		return nil
	}
	state := s.acquireView().state
	defer state.release()
	for _, db := range []*pebble.DB{s.log.db, state.db} {
		if buffers := db.Metrics(); buffers.Flush.NumInProgress == 0 && int64(buffers.WAL.Size) > limit {
			if _, err := db.AsyncFlush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// reserveSize allows for a start, which writes out what both databases had in their write buffers,
// and redoes the two sets that a crash may have lost.
func (o Options) reserveSize(total int64) int64 {
	buffers := 2 * o.memtableSize()
	sets := 2 * int64(o.setSize())
	return min(buffers+sets+16<<20, total/16)
}

func (f folder) makeReserve(size int64) error {
	return cushion.Preallocate(f.fs, f.fs.PathJoin(f.dir, reserveName), size)
}

// makeRoomToStart gives up the reserve if the disk is all but full.
func (s *Store) makeRoomToStart() {
	free, total := s.diskUsage()
	lastRun := s.options
	lastRun.diskSize = total // Its buffers may have been chosen before others filled the disk.
	if free < lastRun.reserveSize(total) {
		_ = s.folder.fs.Remove(s.folder.fs.PathJoin(s.folder.dir, reserveName)) // There may be none.
	}
	s.measureSpace()
}

// sweep gives back the space of deleted data while room is scarce. Left to Pebble that would never
// happen, because only new writes bring compactions about, and those are being refused.
func (s *Store) sweep() {
	var rest time.Duration
	for clock.Sleep(s.ctx, choreInterval+rest) {
		start := time.Now()
		if err := s.sweepOnce(); s.ctx.Err() == nil {
			s.must(err)
		}
		rest = min(time.Since(start), time.Minute)
	}
}

// sweepOnce goes one file of the last level at a time, since a compaction frees nothing until it ends.
func (s *Store) sweepOnce() error {
	state := s.acquireView().state
	defer state.release()
	if s.Room() == machine.Ample || state.swept.Swap(true) {
		return nil
	}
	levels, err := state.db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	isAuditing := state.db.Metrics().Snapshots.Count > 0
	if isAuditing {
		state.swept.Store(false)
	}
	files := levels[len(levels)-1]
	from := []byte{}
	for i, to := range append(lastKeys(files), checkpointKey) {
		span := pebble.KeyRange{Start: from, End: to}
		if string(to) <= string(from) {
			continue
		}
		from = successor(to)
		var err error
		switch {
		case i == len(files):
		case s.offers.haveLink(tableName(files[i])): // To rewrite it now would only take more room.
			state.swept.Store(false)
			continue
		case hasOldValues(files[i]) && !isAuditing:
			// Pebble rewrites a file of the last level only for something that comes down on it.
			// The store has no range keys, so their deletion changes nothing else.
			err = state.db.RangeKeyDelete(span.Start, span.End, pebble.NoSync)
		}
		err = cmp.Or(err, s.compact(state.db, span.Start, span.End))
		if err != nil || s.Room() == machine.Ample {
			state.swept.Store(false)
		}
		if err != nil && !errors.Is(err, errNoRoom) { // A later part may free the room for this one.
			return err
		}
		if s.Room() == machine.Ample {
			return nil
		}
	}
	return nil
}

// hasOldValues reports whether a file of the last level has kept deleted or overwritten values for an audit.
func hasOldValues(file pebble.SSTableInfo) bool {
	return file.Properties.SnapshotPinnedKeys+file.Properties.NumDeletions > 0
}

func lastKeys(files []pebble.SSTableInfo) (keys [][]byte) {
	for _, file := range files {
		keys = append(keys, slices.Clone(file.Largest.UserKey))
	}
	return keys
}

// sparingFS keeps compactions from taking the last of the disk.
type sparingFS struct {
	vfs.FS
	store *Store
}

// compactionWrites is what Pebble calls the output of a compaction, as opposed to that of a flush.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

func (f sparingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || category != compactionWrites || f.store.space.headroom.Load() == 0 {
		return file, err
	}
	return sparingFile{file, f.store}, nil
}

func (f sparingFS) Unwrap() vfs.FS { return f.FS }

type sparingFile struct {
	vfs.File
	store *Store
}

func (f sparingFile) Write(p []byte) (int, error) {
	s := f.store
	if free, total := s.diskUsage(); total > 0 && free-int64(len(p)) < s.space.headroom.Load()/compactionShare {
		clock.Sleep(s.ctx, time.Second) // Pebble would try again at once.
		return 0, errNoRoom
	}
	return f.File.Write(p)
}
