package client

import (
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
)

// The client shares no code with the server, so its own list could fall behind.
func TestEveryCommandHasItsEffect(t *testing.T) {
	effects := map[kv.Kind]effect{kv.Read: reads, kv.StreamRead: reads, kv.KeyspaceRead: reads, kv.Write: writes}
	for _, command := range kv.Commands {
		if got, want := effectOf(command.Name), effects[command.Kind]; got != want {
			t.Errorf("%s has the effect %d, want %d", command.Name, got, want)
		}
	}
}
