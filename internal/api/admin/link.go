package admin

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// A Link is everything outside its own logic that a command touches: the nodes,
// backup files, time and chance.
//
// The real one speaks HTTP. The simulator has its own, and so runs init, restore,
// member and recover as they are, on simulated time and replayable from a seed. For
// that to hold, those commands must start no goroutine, read no clock and draw no
// random number except through their Link.
type Link interface {
	// Status asks a node for its status. A failure is in the result's Error.
	Status(ctx context.Context, n config.Node) NodeStatus

	// Send gives a node an order, which the node passes to [ParseOrder]. The error
	// is what [AnswerTo] makes of the outcome, or [NoAnswer].
	Send(ctx context.Context, n config.Node, verb string, order []byte) error

	// Try has a node run [Try], and reports whether it has proposed a write.
	Try(ctx context.Context, n config.Node) (hasProposed bool, _ error)

	// CheckBackup returns an error unless the file is a whole backup.
	CheckBackup(ctx context.Context, path string) (*backup.Reader, error)

	// Stage sends some nodes with one share their part of a backup, with an order for [ParseStaging].
	Stage(ctx context.Context, path string, nodes []config.Node, order []byte) error

	// Together runs task(0) to task(count-1) concurrently, and waits for all.
	Together(count int, task func(i int))

	Now() time.Time

	// Sleep reports false if ctx ended first.
	Sleep(ctx context.Context, d time.Duration) bool

	Random() uint64
}

// NewLinkedClient returns a client for the simulator. It cannot download a backup.
func NewLinkedClient(cluster *config.Cluster, link Link, notes io.Writer) *Client {
	return &Client{cluster: cluster, link: link, notes: notes}
}

// NoAnswer is the error for an order that may or may not have arrived.
func NoAnswer(n config.Node) error { return pending("no answer from %s", n.Admin) }

// AnswerTo returns the error that a command gets for an operation's outcome, as if it
// had come by HTTP: only its text and its status code are left.
func AnswerTo(outcome error) error {
	if outcome == nil {
		return nil
	}
	return failureOf(statusCodeOf(outcome), outcome.Error())
}

// httpLink is the real Link.
type httpLink struct{ client *Client }

func (l httpLink) Status(ctx context.Context, n config.Node) (status NodeStatus) {
	l.client.ask(ctx, n, "/status", &status, &status)
	return status
}

func (l httpLink) Send(ctx context.Context, n config.Node, verb string, order []byte) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout+surveyTimeout)
	defer cancel()
	_, err := l.client.call(ctx, http.MethodPost, n, "/do/"+verb, order)
	return err
}

// Try trusts a node of 0.10 or earlier, which cannot try its links.
func (l httpLink) Try(ctx context.Context, n config.Node) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, provedSurveyTimeout)
	defer cancel()
	answer, err := l.client.call(ctx, http.MethodPost, n, "/links/try", nil)
	if isUnknownPath(err) {
		return false, nil
	}
	return strings.TrimSpace(string(answer)) == trialAnswer, err
}

func (l httpLink) CheckBackup(ctx context.Context, path string) (*backup.Reader, error) {
	return CheckBackup(ctx, path, l.client.notes)
}

func (l httpLink) Stage(ctx context.Context, path string, nodes []config.Node, order []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	if h, _, err := backup.Peek(io.NewSectionReader(file, 0, math.MaxInt64)); err == nil && h.Lanes > 0 && len(nodes) > 0 {
		return l.client.stageShare(ctx, file, nodes, order)
	}
	return readShowing(ctx, path, l.client.notes, "restoring", func(file io.ReadSeeker) error {
		return l.client.stageAll(ctx, file, nodes, order)
	})
}

func (httpLink) Together(count int, task func(int)) {
	var wg sync.WaitGroup
	for i := range count {
		wg.Go(func() { task(i) })
	}
	wg.Wait()
}

func (httpLink) Now() time.Time                                  { return time.Now() }
func (httpLink) Sleep(ctx context.Context, d time.Duration) bool { return clock.Sleep(ctx, d) }
func (httpLink) Random() uint64                                  { return rand.Uint64() }
