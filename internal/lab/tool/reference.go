package tool

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A Reference is a server with whose replies a test compares Perch's.
//
// Versions word their errors differently, and Valkey also installs itself as redis-server.
// So a reference is known by what it prints for --version, and never by the name of its file.
type Reference struct {
	name   string
	banner string
}

var (
	Redis7  = Reference{"Redis 7.0", "Redis server v=7.0."}
	Valkey9 = Reference{"Valkey 9", "Valkey server v=9."}
)

func (r Reference) String() string { return r.name }

// Find returns the path of the server, from any folder of the PATH.
func (r Reference) Find() (path string, found bool) {
	for _, folder := range filepath.SplitList(os.Getenv("PATH")) {
		if !filepath.IsAbs(folder) {
			continue
		}
		for _, program := range []string{"redis-server", "valkey-server"} {
			path := filepath.Join(folder, program)
			version, err := exec.Command(path, "--version").Output()
			if err == nil && strings.HasPrefix(string(version), r.banner) {
				return path, true
			}
		}
	}
	return "", false
}

// Start starts an empty server for the length of the test, and returns the path of the Unix socket on which
// it is about to listen. If the server is not installed, the test ends as in Missing.
func (r Reference) Start(t testing.TB) (socket string) {
	t.Helper()
	path, found := r.Find()
	if !found {
		Missing(t, r.name)
	}
	dir, err := os.MkdirTemp("", "redis") // short enough for a socket's name
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	socket = filepath.Join(dir, "socket")
	server := exec.CommandContext(t.Context(), path, "--port", "0", "--unixsocket", socket, "--dir", dir, "--save", "", "--databases", "1")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // it says that it was killed
	return socket
}
