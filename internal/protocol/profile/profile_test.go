package profile

import (
	"strings"
	"testing"
	"time"
)

func of(library string) *Profile {
	var p Profile
	name, version, _ := strings.Cut(library, " ")
	p.NoteInfo([]byte("lib-ver"), []byte(version))
	p.NoteInfo([]byte("LIB-NAME"), []byte(name))
	return &p
}

func TestALibrarysTimeOutGoesByItsVersion(t *testing.T) {
	for library, seconds := range map[string]int{
		"go-redis 9.7.3": 3, "go-redis 9.21.0": 3, "go-redis ": 3,
		"go-redis 9.22.0-beta.1": 5, "go-redis(,go1.26) 9.24.0": 5, "go-redis 10.0.0": 5, "redis-py 6.0.0": 5, "redis-py 8.1.0": 5,
		"redis-py 5.2.1": 0, "ioredis 6.2.0": 0, "node-redis 6.4.0": 0, "jedis 8.0.2": 0,
	} {
		if got := of(library).TimeOut(); got != time.Duration(seconds)*time.Second {
			t.Errorf("%s: got %v, want %d s", library, got, seconds)
		}
	}
}

func TestAClientMayStateItsTimeOut(t *testing.T) {
	for name, want := range map[string]time.Duration{
		"": 5 * time.Second, "mytimeout=1s": 5 * time.Second, "timeout=3s": 3 * time.Second,
		"region=euw,timeout=2m,only-watched": 2 * time.Minute, "timeout=0": 0,
	} {
		p := of("go-redis 9.24.0")
		p.NoteName("timeout=1h")
		if p.NoteName(name); CheckName(name) != nil || p.TimeOut() != want {
			t.Errorf("%q: got %v, %v; want %v", name, p.TimeOut(), CheckName(name), want)
		}
	}
	for _, name := range []string{"timeout=", "timeout=30", "timeout=2999ms", "timeout=-1s", "a,timeout=long"} {
		if CheckName(name) == nil {
			t.Errorf("%q is allowed", name)
		}
	}
}
