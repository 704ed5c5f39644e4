// Package loader reads keys from the disk before the commands that need them run.
// Nothing that it does or leaves undone can change an answer.
package loader

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

const (
	// MinLoaders is the fewest reads that are made at once. A solid-state disk needs several to be busy.
	MinLoaders = 8

	maxShortLoad = 64 // keys

	// maxWaiting bounds the keys in one line. The applier reads any others itself.
	maxWaiting = 64 << 10

	// A read is refused if it would wait for longer than its patience. But while few keys
	// are waiting, it is only refused after maxPatience, since a busy processor can delay those.
	fewKeys     = 256
	maxPatience = time.Second

	// maxValueBytes is the most that one command can read. Beyond it, only headers are loaded.
	maxValueBytes = 64 << 20

	// The time of a read is averaged over about readMemory of them, starting from firstReadTime.
	// No more than maxReadTime counts, as the process may have been paused.
	readMemory    = 128
	firstReadTime = time.Millisecond
	maxReadTime   = 20 * time.Millisecond
)

// A Source is the data. Any goroutine may call it.
type Source interface {
	// AllInMemory reports whether no key needs the disk.
	AllInMemory() bool

	// InMemory guesses that reading the keys will not wait for the disk.
	InMemory(keys [][]byte, hashes []uint64) bool

	// Fetch leaves a key's header in memory, or its whole value. It returns the bytes that it read, using the buffer.
	Fetch(buffer, key []byte, hash uint64, wholeValue bool) []byte
}

// A Queue holds the keys that wait for a loader. It implements machine.Loaders.
//
// Commands run one at a time, in log order. A command that reads the disk therefore holds up every
// write behind it. But a slot is received about a round trip before it is released, and many
// reads can be made at once. So the loop puts each command's keys here as it receives them.
//
// Connections put here the keys of local reads, so that those hold up no other command.
//
// Users take turns, one key each. One user's ten thousand keys then hardly delay another's few.
//
// The Queue has no goroutines or clock. A [Pool] gives it real loaders, and the simulator has its own.
type Queue struct {
	// Keepers, if set before the first load, get the keys that this node does not store.
	Keepers Keepers

	source Source
	wake   func()

	mu    sync.Mutex
	lines []*line // none is empty
	turn  int     // an index in lines, or one past the end
	reads []*job  // all that wait, and some that are over

	hasProgressed atomic.Bool // see WatchDisk

	readTime atomic.Int64
	loaders  int
}

// A line is one user's waiting keys, oldest first.
type line struct {
	lineID
	tasks []Task
	rests int // turns that it has yet to sit out
}

// A cycle has so many turns for each line.
const cycle = 4

// keysPerCycle is higher for writes. A read can be refused, but a write whose keys come late holds up all behind it.
func (l *line) keysPerCycle() int {
	if l.isRead {
		return 1
	}
	return cycle
}

// A lineID keeps a user's long loads from delaying its short ones, and its reads from delaying its writes.
type lineID struct {
	user           machine.User
	isLong, isRead bool
	forReply       bool // reads that have come from another node, or through the log
}

// A Task is one key to read, or one machine.Load's Walk.
type Task struct {
	walk     func(mayUseDisk bool) bool
	walkKeys int
	key      []byte
	hash     uint64
	job      *job
}

// A job is the keys of one machine.Load.
type job struct {
	left       atomic.Int64 // keys; those that keepers have count as one
	foreign    atomic.Int64 // how many of them are left
	valueBytes atomic.Int64 // how much more of whole values is worth reading

	// These are set for a read.
	since    time.Duration
	done     func(isLoaded bool)
	hasEnded atomic.Bool
}

func (j *job) Left() int { return int(j.left.Load()) }

func (j *job) finishOne() {
	if j.left.Add(-1) == 0 {
		j.end(true)
	}
}

// NewQueue returns a queue for so many loaders. It calls wake whenever it has new keys.
func NewQueue(source Source, loaders int, wake func()) *Queue {
	q := &Queue{source: source, loaders: loaders, wake: wake}
	q.readTime.Store(int64(firstReadTime))
	return q
}

// TimePerKey implements machine.Loaders.
func (q *Queue) TimePerKey() time.Duration {
	switch {
	case !q.source.AllInMemory():
	case q.Keepers != nil:
		return 1 // Keys must still be loaded ahead, but cost no disk here.
	default:
		return 0
	}
	return max(time.Duration(q.readTime.Load())/time.Duration(q.loaders), 1)
}

// Start implements machine.Loaders.
func (q *Queue) Start(load machine.Load) (_ machine.Loading, onDisk int) {
	var room [4]Task
	tasks, foreign := q.appendTasks(room[:0], load)
	if len(tasks)+len(foreign) == 0 {
		return nil, 0
	}
	j, id := &job{}, lineID{user: load.User, isLong: len(tasks) > maxShortLoad, forReply: load.ForReply}
	if load.Values {
		j.valueBytes.Store(maxValueBytes)
	}
	j.expectForeign(foreign)
	q.push(id, j, tasks)
	q.fetch(id, j, load, foreign)
	return j, len(tasks) + load.WalkKeys
}

func (q *Queue) push(id lineID, j *job, tasks []Task) {
	if len(tasks) == 0 {
		return
	}
	q.mu.Lock()
	q.lineOf(id).push(j, tasks)
	q.mu.Unlock()
	q.wake()
}

