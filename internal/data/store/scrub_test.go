package store

import (
	"context"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scrubWatch sees which sorted files are opened.
type scrubWatch struct {
	vfs.FS
	opened func(path string)
}

func (w scrubWatch) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, tableSuffix) {
		w.opened(name)
	}
	return w.FS.Open(name, options...)
}

func TestShortRunsScrubEveryFileInTurn(t *testing.T) {
	const files = 3
	disk := vfs.NewMem()
	s, err := openIdle(testDir, testOptions(disk))
	must(t, err)
	state := s.view.Load().state
	for i := range files {
		file, err := state.createTable(state.options.FS, state.incomingPath(0))
		must(t, err)
		must(t, file.Set(twinKey(i), make([]byte, scrubStride)))
		must(t, file.Close())
		must(t, state.db.Ingest(t.Context(), []string{state.incomingPath(0)}))
	}
	must(t, s.Close())

	checked := map[string]bool{}
	for range files {
		// Each run has its own Store for the scrub alone, and ends as that comes to its second file.
		s, err := openIdle(testDir, testOptions(disk))
		must(t, err)
		ctx, end := context.WithCancel(t.Context())
		run, first := &Store{options: s.options, folder: s.folder, log: s.log, ctx: ctx}, ""
		run.view.Store(s.view.Load())
		run.options.FS = scrubWatch{disk, func(path string) {
			if first == "" {
				first = path
			} else if path != first {
				end()
			}
		}}
		run.scrubOnce()
		end()
		checked[first] = true
		must(t, s.Close())
	}
	if len(checked) != files {
		t.Errorf("%d runs checked only %v", files, checked)
	}
}
