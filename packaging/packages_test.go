package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/version"
)

const password = "long-enough-for-a-test"

var testVersion = version.Release

var archivePath, debianPath, imagePath, chartPath string

func TestMain(m *testing.M) {
	out, err := os.MkdirTemp("", "perch-packages")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(out)
	paths, err := release{version: testVersion, arch: runtime.GOARCH, out: out}.makeAll()
	if err != nil {
		log.Fatal(err)
	}
	archivePath, debianPath, imagePath, chartPath = paths[0], paths[1], paths[2], paths[3]
	m.Run()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, dir string, args ...string) string {
	t.Helper()
	cmd := exec.Command(args[0], args[1:]...)
	var errors strings.Builder
	cmd.Dir, cmd.Stdin, cmd.Stderr = dir, strings.NewReader(password), &errors
	cmd.Env = append(os.Environ(), "PERCH_PASSWORD="+password)
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", args, err, output, &errors)
	}
	return string(output)
}

// A site is a cluster of one node, use-1, with TLS and a user, and the address for an edge.
type site struct {
	*testing.T
	perch, config       string
	client, peer, admin string
	edge                string
}

// newSite writes the cluster's files into a folder.
func newSite(t *testing.T, perch, dir string) site {
	s := site{t, perch, filepath.Join(dir, "cluster.toml"), harness.FreeAddress(), harness.FreeAddress(), harness.FreeAddress(), harness.FreeAddress()}
	const form = "cluster = 'kestrel'\ncerts = '.'\n[[node]]\nname = 'use-1'\nregion = 'use'\nclient = '%s'\npeer = '%s'\nadmin = '%s'\n%s"
	check(t, os.MkdirAll(dir, 0o755))
	user := run(t, dir, perch, "user", "default", "--admin", "", "--password-stdin")
	check(t, os.WriteFile(s.config, fmt.Appendf(nil, form, s.client, s.peer, s.admin, user), 0o640))
	run(t, dir, perch, "certs", "--config", s.config)
	if said := run(t, dir, perch, "version"); !strings.HasPrefix(said, "perch "+testVersion+" ") {
		t.Errorf("it is %s", said)
	}
	return s
}

func (s site) start(cmd *exec.Cmd) {
	logPath := filepath.Join(s.TempDir(), "log")
	process, err := harness.Start(cmd, logPath)
	check(s.T, err)
	s.Cleanup(func() {
		process.Kill()
		if text, _ := os.ReadFile(logPath); s.Failed() {
			s.Logf("%v:\n%s", cmd.Args, text)
		}
	})
}

func (s site) dial(address string) net.Conn {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err == nil || time.Now().After(deadline) {
			check(s.T, err)
			s.Cleanup(func() { _ = conn.Close() })
			return conn
		}
	}
}

