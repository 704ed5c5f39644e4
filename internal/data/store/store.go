// Package store keeps a node's log and state on disk, and its data in memory.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cushion"
	"github.com/perchdb/perch/internal/sys/queue"
)

// Options configure a Store. Only Cluster and Node are required.
type Options struct {
	// Cluster and Node name the owner of the data folder.
	Cluster, Node string

	// Share is for a folder that has no data yet. One that has keeps its own: see Store.Share.
	Share share.Share

	// Spreading, if set, reads from a saved state how its keys are spread.
	Spreading func(machine.Scanner) share.Spreading

	// NodeSecret is known only to this node, and is kept outside the folder. A folder that an earlier release
	// has left makes its secret of that, so that its copies get the same. It is empty without TLS.
	NodeSecret []byte

	// Irreplaceable says that no other voter has the log. Open then takes the loss of its last writes for damage.
	Irreplaceable bool

	// Memory bounds the table, caches and write buffers together. The rest of
	// the process needs its own share. The default is 4 GiB.
	Memory int64

	// TableSize is for tests. Unless zero, it replaces the table's part of Memory.
	TableSize int64

	// MaxReplay, unless zero, is the most that Open may read back into write buffers. Only a run
	// with much more Memory that did not call EmptyBuffers leaves more. See ReplayError.
	MaxReplay int64

	// LogRetention is about how many bytes of log are kept for peers that fall
	// behind. The default is 1 GiB.
	LogRetention int64

	// KeepsLog says that KeepLogAfter will be called. Until then, it applies to the whole log.
	KeepsLog bool

	// Uncounted, if set, begins the keys that CountInMemory and CountKeys leave out.
	Uncounted string

	// Fatal is called, from any goroutine and perhaps more than once, when the
	// disk fails or proves damaged. It must end the process. If it returns, the
	// store panics, because it has no right answer to give.
	Fatal func(error)

	// Redo, if set, is called by Open after a crash that has lost saves of the state. It must apply the Entries
	// between two checkpoints, and pass the results to SaveState. Without it, Boot has those entries.
	Redo func(s *Store, from, to *wire.Checkpoint) error

	FS  vfs.FS
	Log *slog.Logger

	isCopy   bool  // set by OpenCopy
	diskSize int64 // what other programs had left at the start, or zero if that is not known

	isBusy func() bool // lets a test say when saves are gathered, however small the memory
}

const minMemory = 16 << 20

func (o Options) withDefaults() Options {
	o.Memory = max(cmp.Or(o.Memory, 4<<30), minMemory)
	o.LogRetention = cmp.Or(o.LogRetention, 1<<30)
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	return o
}

// A Store is a node's disk, and the memory in front of it.
//
// The log and the state are separate Pebble databases. The log is synced on
// every save and is written in key order, so it has next to nothing to compact.
// The state takes the random writes and is synced in the background: what it
// loses in a crash is replayed from the log. Three orderings keep them
// consistent. A checkpoint is written only after the entries that it covers are
// synced; entries are trimmed only behind a synced checkpoint; and a snapshot is
// whole on disk before one write to the log makes it the state.
//
// Reads of Data go through a view: a table in memory over the state.
type Store struct {
	options Options
	folder  folder
	cushion *cushion.FS // the folder's file system
	lock    io.Closer
	cache   *pebble.Cache
	log     *logDB
	boot    machine.Boot
	share   share.Share // fixed by Open

	logIsCut bool // see LogIsCut

	condemning sync.Mutex
	unreadable []string // the files that this run has failed to read; guarded by condemning

	aside        atomic.Pointer[[]SetAside]
	notedVoters  []wire.NodeID // belongs to runChores
	unlockSource func() error  // set by OpenCopy

	view     atomic.Pointer[view]
	recent   table.Recent
	retiring chan struct{} // has a value for each replaced table that is still open
	offers   offers
	staging  staging

	estimates estimates
	manifests liveManifests
	reads     readWatch

	unpinning sync.Mutex
	trail     trail
	overfull  chan struct{} // unbuffered: see yieldToCataloguer

	keptAfter atomic.Pointer[wire.Slot] // see KeepLogAfter
	needed    atomic.Pointer[wire.Slot] // of the latest save

	cuts    cuts
	openCut func(context.Context, share.Span) (Cut, error) // see GatherWith

	audited  atomic.Pointer[audit]
	endAudit context.CancelFunc // belongs to SaveState

	scrubs  atomic.Uint64 // passes finished
	behind  atomic.Bool
	leisure leisure
	space   space
	flushed queue.Bell // rung when the state has new files
	refiled queue.Bell // rung when its files have changed in any way, or the view has
	misses  misses
	rereads rereads
	inputs  inputCounts
	fences  atomic.Pointer[fences] // those of the last set

	// ctx ends when Close begins. Close then waits for the background
	// goroutines, and for snapshot transfers, which hold a share of open.
	ctx        context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
	open       sync.RWMutex
}

