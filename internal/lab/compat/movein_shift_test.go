package compat

import (
	"strings"
	"testing"
)

func TestAnImportNamesAListThatShiftedAtASteadyLength(t *testing.T) {
	t.Parallel()
	source, target, config := startMove(t)
	target.all(commandsIn("RPUSH jobs old")...)
	old := target.storedKeys()
	source.must("EVAL", `for i = 1, 5000 do redis.call('RPUSH', 'jobs', i) end`, "0")
	for _, shift := range []string{"RPUSH jobs new; LPOP jobs", "LPUSH jobs new; RPOP jobs", "LREM jobs 1 5; RPUSH jobs new"} {
		w := source.watchImport(config, nil, atCommand("LRANGE", 3, func(*watchedImport) { source.all(commandsIn(shift)...) }))
		if w.succeeded || !strings.Contains(w.output, "changed in the source") {
			t.Fatalf("%s: the import says %q", shift, w.output)
		}
		demandCopies(t, old, target.storedKeys())
	}
	if w := source.watchImport(config, nil, nil); !w.succeeded {
		t.Fatalf("with no writer, the import says %q", w.output)
	}
	demandCopies(t, source.storedKeys(), target.storedKeys())
}
