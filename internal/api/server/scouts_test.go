package server

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/perchdb/perch/internal/data/loader"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// notedFiles says that every key misses.
type notedFiles struct{ keys sync.Map }

func (*notedFiles) ReadsAtOnce() bool { return true }

func (f *notedFiles) BringIn(keys [][]byte, _ []uint64) int {
	for _, key := range keys {
		f.keys.Store(string(key), true)
	}
	return len(keys)
}

func TestScoutsBringInTheKeysOfALongInput(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads = 400
		files := new(notedFiles)
		n := startNode(t, Options{Files: files})
		c := n.dial()
		var commands []string
		for i := range reads {
			commands = append(commands, fmt.Sprint("GET key", i))
		}
		n.eventually("a scout brought in a late key", func() bool {
			c.send(strings.Join(commands, "; "))
			for range reads {
				c.expect("$-1")
			}
			_, isIn := files.keys.Load(fmt.Sprint("key", reads-1))
			return isIn
		})
	})
}

func TestReadsAtAHungDiskAreGivenUp(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		ctx, stop := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		watching.Go(func() { n.options.Loaders.(*loader.Pool).WatchDisk(ctx) })
		tagged, inOrder := n.dial(), n.dial()
		resume := n.stopDisk(func() {
			tagged.send("TAGGED t GET cold1")
			inOrder.send("GET cold2; GET a; SET a 1")
		})
		refusal := "-" + errDiskIsBusy.Error()
		tagged.expect("[t " + refusal + "]")
		inOrder.expect(refusal, "$-1", "-TRYAGAIN "+inbox.ErrBehindRefusal.Error())
		stop()
		watching.Wait()
		resume()
		inOrder.send("GET cold2; GET a").expect("$-1", "$-1")
	})
}
