package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// serveAsS3 serves a folder for reading, and returns its location. It tells of each request for a segment, and never answers that.
func serveAsS3(t *testing.T, dir string, stalled chan<- struct{}) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch name := strings.TrimPrefix(r.URL.Path, "/bucket/"); {
		case strings.Contains(name, "-log-"):
			stalled <- struct{}{}
			<-r.Context().Done()
		case name != "":
			http.ServeFile(w, r, filepath.Join(dir, name))
		default:
			files, _ := os.ReadDir(dir) // The command fails if this does.
			var rows strings.Builder
			for _, file := range files {
				if info, err := file.Info(); err == nil {
					fmt.Fprintf(&rows, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", file.Name(), info.Size())
				}
			}
			_, _ = fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", &rows)
		}
	}))
	t.Cleanup(server.Close)
	return "s3://bucket?endpoint=" + server.URL
}

// The command waits for a segment, with all the data in its scratch store.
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
	stalled := make(chan struct{})
	to = serveAsS3(t, to, stalled)

	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	// If the tests run under nohup, this keeps the commands from ignoring SIGHUP too.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGKILL} {
		scratch := t.TempDir()
		for _, args := range [][]string{
			{"restore", "--config", c.path("cluster.toml"), to, "--scratch", scratch},
			{"backup", "extract", to, filepath.Join(scratch, "file")},
		} {
			cmd := exec.CommandContext(ctx, binary, append(args, "--unsigned", "--key", key)...)
			cmd.Env = []string{"AWS_ACCESS_KEY_ID=tester", "AWS_SECRET_ACCESS_KEY=not-a-secret"}
			c.check(cmd.Start())
			select {
			case <-stalled:
			case <-ctx.Done():
				t.Fatal("the command asks for no segment")
			}
			c.check(cmd.Process.Signal(signal))
			_ = cmd.Wait() // It has failed.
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
