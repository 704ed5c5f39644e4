package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// The last segment is a named pipe, so the command waits there with all the data in its scratch store.
func TestNoEndOfARestoreLeavesPlainData(t *testing.T) {
	c, to := newCluster(t, "a"), t.TempDir()
	c.form()
	secret := rand.Text()
	c.expect("a", "OK", "SET", "secret", secret)
	c.kill("a")
	key := c.scheduleBackups(to)
	c.start("a")
	c.awaitBackups()
	c.awaitBackups()
	c.kill("a")
	segments, _ := filepath.Glob(to + "/*-log-*.age")
	pipe := segments[len(segments)-1]
	c.check(os.Remove(pipe))
	c.check(syscall.Mkfifo(pipe, 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGKILL} {
		scratch := t.TempDir()
		for _, args := range [][]string{
			{"restore", "--config", c.path("cluster.toml"), to, "--scratch", scratch},
			{"backup", "extract", to, filepath.Join(scratch, "file")},
		} {
			cmd := exec.CommandContext(ctx, binary, append(args, "--key", key)...)
			c.check(cmd.Start())
			var writer *os.File
			c.eventually("the command reads the last segment", func() bool {
				writer, _ = os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
				return writer != nil
			})
			c.check(cmd.Process.Signal(signal))
			_ = cmd.Wait() // It has failed.
			c.check(writer.Close())
			c.check(filepath.WalkDir(scratch, func(path string, _ fs.DirEntry, err error) error {
				content, _ := os.ReadFile(path) // A folder has none.
				if bytes.Contains(content, []byte(secret)) || path != scratch && signal != syscall.SIGKILL {
					t.Errorf("perch %s has left %s after the signal %q", args[0], path, signal)
				}
				return err
			}))
		}
	}
}
