package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
)

func TestACheckRefusesWhatWouldStopTheNode(t *testing.T) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, want := range map[string][2]string{ // without --node, and with it
		"s3://bucket/perch?regoin=eu": {`not "regoin"`, `not "regoin"`},
		"s3:///perch":                 {"s3://BUCKET", "s3://BUCKET"},
		"s3://bucket/perch":           {"<nil>", "AWS_ACCESS_KEY_ID"},
		t.TempDir():                   {"<nil>", "<nil>"},
	} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		const file = `cluster = "c"
node = [{name = "a", region = "r", voter = true, client = "127.0.0.1:1", peer = "127.0.0.1:2", admin = "127.0.0.1:3"}]
backup = {to = %q, public_keys = [%q]}`
		if err := os.WriteFile(path, fmt.Appendf(nil, file, location, key.Recipient()), 0o600); err != nil {
			t.Fatal(err)
		}
		for i, flags := range [][]string{nil, {"--node", "a"}} {
			root := newRootCommand()
			root.SetOut(io.Discard)
			root.SetErr(io.Discard)
			if err := execute(t.Context(), root, append([]string{"check", "--config", path}, flags...)); !strings.Contains(fmt.Sprint(err), want[i]) {
				t.Errorf("%s with %q: %v", location, flags, err)
			}
		}
	}
}
