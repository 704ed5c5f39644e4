package tool

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAReferenceIsChosenByItsVersion(t *testing.T) {
	var folders []string
	install := func(program, banner string) string {
		folders = append(folders, t.TempDir())
		path := filepath.Join(folders[len(folders)-1], program)
		if err := os.WriteFile(path, []byte("#!/bin/sh\necho "+banner), 0o755); err != nil {
			t.Fatal(err)
		}
		t.Setenv("PATH", strings.Join(folders, string(filepath.ListSeparator)))
		return path
	}
	install("redis-server", "Redis server v=7.2.4")
	install("valkey-server", "Valkey server v=8.1.0")
	for _, reference := range []Reference{Redis7, Valkey9} {
		if path, found := reference.Find(); found {
			t.Errorf("%s passed for %s", path, reference)
		}
	}
	want := map[Reference]string{
		Valkey9: install("redis-server", "Valkey server v=9.1.0"),
		Redis7:  install("redis-server", "Redis server v=7.0.15"),
	}
	for reference, path := range want {
		if got, _ := reference.Find(); got != path {
			t.Errorf("%s is %q, want %q", reference, got, path)
		}
	}
}
