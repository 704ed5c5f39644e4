package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAnEdgeListsItsClients(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "some-libraries-need-commands-that-are-left-out", "unknown subcommand 'LIST'", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			start(t, Options{}).dial().say("CLIENT LIST").expect("$")
		})
	})
}
