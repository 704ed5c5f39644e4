package unixsocket

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyAStaleSocketIsReplaced(t *testing.T) {
	t.Chdir(t.TempDir()) // That path may be too long for a socket.
	first, err := Listen("socket")
	if err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat("socket"); err != nil || info.Mode().Perm() != 0o666 {
		t.Errorf("its mode is %v, %v", info.Mode(), err)
	}
	if err := os.WriteFile("file", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{
		"socket": "in use", "file": "no socket", filepath.Join("absent", "socket"): "no such file", strings.Repeat("x", 200): "too long",
	} {
		if _, err := Listen(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.10s: %v", path, err)
		}
	}
	_ = first.Close()
	second, err := Listen("socket")
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	conn, err := net.Dial("unix", "socket")
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}
