package blocking

import (
	"bytes"
	"testing"
	"time"
)

func FuzzParse(f *testing.F) {
	for _, line := range []string{"BLPOP a b 0.0001", "blmpop 0 2 a b LEFT", "BZMPOP 1 9 a MIN", "BLMOVE a b LEFT LEFT 1e15", "BRPOP a -1", " a 1"} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if pop, ok := Parse(bytes.Split(line, []byte(" "))); ok && (len(pop.Keys) == 0 || pop.Timeout < time.Millisecond || pop.Timeout > Forever) {
			t.Fatalf("%+v", pop)
		}
	})
}