// StartRead begins to load the keys of a local read, and calls done once they are in memory, the disk has hung or no keeper has
// answered, from any goroutine. It does nothing, and returns false, if the user's earlier reads would keep this one waiting for too long.
func (q *Queue) StartRead(load machine.Load, now, patience time.Duration, done func(isLoaded bool)) bool {
	var room [8]Task
	tasks, foreign := q.appendTasks(room[:0], load)
	if len(tasks)+len(foreign) == 0 {
		done(true)
		return true
	}
	j, id := &job{since: now, done: done}, lineID{user: load.User, isLong: len(tasks) > maxShortLoad, isRead: true}
	j.valueBytes.Store(maxValueBytes)
	j.expectForeign(foreign)
	if len(tasks) > 0 && !q.pushRead(id, j, tasks, patience) {
		return false
	}
	q.fetch(id, j, load, foreign)
	return true
}

func (q *Queue) pushRead(id lineID, j *job, tasks []Task, patience time.Duration) bool {
	q.mu.Lock()
	l := q.lineOf(id)
	if q.isTooLong(l, j.since, patience) {
		q.mu.Unlock()
		return false
	}
	l.push(j, tasks)
	q.noteRead(j)
	q.mu.Unlock()
	q.wake()
	return true
}

// appendTasks also returns the indexes of the keys that only a keeper has. If there are any, the walk is left for later.
func (q *Queue) appendTasks(tasks []Task, load machine.Load) (_ []Task, foreign []int) {
	for i, key := range load.Keys {
		switch {
		case q.source.InMemory(load.Keys[i:i+1], load.Hashes[i:i+1]):
		case q.Keepers != nil && !q.Keepers.Keeps(key, load.Hashes[i]):
			foreign = append(foreign, i)
		default:
			tasks = append(tasks, Task{key: key, hash: load.Hashes[i]})
		}
	}
	if load.Walk != nil && len(foreign) == 0 && (len(tasks) > 0 || !load.Walk(false)) {
		tasks = append(tasks, Task{walk: load.Walk, walkKeys: load.WalkKeys})
	}
	return tasks, foreign
}

// isTooLong needs the lock. The age of the line's front shows a disk that has stopped, which no average does.
func (q *Queue) isTooLong(l *line, now, patience time.Duration) bool {
	switch {
	case len(l.tasks) == 0:
		return false
	case len(l.tasks) == maxWaiting, now-l.tasks[0].job.since > maxPatience:
		return true
	}
	ahead := 0 // keys that will be taken before a new one
	for _, other := range q.lines {
		ahead += min(len(other.tasks), len(l.tasks)*other.keysPerCycle())
	}
	return len(l.tasks) > fewKeys && max(time.Duration(ahead)*q.TimePerKey(), now-l.tasks[0].job.since) > patience
}

// lineOf needs the lock. A line that it adds must get a task before that is released.
func (q *Queue) lineOf(id lineID) *line {
	for _, l := range q.lines {
		if l.lineID == id {
			return l
		}
	}
	l := &line{lineID: id}
	q.lines = append(q.lines, l)
	return l
}

func (l *line) push(j *job, tasks []Task) {
	tasks = tasks[:min(len(tasks), maxWaiting-len(l.tasks))]
	j.left.Add(int64(len(tasks)))
	for _, task := range tasks {
		task.job = j
		l.tasks = append(l.tasks, task)
	}
}

// Take returns the key whose turn it is, if any waits. The loader must Read it, and then Finish it.
func (q *Queue) Take() (task Task, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		return Task{}, false
	}
	q.turn %= len(q.lines)
	for q.lines[q.turn].rests > 0 {
		q.lines[q.turn].rests--
		q.turn = (q.turn + 1) % len(q.lines)
	}
	l := q.lines[q.turn]
	task = l.tasks[0]
	l.tasks[0] = Task{}
	l.tasks = l.tasks[1:]
	if len(l.tasks) == 0 {
		q.lines = slices.Delete(q.lines, q.turn, q.turn+1)
	} else {
		l.rests = cycle/l.keysPerCycle() - 1
		q.turn++
	}
	return task, true
}

// IsNeeded reports whether a task's key is still only on disk.
func (q *Queue) IsNeeded(task Task) bool {
	return task.walk != nil || !q.source.InMemory([][]byte{task.key}, []uint64{task.hash})
}

// Read waits for the disk, and returns what it read, using the buffer.
func (q *Queue) Read(buffer []byte, task Task) []byte {
	if task.walk != nil {
		task.walk(true)
		return buffer
	}
	read := q.source.Fetch(buffer, task.key, task.hash, task.job.valueBytes.Load() > 0)
	task.job.valueBytes.Add(-int64(len(read)))
	return read
}

// Finish takes the time for which a task kept its loader, or zero if that is not to count.
func (q *Queue) Finish(task Task, took time.Duration) {
	if !q.hasProgressed.Load() {
		q.hasProgressed.Store(true)
	}
	task.job.finishOne()
	if took > 0 {
		q.noteReads(1, took)
	}
}

// noteReads takes the time for which one loader was busy with so many keys.
func (q *Queue) noteReads(keys int, took time.Duration) {
	each := min(took/time.Duration(keys), maxReadTime)
	q.readTime.Add((int64(each) - q.readTime.Load()) / readMemory * int64(min(keys, readMemory)))
}
