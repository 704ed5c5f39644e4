package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// ballast is a hash so large that a look into it takes a fraction of a millisecond. The
// name is short, so that hundreds of such reads fit in one packet.
const ballast = "verify:h"

// longPipelines looks for reads that overtake each other within a pipeline that keeps
// its node busy for tens of milliseconds.
//
// One session sets a first key, waits for the reply, and sets a second. Another pipelines
// GET second, GET first behind slow reads, and must never get the new second and then the
// old first. That is likeliest if the first is a hot key that every node responds for,
// and the second is quick to write. So the second has only the reader's region, and each
// voter takes a turn as the reader.
func (b *blow) longPipelines(ctx context.Context) error {
	if err := b.perch("roster", "pin", prefixes[0], "*"); err != nil {
		return err
	}
	for _, node := range b.nodes {
		if !node.Voter {
			continue
		}
		if err := b.perch("roster", "pin", prefixes[1], node.Region); err != nil {
			return err
		}
		b.raceReads(ctx, b.random, node, 6*b.second)
	}
	return errors.Join(b.perch("roster", "unpin", prefixes[0]), b.perch("roster", "unpin", prefixes[1]))
}

// raceReads starts each pipeline shortly before the first write is expected to be
// acknowledged. The slow reads between two pairs often outlast the second write, so that
// no read meets that write and has to wait for it.
func (r *run) raceReads(ctx context.Context, random *rand.Rand, at config.Node, length time.Duration) {
	window := r.workload.privateWindow()
	first := r.keys.key(window, 0)
	second := r.keys.key(window, keysPerPrefix)
	reader := &session{run: r, node: at}
	defer reader.close()
	writers := map[string]*session{}
	for _, node := range r.Nodes {
		writers[node.Name] = &session{run: r, node: node}
		defer writers[node.Name].close()
	}
	fill := []string{"HSET", ballast}
	for field := range 20_000 {
		fill = append(fill, strconv.Itoa(field), "1")
	}
	reader.send(ctx, replyTimeout, window, step{args: fill, unrecorded: true})

	slowRead := step{args: []string{"HEXISTS", ballast, "9999"}, unrecorded: true}
	took := map[string]time.Duration{} // by the last write of the first key at each node
	end := r.recorder.now() + length
	for round := 0; r.recorder.now() < end && ctx.Err() == nil; round++ {
		origin := pick(random, r.Nodes).Name
		wait := took[origin] - time.Duration(random.IntN(40))*time.Millisecond
		pair := slices.Repeat([]step{slowRead}, 20+random.IntN(100))
		pair = append(pair, step{args: []string{"GET", second}}, step{args: []string{"GET", first}})
		var reading sync.WaitGroup
		reading.Go(func() {
			clock.Sleep(ctx, wait)
			reader.send(ctx, replyTimeout, window, slices.Repeat(pair, 4)...)
		})
		value := strconv.Itoa(round)
		began := r.recorder.now()
		writers[origin].send(ctx, replyTimeout, window, step{args: []string{"SET", first, value}})
		took[origin] = r.recorder.now() - began
		writers[at.Name].send(ctx, replyTimeout, window, step{args: []string{"SET", second, value}})
		reading.Wait()
	}
}

// privateWindow opens a window that the other traffic only reads.
func (w *workload) privateWindow() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.windows++
	return w.windows - 1
}
