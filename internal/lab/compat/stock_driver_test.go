package compat

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

var stockClients = []string{"go-redis", "rueidis", "ioredis", "node-redis", "redis-py"}

// A job is a driver's one argument, as JSON.
type job struct {
	Client, Region     string
	Sentinels          []string
	User, Password, CA string

	Prefix string // of its keys
	Rate   int    // requests a second
	Recent int    // a read picks one of so many latest keys, whose writes may be in flight

	Ping  string // an address for a plain connection
	Pings bool   // send PING there too

	Reconnects bool // otherwise a connection that the edge drops ends node-redis's driver

	Watches bool // node-redis also makes watched transactions, and watches that it abandons

	// Defaults replaces the page's settings by those of testdata/stock/defaults.md. Every other write is then a pipeline.
	Defaults bool

	Resting int // by way of an edge, it also has so many counters that are seldom written

	resends bool     // node-redis sends a write again if its reply is lost, as it does by default
	env     []string // more for the driver's process
}

// A driver is a process that uses one stock client, set up by the very text of docs/sentinel.md.
//
// It writes two keys in a transaction, reads both with MGET, and prints "ready" and their values.
// Until its input ends, it then sends ten reads for each write, on a schedule that does not wait
// for replies. Each write increments a key of its own, so one that applies twice leaves a 2. A read
// fails as "stale" if it misses a write that was acknowledged before it began.
type driver struct {
	job
	t      *testing.T
	input  io.Closer
	exited chan struct{}

	mu       sync.Mutex
	greeting string
	requests []request
}

// A request is one line of a driver's output.
type request struct {
	kind    string // read, write, watched, abandoned or ping; or resent, for a further attempt at a read by node-redis, or by go-redis after an EOF
	key     int
	began   time.Time
	took    time.Duration
	failure string
}

// settingsOf returns the block of code under a client's heading.
func settingsOf(t *testing.T, client string) string { return blockOf(t, settingsPage, client) }

const (
	settingsPage = "../../../docs/sentinel.md"
	defaultsPage = "testdata/stock/defaults.md"
)

func (j job) page() string {
	if j.Defaults {
		return defaultsPage
	}
	return settingsPage
}

func blockOf(t *testing.T, path, client string) string {
	page, err := os.ReadFile(path)
	check(t, err)
	found := regexp.MustCompile("(?s)\n### " + client + " .*?```\\w+\n(.*?)```").FindSubmatch(page)
	if found == nil {
		t.Fatalf("%s has no settings for %s", path, client)
	}
	return string(found[1])
}

// fillIn copies a driver's source to a folder, with each marker replaced by the text after it.
func fillIn(t *testing.T, dir, name string, replacements ...string) string {
	source, err := os.ReadFile(filepath.Join("testdata/stock", name))
	check(t, err)
	path := filepath.Join(dir, name)
	check(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(source))), 0o644))
	return path
}

var buildingGoDriver sync.Mutex

// goDriver is a module of its own, so that its clients are none of the server's dependencies.
func goDriver(t *testing.T, page string) string {
	buildingGoDriver.Lock()
	defer buildingGoDriver.Unlock()
	binary := filepath.Join(programs, fmt.Sprint("stock-driver-", os.Getpid(), "-", filepath.Base(page))) // other processes may share the folder
	if _, err := os.Stat(binary); err != nil {
		dir := t.TempDir()
		fillIn(t, dir, "go.mod")
		fillIn(t, dir, "go.sum")
		fillIn(t, dir, "driver.go", "// PAGE go-redis", blockOf(t, page, "go-redis"), "// PAGE rueidis", blockOf(t, page, "rueidis"))
		fillIn(t, dir, "unruly.go")
		run(t, "go", "-C", dir, "build", "-o", binary, ".")
	}
	return binary
}

// driverCommand returns nil if the client is not installed.
func driverCommand(t *testing.T, client, page string) []string {
	switch client {
	case "redis-py":
		return scriptWith(t, page, client, "driver.py")
	case "ioredis", "node-redis":
		return scriptWith(t, page, client, "driver.mjs")
	}
	return []string{goDriver(t, page)}
}

// scriptCommand runs a script with a client's settings. It returns nil if the client is not installed.
func scriptCommand(t *testing.T, client, script string) []string {
	return scriptWith(t, settingsPage, client, script)
}

func scriptWith(t *testing.T, page, client, script string) []string {
	dir := t.TempDir()
	if client == "redis-py" {
		const python = "/usr/bin/python3"
		if exec.Command(python, "-c", "import redis").Run() != nil {
			return nil
		}
		return []string{python, fillIn(t, dir, script, "# PAGE", blockOf(t, page, client))}
	}
	modules, err := filepath.Abs("testdata/node/node_modules")
	check(t, err)
	if _, err := os.Stat(modules); err != nil {
		return nil
	}
	check(t, os.Symlink(modules, filepath.Join(dir, "node_modules")))
	return []string{"node", fillIn(t, dir, script, "// PAGE", blockOf(t, page, client))}
}