var (
	_ machine.State   = (*Store)(nil)
	_ machine.Archive = (*Store)(nil)
)

var errClosed = errors.New("the store is closed")

// Open opens a data folder, or starts an empty one. It returns before the data
// is in memory; until then reads go to the disk. If the error is ErrDamaged, see
// Quarantine.
func Open(dir string, options Options) (*Store, error) {
	s, err := openIdle(dir, options)
	if err != nil {
		return nil, err
	}
	s.measureUse(s.view.Load().state.db) // A leader would otherwise trim the stream as if there were no keys.
	s.background.Go(func() { s.must(s.folder.removeLitter()) })
	s.background.Go(s.runChores)
	s.background.Go(s.reclaim)
	s.background.Go(s.sink)
	s.background.Go(s.watchBuffers)
	s.background.Go(s.watchSpace)
	s.background.Go(s.watchReads)
	s.background.Go(s.sweep)
	s.background.Go(s.scrub)
	return s, nil
}

// openIdle is Open without the background work, which reads more than a caller may need.
func openIdle(dir string, options Options) (*Store, error) {
	options = options.withDefaults()
	disk := cushion.New(options.FS, options.FS.PathJoin(dir, reserveName))
	s := &Store{options: options, folder: folder{disk, dir}, cushion: disk}
	s.retiring, s.flushed = make(chan struct{}, maxRetiring), queue.NewBell()
	s.refiled, s.overfull = queue.NewBell(), make(chan struct{})
	var err error
	if s.lock, err = s.folder.lock(); err != nil {
		return nil, err
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	if free, total := s.diskUsage(); total > 0 {
		s.options.diskSize = free + sizeOf(s.folder.fs, s.folder.path())
	}
	s.cache = pebble.NewCache(s.options.cacheSize())
	if !options.isCopy {
		s.makeRoomToStart()
	}
	state, err := s.load()
	if err == nil {
		err = s.show(state, 0)
	}
	if s.staysUnreadable(err) {
		err = s.folder.damaged(err)
	}
	if err != nil {
		return nil, errors.Join(err, s.release(state))
	}
	if !options.isCopy {
		s.background.Go(s.runCataloguer)
	}
	if err := s.redo(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.lookForAside(nil)
	return s, nil
}

// load opens both databases and reads what Boot returns. It returns the state
// even with an error, if that needs closing.
func (s *Store) load() (*stateDB, error) {
	format, err := s.folder.check(s.identity())
	if err != nil {
		return nil, err
	}
	if err := s.checkReplay(); err != nil {
		return nil, err
	}
	if err := s.retryUnreadable(); err != nil {
		return nil, s.folder.diagnose(err)
	}
	if err := s.folder.keepPrivate(); err != nil {
		s.options.Log.Warn("other users of this machine may be able to read the data", "error", err)
	}
	exists := format != 0
	state, err := s.openDatabases(exists)
	if err == nil {
		err = s.readBoot(state, format)
	}
	if err == nil {
		err = s.chooseShare(state, format)
	}
	if err != nil {
		return state, s.folder.diagnose(err)
	}
	if s.options.isCopy && s.share != s.options.Share {
		return state, errPartial(s.share)
	}
	// The identity is written last, so only a first start can lack it.
	if !exists && (s.boot.Checkpoint != nil || len(s.boot.Entries) > 0) {
		return state, s.folder.damaged(errors.New("it holds data but does not say whose"))
	}
	// An older binary must be locked out before this one saves anything that it could misread.
	if owner := s.identity(); format != owner.Format {
		if err := s.folder.claim(owner); err != nil {
			return state, err
		}
	}
	if err := errors.Join(s.dropUnfounded(), s.noteEarlierFindings()); err != nil {
		return state, s.folder.diagnose(err)
	}
	s.staging.generation = state.generation
	if err := s.folder.markLitter(state.generation); err != nil || s.Room() == machine.Ample {
		return state, err
	}
	return state, s.folder.removeLitter() // The rest of the start may need the room.
}

// dropUnfounded undoes a founding that crashed before its checkpoint. No peer has heard
// that these entries were saved, and the node may next belong to another cluster.
func (s *Store) dropUnfounded() error {
	entries := s.boot.Entries
	if s.boot.Checkpoint != nil || len(entries) == 0 {
		return nil
	}
	s.boot.Entries = nil
	return s.log.forget(entries[len(entries)-1].Slot)
}

func (s *Store) openDatabases(mustExist bool) (_ *stateDB, err error) {
	if s.log, err = s.openLog(mustExist); err != nil {
		return nil, err
	}
	generation, err := s.log.generation()
	if err != nil {
		return nil, err
	}
	return s.openState(generation, mustExist)
}

func (s *Store) readBoot(state *stateDB, format int) (err error) {
	if s.boot.Vote, err = s.log.vote(); err != nil {
		return err
	}
	if s.boot.Secret, err = s.secret(format != 0 && format < firstFormatWithSecret); err != nil {
		return err
	}
	if s.boot.Findings, err = s.findings(); err != nil {
		return err
	}
	s.boot.History = s.folder.history()
	if s.boot.SavedHistory, err = s.log.has(historyKey); err != nil {
		return err
	}
	if s.boot.Checkpoint, err = state.loadCheckpoint(); err != nil {
		return err
	}
	if s.boot.Checkpoint == nil && state.generation > 0 {
		return errors.New("an installed snapshot has lost its checkpoint")
	}
	if err := s.checkChains(state); err != nil {
		return err
	}
	if s.logIsCut, err = s.log.has(lossKey); err != nil {
		return err
	}
	s.boot.History.LogIsCut = s.logIsCut
	if err := s.aimBoot(); err != nil {
		return err
	}
	s.boot.Entries, err = s.log.tail(slotOf(s.boot.Checkpoint) + 1)
	return err
}

// checkChains makes sure that each database is whole, and that the two agree.
func (s *Store) checkChains(state *stateDB) error {
	note, err := s.log.load()
	if err != nil {
		return fmt.Errorf("%s: %w", logName, err)
	}
	if s.boot.Checkpoint != nil {
		s.log.note = founded
	} else if note == founded {
		return errors.New("the state has lost its first checkpoint")
	}
	logBatches, err := state.load()
	if err != nil {
		return fmt.Errorf("%s: %w", stateName(state.generation), err)
	}
	synced, _, err := s.folder.syncedBatches()
	if err != nil {
		return err
	}
	loss := s.checkCount(s.boot.Checkpoint, s.options.Node)
	if loss != nil && !errors.Is(loss, errNoCount) {
		return loss
	}
	if logBatches = max(logBatches, synced); s.log.last.Load() < logBatches {
		loss = errLogIsCut
	}
	if loss == nil || s.options.Irreplaceable {
		return loss
	}
	// The lost end may have replaced entries of an earlier ballot. Those are back, in
	// slots that the checkpoint covers, and would be fed to peers as the chosen ones.
	s.options.Log.Warn(loss.Error()+": check the disk", "batches", logBatches-min(logBatches, s.log.last.Load()))
	return s.log.noteLoss(state.savedSlot())
}

// LogIsCut reports whether the log had lost writes that were synced, as of Open. A node
// gets those back from its peers as it joins, but a backup from its folder would lack them.
func (s *Store) LogIsCut() bool { return s.logIsCut }

// Boot hands over what Open found. Call it once.
func (s *Store) Boot() machine.Boot {
	boot := s.boot
	s.boot = machine.Boot{}
	return boot
}

// SaveLog saves the votes and entries of saves, in order and with one sync for all.
// Only one goroutine may call it. After an error the node must stop.
func (s *Store) SaveLog(saves []*machine.Save) error {
	state := s.view.Load().state
	if state.saved.Load() != nil {
		s.log.note = founded
	}
	if synced := state.synced.Load(); synced != nil && synced.Levels.Active >= version.LogCopies {
		s.log.receipt.mayCopy.Store(true)
	}
	if err := s.keepDisplaced(saves); err != nil {
		return fmt.Errorf("keep the writes that a recovery displaced in %s: %w", s.folder.dir, err)
	}
	for _, save := range saves {
		if save.History != nil {
			s.SaveHistory(*save.History)
		}
		s.needed.Store(new(save.Needed))
	}
	if err := s.folder.saveFindings(saves); err != nil {
		return err
	}
	if err := s.log.save(saves, state.unsynced()); err != nil {
		return fmt.Errorf("save the log in %s: %w", s.folder.dir, err)
	}
	return nil
}

// SaveState saves the mutations and checkpoints of saves that SaveLog is done with,
// on the same terms. The two may run side by side.
func (s *Store) SaveState(saves []*machine.Save) error {
	first := 0
	for i, save := range saves {
		if !save.Audit && save.Cut == 0 {
			continue
		}
		if err := s.saveState(saves[first : i+1]); err != nil {
			return err
		}
		if save.Audit {
			s.startAudit()
		}
		if held := s.cuts.remove(save.Cut); held != nil {
			held.take()
		}
		first = i + 1
	}
	return s.saveState(saves[first:])
}

func (s *Store) saveState(saves []*machine.Save) error {
	saves = slices.DeleteFunc(slices.Clone(saves), func(save *machine.Save) bool { return save.Checkpoint == nil })
	v := s.view.Load()
	state := v.state
	if len(saves) > 0 && state.part.share != s.share {
		return errors.New("a node with a share can start only from a snapshot")
	}
	assertClearIsSaved(v, saves)
	s.checkInputs(v)
	s.noteTrail(saves)
	for i, save := range saves {
		saves[i] = state.part.filter(save)
		state.gatherer.noteForeign(len(save.Mutations) - len(saves[i].Mutations))
		state.keyCount.changes.note(saves[i], s.options.countMemory())
	}
	if err := state.gatherer.save(saves, s.log.last.Load()); err != nil {
		return fmt.Errorf("save the state in %s: %w", s.folder.dir, err)
	}
	s.unpin()
	s.yieldToCataloguer()
	return nil
}

// unpin lets the table evict the keys that a miss would find. Gathered ones stay, and so do those that the catalog lacks.
func (s *Store) unpin() {
	s.unpinning.Lock()
	defer s.unpinning.Unlock()
	v := s.view.Load()
	through := v.state.savedSlot()
	if v.pinned != 0 {
		through = min(through, v.pinned-1)
	}
	if !s.share.IsWhole() {
		through = min(through, s.trail.advance(s.options.tableSize()))
	}
	v.table.Unpin(uint64(through))
}

// flush returns once Pebble has all that SaveState has taken.
func (s *Store) flush() error {
	state := s.acquireView().state
	defer state.release()
	return state.gatherer.flush()
}

// Stats describes a store at one moment.
type Stats struct {
	Entries    int   // in memory
	TableBytes int64 // that they take
	DiskBytes  int64
	FreeBytes  int64  // on the disk
	Headroom   int64  // the free bytes below which writes that add data are refused
	Complete   bool   // all data is in memory, so no read goes to the disk
	Scrubs     uint64 // times that the whole disk has been checked since Open

	IndexBytes      int64  // of the files' filters and indexes in memory
	Misses          uint64 // keys read from the files since Open
	UnindexedMisses uint64 // those of them whose file had no index in memory, which cost many times as much

	InputsCompared, InputsUnchecked uint64 // since Open: see CompareInput
}

// Stats may be called from any goroutine.
func (s *Store) Stats() Stats {
	v := s.acquireView()
	defer v.state.release()
	return Stats{
		Entries:    v.table.Len(),
		TableBytes: v.table.Bytes(),
		DiskBytes:  int64(s.log.db.Metrics().DiskSpaceUsage() + v.state.db.Metrics().DiskSpaceUsage()),
		FreeBytes:  s.space.free.Load(),
		Headroom:   s.space.headroom.Load(),
		Complete:   v.complete(),
		Scrubs:     s.scrubs.Load(),

		IndexBytes:      v.catalog.Load().Bytes(),
		Misses:          s.misses.count.Load(),
		UnindexedMisses: s.misses.unindexed.Load(),

		InputsCompared:  s.inputs.compared.Load(),
		InputsUnchecked: s.inputs.unchecked.Load(),
	}
}

// EmptyBuffers writes out large write buffers, unless the disk is short of room. Open reads all that
// they held into memory, which may be too much if the node has less of that by then.
func (s *Store) EmptyBuffers() error {
	const harmless = 4 << 20 // even for the smallest node
	return s.flushBuffersOver(harmless)
}

func (s *Store) flushBuffersOver(size uint64) error {
	if s.Room() != machine.Ample || s.IsTight() {
		return nil
	}
	state := s.acquireView().state
	defer state.release()
	for _, db := range []*pebble.DB{s.log.db, state.db} {
		if db.Metrics().WAL.Size <= size {
			continue
		}
		if err := db.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// Close ends snapshot transfers, syncs the state and frees the folder. Stop all
// other callers first: a read of a closed store panics.
func (s *Store) Close() error {
	s.stop()
	s.open.Lock()
	err := s.offers.expire(time.Now().Add(resumeWindow))
	s.background.Wait()
	v := s.view.Load()
	return errors.Join(err, s.flush(), s.staging.discard(), v.table.Close(), s.release(v.state))
}

// release undoes as much of Open as was done.
func (s *Store) release(state *stateDB) error {
	s.stop()
	var errs []error
	if state != nil {
		errs = append(errs, state.close())
	}
	if s.log != nil {
		errs = append(errs, s.log.close())
	}
	if s.unlockSource != nil {
		errs = append(errs, s.unlockSource())
	}
	s.cache.Unref()
	return errors.Join(append(errs, s.lock.Close())...)
}
