package client

import (
	"bytes"
	"testing"

	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
)

// The client shares no code with the server, so its own list could fall behind.
func TestEveryCommandHasItsEffect(t *testing.T) {
	effects := map[kv.Kind]effect{kv.Read: reads, kv.StreamRead: reads, kv.KeyspaceRead: reads, kv.Await: reads, kv.Write: writes}
	for _, command := range kv.Commands {
		want := effects[command.Kind]
		if _, blocks := blocking.Parse(bytes.Fields([]byte(command.Name + " 1 1 1 1"))); blocks {
			want = pops
		}
		if got := effectOf(command.Name); got != want {
			t.Errorf("%s has the effect %d, want %d", command.Name, got, want)
		}
	}
}
