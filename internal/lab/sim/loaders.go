package sim

import "github.com/perchdb/perch/internal/data/loader"

// loaders serve a process's loader.Queue. Each takes the node's ReadTime for a key, and they go on while the loop works.
type loaders struct {
	*loader.Queue
	process *process
	busy    int
}

func newLoaders(p *process) *loaders {
	l := &loaders{process: p}
	l.Queue = loader.NewQueue(l, loader.MinLoaders, l.wake)
	return l
}

func (l *loaders) AllInMemory() bool {
	return len(l.process.evicted) == 0 || l.process.node.NoLoaders
}

func (l *loaders) InMemory(keys [][]byte, hashes []uint64) bool {
	return l.process.store.InMemory(keys, hashes)
}

func (l *loaders) Fetch(buffer, key []byte, hash uint64, wholeValue bool) []byte {
	delete(l.process.evicted, string(key)) // so that the loop is not charged
	l.process.world.probes["a key was loaded ahead"]++
	return l.process.machine.Fetch(buffer, key, hash, wholeValue)
}

func (l *loaders) wake() {
	for l.busy < loader.MinLoaders {
		task, found := l.Take()
		if !found {
			return
		}
		if !l.IsNeeded(task) {
			l.Finish(task, 0)
			continue
		}
		l.busy++
		took := l.process.readFromDisk(l.process.world.now)
		l.process.after(took, func() {
			l.Read(nil, task)
			l.Finish(task, took)
			l.busy--
			l.wake()
		})
	}
}
