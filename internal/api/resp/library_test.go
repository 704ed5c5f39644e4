package resp

import (
	"strings"
	"testing"
	"time"
)

func TestALibrarysFirstTimeOutGoesByItsVersion(t *testing.T) {
	for library, seconds := range map[string]int{
		"go-redis 9.7.3": 3, "go-redis 9.21.0": 3, "go-redis ": 3,
		"go-redis 9.22.0-beta.1": 5, "go-redis(,go1.26) 9.24.0": 5, "go-redis 10.0.0": 5, "redis-py 6.0.0": 5,
	} {
		var l Library
		name, version, _ := strings.Cut(library, " ")
		l.NoteInfo([]byte("LIB-NAME"), []byte(name))
		l.NoteInfo([]byte("LIB-VER"), []byte(version))
		if got := l.TimeOuts()[0]; got != time.Duration(seconds)*time.Second {
			t.Errorf("%s: got %v, want %d s", library, got, seconds)
		}
	}
}
