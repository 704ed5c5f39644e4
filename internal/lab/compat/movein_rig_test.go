package compat

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
)

// An oldRedis is a real server that can be killed, and started again from its dump.
type oldRedis struct {
	t            *testing.T
	program, dir string
	process      *exec.Cmd
	session
}

func startOldRedis(t *testing.T, reference tool.Reference) *oldRedis {
	program, found := reference.Find()
	if !found {
		tool.Missing(t, reference.String())
	}
	dir, err := os.MkdirTemp("", "redis") // short enough for a socket's name
	check(t, err)
	r := &oldRedis{t: t, program: program, dir: dir}
	r.start()
	t.Cleanup(func() {
		r.kill()
		check(t, os.RemoveAll(dir))
	})
	return r
}

func (r *oldRedis) socket() string { return filepath.Join(r.dir, "socket") }

func (r *oldRedis) start() {
	r.process = exec.Command(r.program, "--port", "0", "--unixsocket", r.socket(), "--dir", r.dir, "--save", "")
	check(r.t, r.process.Start())
	r.session = connect(r.t, "unix", r.socket())
	for strings.HasPrefix(r.do("DBSIZE").head, "-LOADING") {
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *oldRedis) kill() {
	_ = r.process.Process.Kill()
	_ = r.process.Wait() // It says that it was killed.
}

func (r *oldRedis) restart() {
	r.must("SAVE")
	r.kill()
	r.start()
}

func (r *oldRedis) must(args ...string) {
	r.t.Helper()
	if answer := r.do(args...); answer.failed() {
		r.t.Fatalf("%.100q: %v", args, answer)
	}
}

// A watchedImport is a perch import whose every command to its source is passed on by the test's own goroutine.
// So a fault strikes at a chosen command, whatever the machine's speed.
type watchedImport struct {
	process *exec.Cmd

	// mostAtOnce is the most bytes of replies that it has asked for without waiting for any.
	mostAtOnce int
	output     string
	succeeded  bool

	caller net.Conn // of the command at hand
}

type relayed struct {
	args     []string
	caller   net.Conn
	endsLoad bool // no command has come behind it yet
}

// watchImport runs an import to its end. It calls before and after around each command; either may be nil.
func (r *oldRedis) watchImport(config string, before, after func(w *watchedImport, args []string), flags ...string) *watchedImport {
	t := r.t
	path := filepath.Join(r.dir, "relay")
	listener, err := net.Listen("unix", path)
	check(t, err)
	commands, ended := make(chan relayed, 1<<14), make(chan struct{})
	var readers sync.WaitGroup
	readers.Go(func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			readers.Go(func() { readCommands(caller, commands, ended) })
		}
	})

	var output bytes.Buffer
	w := &watchedImport{}
	w.process = exec.CommandContext(t.Context(), harness.Perch(), append([]string{"import", "--config", config, "--from", "unix://" + path}, flags...)...)
	w.process.Stdout, w.process.Stderr = &output, &output
	check(t, w.process.Start())
	go func() {
		w.succeeded = w.process.Wait() == nil
		_ = listener.Close()
		close(ended)
	}()
	for atOnce := 0; ; {
		select {
		case <-ended:
			readers.Wait()
			w.output = output.String()
			return w
		case command := <-commands:
			if before != nil {
				before(w, command.args)
			}
			answer := r.do(command.args...).appendTo(nil)
			if after != nil {
				w.caller = command.caller
				after(w, command.args)
			}
			_, _ = command.caller.Write(answer) // The import may have gone.
			atOnce += len(answer)
			if w.mostAtOnce = max(w.mostAtOnce, atOnce); command.endsLoad {
				atOnce = 0
			}
		}
	}
}

// appendTo is String in linear time.
func (r reply) appendTo(raw []byte) []byte {
	raw = append(raw, reply{head: r.head, text: r.text}.String()...)
	for _, e := range r.elements {
		raw = e.appendTo(raw)
	}
	return raw
}

func readCommands(caller net.Conn, commands chan<- relayed, ended <-chan struct{}) {
	defer caller.Close()
	in := bufio.NewReaderSize(caller, 1<<20)
	for command, err := readReply(in); err == nil; command, err = readReply(in) {
		args := command.texts()
		args[0] = strings.ToUpper(args[0])
		select {
		case commands <- relayed{args, caller, in.Buffered() == 0}:
		case <-ended:
			return
		}
	}
}

// atCommand returns a hook that acts once, at the n-th command of a name.
func atCommand(name string, n int, act func(w *watchedImport)) func(*watchedImport, []string) {
	return func(w *watchedImport, args []string) {
		if args[0] != name {
			return
		}
		if n--; n == 0 {
			act(w)
		}
	}
}

// A storedKey is read whole, by other commands than the import's.
type storedKey struct {
	content string
	endsAt  int64 // in Unix milliseconds, or -1
}

// copies allows for what a cluster's time may be behind this machine's.
func (k storedKey) copies(original storedKey) bool {
	const behindMillis = 250
	return k.content == original.content && (k.endsAt < 0) == (original.endsAt < 0) && k.endsAt >= original.endsAt-behindMillis
}

func (s session) storedKeys() map[string]storedKey {
	s.t.Helper()
	must := func(args ...string) reply {
		answer := s.do(args...)
		for end := time.Now().Add(patience); strings.HasPrefix(answer.head, "-NOLEASE") || strings.HasPrefix(answer.head, "-TRYAGAIN"); answer = s.do(args...) {
			if time.Sleep(50 * time.Millisecond); time.Now().After(end) {
				break
			}
		}
		if answer.failed() {
			s.t.Fatalf("%q: %v", args, answer)
		}
		return answer
	}
	keys := map[string]storedKey{}
	for _, key := range must("KEYS", "*").texts() {
		var members []string
		kind := must("TYPE", key).head
		switch kind {
		case "+string":
			members = []string{must("GET", key).text}
		case "+list":
			members = must("LRANGE", key, "0", "-1").texts()
		case "+set":
			members = must("SMEMBERS", key).texts()
		case "+hash":
			for pair := range slices.Chunk(must("HGETALL", key).texts(), 2) {
				members = append(members, fmt.Sprintf("%q", pair))
			}
		case "+zset":
			for pair := range slices.Chunk(must("ZRANGE", key, "0", "-1", "WITHSCORES").texts(), 2) {
				score, err := strconv.ParseFloat(pair[1], 64)
				check(s.t, err)
				members = append(members, fmt.Sprintf("%q %v", pair[0], score))
			}
		}
		if kind != "+list" {
			slices.Sort(members)
		}
		endsAt, err := strconv.ParseInt(must("PEXPIRETIME", key).head[1:], 10, 64)
		check(s.t, err)
		keys[key] = storedKey{fmt.Sprintf("%s of %d %q", kind, len(members), members), endsAt}
	}
	return keys
}

func demandCopies(t *testing.T, originals, copies map[string]storedKey) {
	t.Helper()
	both := maps.Clone(originals)
	maps.Copy(both, copies)
	for key := range both {
		if got, want := copies[key], originals[key]; !got.copies(want) {
			t.Fatalf("%q: Perch has %.60q until %d, and should have %.60q until %d", key, got.content, got.endsAt, want.content, want.endsAt)
		}
	}
}
