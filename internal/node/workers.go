package node

import (
	"context"
	"math"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/queue"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/fair"
)

// workers run the replica's jobs: the commands that are too slow for the loop.
//
// They take half of the cores at most, as the rest are for reads and for the loop. Even on one
// core there are a few, so that a job which waits for the disk does not hold up all others.
type workers struct {
	turns    *fair.Turns
	finished *queue.Queue[finishedJob] // the replica bounds its jobs
	running  sync.WaitGroup

	ctx    context.Context
	cancel context.CancelFunc

	// These belong to the loop.
	unreported int // jobs of whose end the replica has not been told
	batch      []finishedJob
}

type finishedJob struct {
	job  *replica.Job
	took time.Duration
}

const minWorkers = 3

func newWorkers(notify queue.Bell) *workers {
	w := &workers{
		turns:    fair.NewTurns(max(runtime.GOMAXPROCS(0)/2, minWorkers)),
		finished: queue.New[finishedJob](math.MaxInt, notify),
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	return w
}

func (w *workers) start(job *replica.Job) {
	w.unreported++
	w.running.Go(func() {
		turn, err := w.turns.Take(w.ctx, strconv.Itoa(int(job.User)))
		if err != nil {
			return
		}
		began := time.Now()
		job.Run()
		took := time.Since(began)
		turn.End()
		w.finished.Put(finishedJob{job, took}, 1)
	})
}

// report tells the replica which jobs have finished.
func (w *workers) report(r *replica.Replica) {
	w.batch = w.finished.Take(w.batch[:0], math.MaxInt)
	for _, f := range w.batch {
		r.Finished(f.job, f.took)
	}
	w.unreported -= len(w.batch)
	clear(w.batch)
}

// idle reports whether the loop is waiting for no job.
func (w *workers) idle() bool { return w.unreported == 0 }

// close drops the jobs that have not begun, and waits for the rest, which read the store.
func (w *workers) close() {
	w.cancel()
	w.running.Wait()
}
