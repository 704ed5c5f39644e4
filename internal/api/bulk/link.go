package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/perchdb/perch/client"
)

// A Link is the cluster, the clock and the scheduler, as a load sees them.
//
// The real one is the Go client. The simulator has its own, and so runs an import as it is,
// on simulated time and replayable from a seed. For that to hold, nothing else in this package
// may start a goroutine, block or read a clock.
type Link interface {
	// Send is client.Client.Send: it retries the command under one ONCE token until it
	// is answered or time is up, and then calls the handler, on any goroutine.
	Send(ctx context.Context, command *client.Command, handler client.Handler)

	// LogID returns a name for the cluster's log that changes whenever writes may have been lost.
	LogID(ctx context.Context) (string, error)

	// Backlogged asks whether a node is behind, and calls answer on any goroutine.
	Backlogged(ctx context.Context, answer func(bool))

	// Go runs work that needs no Link, perhaps in the background.
	Go(work func())

	// Wait takes a value from a channel, to which a handler or some work will send.
	Wait(ctx context.Context, signal <-chan struct{}) error

	// Random returns a number that no other run is likely to get.
	Random() uint32

	Now() time.Time
	Sleep(time.Duration)
}

// Over returns the real Link.
func Over(c *client.Client) Link { return clientLink{c} }

type clientLink struct{ *client.Client }

func (l clientLink) LogID(ctx context.Context) (string, error) {
	reply, err := do(ctx, l, "LOGID")
	return string(reply.Bytes), err
}

func (l clientLink) Backlogged(ctx context.Context, answer func(bool)) {
	go func() {
		info, _ := l.Info(ctx) // a cluster that cannot answer takes no writes either
		answer(info["perch_backlogged"] != "")
	}()
}

func (clientLink) Wait(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (clientLink) Go(work func())        { go work() }
func (clientLink) Random() uint32        { return rand.Uint32() }
func (clientLink) Now() time.Time        { return time.Now() }
func (clientLink) Sleep(d time.Duration) { time.Sleep(d) }

// do sends a command and waits for its reply.
func do(ctx context.Context, link Link, name string, args ...string) (client.Reply, error) {
	command := new(client.Command).Reset(name)
	for _, arg := range args {
		command.AddString(arg)
	}
	o := &outcome{known: make(chan struct{}, 1)}
	link.Send(ctx, command, o)
	if err := link.Wait(ctx, o.known); err != nil {
		return client.Reply{}, err
	}
	return o.reply, o.err
}

type outcome struct {
	reply client.Reply
	err   error
	known chan struct{}
}

func (o *outcome) Handle(reply client.Reply, err error) {
	o.reply = reply.Clone()
	o.err = err
	o.known <- struct{}{}
}

// Files holds the place file. Most of its methods are those of package os.
type Files interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte) error
	Rename(from, to string) error
	Remove(name string) error

	// SyncFolderOf keeps a power cut from bringing back a file that Rename has replaced.
	SyncFolderOf(name string) error
}

type osFiles struct{}

func (osFiles) ReadFile(name string) ([]byte, error)     { return os.ReadFile(name) }
func (osFiles) WriteFile(name string, data []byte) error { return os.WriteFile(name, data, 0o600) }
func (osFiles) Rename(from, to string) error             { return os.Rename(from, to) }
func (osFiles) Remove(name string) error                 { return os.Remove(name) }

func (osFiles) SyncFolderOf(name string) error {
	folder, err := os.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	err = folder.Sync()
	if errors.Is(err, syscall.EINVAL) { // Some file systems cannot sync a folder.
		err = nil
	}
	return errors.Join(err, folder.Close())
}
