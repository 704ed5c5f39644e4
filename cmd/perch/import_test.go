package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportRefusesARegionThatTheClusterLacks(t *testing.T) {
	const file = `cluster = "test"
[[node]]
name = "use-1"
region = "use"
client = "127.0.0.1:1"
peer = "127.0.0.1:2"
admin = "127.0.0.1:3"
`
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	for region, want := range map[string]string{"usw": `no region "usw"`, "use": "absent.tsv"} {
		root := newRootCommand()
		root.SetArgs([]string{"import", "--config", path, "--region", region, "absent.tsv"})
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("--region %s gave %v, want an error with %s", region, err, want)
		}
	}
}
