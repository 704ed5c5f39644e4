package compat

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestASecondImportDeletesAKeyThatTheSourceHasDeleted(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "second-import-keeps-a-deleted-key", "the deleted key is still in Perch", func(t *testing.T) {
		source, target, config := startMove(t)
		run, from := importer(t, config), "--from unix://"+source.socket()
		source.all(commandsIn("SET kept 1; SET ban cheating")...)
		run(from, true, " keys in ")
		source.must("DEL", "ban")
		run(from, true, " keys in ")
		if target.do("EXISTS", "ban").head != ":0" {
			t.Error("the deleted key is still in Perch")
		}
	})
}