// goRedisCommand builds a program with the settings of go-redis.
func goRedisCommand(t *testing.T, source string) []string {
	dir := t.TempDir()
	fillIn(t, dir, "go.mod")
	fillIn(t, dir, "go.sum")
	fillIn(t, dir, source, "// PAGE", settingsOf(t, "go-redis"), "// WATCHING", settingsOf(t, "Watching with go-redis"))
	binary := filepath.Join(dir, "program")
	run(t, "go", "-C", dir, "build", "-o", binary, ".")
	return []string{binary}
}

// rewrite changes a script that has been filled in.
func rewrite(t *testing.T, script, from, to string) {
	source, err := os.ReadFile(script)
	check(t, err)
	if !strings.Contains(string(source), from) {
		t.Fatalf("%s has no %q", script, from)
	}
	check(t, os.WriteFile(script, []byte(strings.ReplaceAll(string(source), from, to)), 0o644))
}

// allowResending takes the page's sendOnce out of a script for node-redis. Only Perch then keeps a write from applying twice.
func allowResending(t *testing.T, script string) {
	rewrite(t, script, "sendOnce(createSentinel(", "(createSentinel(")
}

// startDrivers returns once each client that is installed has shown that MULTI and MGET work.
func startDrivers(t *testing.T, j job, clients ...string) []*driver {
	drivers := launchDrivers(t, j, clients...)
	awaitGreetings(t, drivers)
	return drivers
}

func launchDrivers(t *testing.T, j job, clients ...string) (drivers []*driver) {
	for _, client := range clients {
		command := driverCommand(t, client, j.page())
		if command == nil {
			t.Run(client, func(t *testing.T) { tool.Missing(t, client) })
			continue
		}
		if client == "node-redis" && j.Watches {
			rewrite(t, command[1], "// WATCHING", settingsOf(t, "Watching with node-redis"))
		}
		if client == "node-redis" && j.resends {
			allowResending(t, command[1])
		}
		j.Client = client
		j.Prefix = fmt.Sprintf("%s:%d:", client, time.Now().UnixNano())
		drivers = append(drivers, startDriver(t, j, command))
	}
	return drivers
}

func awaitGreetings(t *testing.T, drivers []*driver) {
	for _, d := range drivers {
		var greeting string
		await(t, d.Client+" is ready", func() bool {
			d.mustRun()
			d.mu.Lock()
			defer d.mu.Unlock()
			greeting = d.greeting
			return greeting != ""
		})
		if greeting != "ready [1 2]" {
			t.Fatalf("%s: after MULTI, MGET gave %s", d.Client, greeting)
		}
	}
}

func startDriver(t *testing.T, j job, command []string) *driver {
	argument, err := json.Marshal(j)
	check(t, err)
	cmd := exec.CommandContext(t.Context(), command[0], append(command[1:], string(argument))...)
	cmd.Env = append(os.Environ(), j.env...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	d := &driver{job: j, t: t, exited: make(chan struct{})}
	d.input, err = cmd.StdinPipe()
	check(t, err)
	output, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	go func() {
		defer close(d.exited)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			d.note(lines.Text())
		}
		_ = cmd.Wait() // mustRun notices an early end
	}()
	t.Cleanup(func() {
		<-d.exited
		if text := complaints.String(); t.Failed() && text != "" {
			t.Logf("%s said:\n%s", j.Client, text[max(len(text)-1000, 0):])
		}
	})
	return d
}

func (d *driver) note(line string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.greeting == "" {
		d.greeting = line
		return
	}
	var r request
	var began, took int64
	if _, err := fmt.Sscan(line, &r.kind, &r.key, &began, &took); err != nil {
		d.t.Errorf("%s printed %q", d.Client, line)
		return
	}
	r.began = time.UnixMicro(began)
	r.took = time.Duration(took) * time.Microsecond
	if outcome := strings.SplitN(line, " ", 5)[4]; outcome != "ok" {
		r.failure = outcome
	}
	d.requests = append(d.requests, r)
}

func (d *driver) mustRun() {
	select {
	case <-d.exited:
		d.t.Fatalf("%s has exited", d.Client)
	default:
	}
}

// stop waits for the requests in flight.
func (d *driver) stop() {
	d.mustRun()
	check(d.t, d.input.Close())
	select {
	case <-d.exited:
	case <-time.After(patience):
		d.t.Fatalf("%s has requests that never end", d.Client)
	}
}

// since returns the finished requests of one kind that began after a time.
func (d *driver) since(from time.Time, kind string) (succeeded, failed []request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.requests {
		switch {
		case r.kind != kind || r.began.Before(from):
		case r.failure == "":
			succeeded = append(succeeded, r)
		default:
			failed = append(failed, r)
		}
	}
	return succeeded, failed
}

// percentile returns zero if there are no requests.
func percentile(requests []request, percent int) time.Duration {
	times := []time.Duration{0}
	for _, r := range requests {
		times = append(times, r.took)
	}
	slices.Sort(times)
	return times[(len(requests)*percent+99)/100]
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (r request) ended() time.Time { return r.began.Add(r.took) }

// longestGap returns the longest time between one moment of a request and the same of the next.
func longestGap(requests []request, moment func(request) time.Time) (longest time.Duration) {
	var moments []time.Time
	for _, r := range requests {
		moments = append(moments, moment(r))
	}
	slices.SortFunc(moments, time.Time.Compare)
	for i := 1; i < len(moments); i++ {
		longest = max(longest, moments[i].Sub(moments[i-1]))
	}
	return longest
}