// runMainJob starts the two programs, forms the cluster, and then writes and reads by way of the edge.
func (s site) runMainJob(node, edge *exec.Cmd) {
	s.start(node)
	s.dial(s.admin)
	run(s.T, "", s.perch, "init", "--config", s.config)
	s.start(edge)
	conn := s.dial(s.edge)
	check(s.T, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprintf(conn, "AUTH %s\r\nSET ban:42 cheating\r\nGET ban:42\r\n", password)
	replies := bufio.NewScanner(conn)
	for _, want := range []string{"+OK", "+OK", "$8", "cheating"} {
		if !replies.Scan() || replies.Text() != want {
			s.Fatalf("got %q and %v, want %s", replies.Text(), replies.Err(), want)
		}
	}
}

func runPlainly(t *testing.T, perch string) {
	dir := t.TempDir()
	s := newSite(t, perch, dir)
	s.runMainJob(
		exec.Command(perch, "serve", "--config", s.config, "--node", "use-1", "--data", filepath.Join(dir, "data")),
		exec.Command(perch, "edge", "--nodes", s.client, "--listen", s.edge, "--ca", filepath.Join(dir, "ca.crt")))
}

func TestTheArchive(t *testing.T) {
	dir := t.TempDir()
	run(t, filepath.Dir(archivePath), "sha256sum", "--check", strings.TrimSuffix(archivePath, ".tar.gz")+".sha256")
	run(t, dir, "tar", "xf", archivePath)
	run(t, filepath.Join(dir, "perch-"+testVersion), "ls", "README.md", "docs/operations.md", "docs/idea.svg", "deploy/perch@.service")
	runPlainly(t, filepath.Join(dir, "perch-"+testVersion, "perch"))
}

// dpkg installs it under a root of its own. The units' commands run there, though not under systemd.
func TestTheDebianPackage(t *testing.T) {
	tool.Need(t, "dpkg")
	needRoot(t)
	root := t.TempDir()
	run(t, root, "sh", "-c", "mkdir -p etc var/lib/dpkg run/perch/use-1 run/perch-edge && touch etc/passwd etc/group var/lib/dpkg/status")
	for range 2 { // as in an upgrade
		run(t, root, "dpkg", "--root", root, "--log=/dev/null", "--force-depends,script-chrootless", "--install", debianPath)
	}
	run(t, root, "grep", "^perch:", "etc/passwd")
	run(t, root, "ls", "usr/share/perch/alerts.yml", "usr/share/doc/perch/docs/idea.svg", "usr/lib/sysctl.d/30-perch.conf")
	s := newSite(t, filepath.Join(root, "usr/bin/perch"), filepath.Join(root, "etc/perch"))
	edgeFlags := fmt.Sprintf("--nodes %s --listen %s --ca %s/etc/perch/ca.crt", s.client, s.edge, root)
	commandOf := func(unit string) *exec.Cmd {
		text, err := os.ReadFile(filepath.Join(root, "usr/lib/systemd/system", unit))
		check(t, err)
		line := regexp.MustCompile(`(?m)^ExecStart=perch (.*)`).FindStringSubmatch(string(text))[1]
		line = strings.NewReplacer("%i", "use-1", " /", " "+root+"/", "$EDGE_FLAGS", edgeFlags).Replace(line)
		return exec.Command(s.perch, strings.Fields(line)...)
	}
	s.runMainJob(commandOf("perch@.service"), commandOf("perch-edge.service"))
}

// The source is a git repository with the checkout's files. The modules that it needs come from this machine's cache.
func TestGoInstall(t *testing.T) {
	const module = "github.com/perchdb/perch"
	dir := t.TempDir()
	repository := filepath.Join(dir, "perch")
	run(t, dir, "git", "init", "--bare", repository)
	for _, step := range []string{"add .", "commit --message release", "tag v" + testVersion} {
		git := []string{"git", "--git-dir", repository, "--work-tree", ".", "-c", "user.name=test", "-c", "user.email=test"}
		run(t, checkout, append(git, strings.Fields(step)...)...)
	}
	cache := strings.TrimSpace(run(t, checkout, "go", "env", "GOMODCACHE"))
	run(t, dir, "env", "GOBIN="+filepath.Join(dir, "bin"), "GOMODCACHE="+filepath.Join(dir, "modules"), "GOFLAGS=-modcacherw -trimpath",
		"GOPROXY=file://"+cache+"/cache/download", "GONOPROXY="+module, "GOSUMDB=off",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module,
		"go", "install", module+"/cmd/perch@v"+testVersion)
	runPlainly(t, filepath.Join(dir, "bin/perch"))
}

func TestABadVersionMakesNothing(t *testing.T) {
	out := filepath.Join(t.TempDir(), "dist")
	for _, number := range []string{"", "latest", "1.2", "1.2.3+local"} {
		if _, err := (release{version: number, out: out}).makeAll(); err == nil || !strings.Contains(err.Error(), "is no version") {
			t.Errorf("%q: %v", number, err)
		}
	}
	if _, err := os.Stat(out); err == nil {
		t.Error("it made the folder")
	}
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
}
