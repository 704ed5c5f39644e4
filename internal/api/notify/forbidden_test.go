package notify

import (
	"testing"

	"github.com/perchdb/perch/internal/sys/access"
)

// The edge's read goes to another node, or comes after a reload, and may be allowed.
func TestAnEdgeHearsOfAKeyThatIsNotTracked(t *testing.T) {
	heard := new(pushCounts)
	l := newRoomyHub().Listen(heard, &access.User{Name: "viewer", Read: []string{"a"}}, 1)
	l.Start()
	if err := l.Add(Key, [][]byte{[]byte("a"), []byte("b")}); err != nil || heard[Invalidation] != 1 {
		t.Errorf("%d keys were invalidated: %v", heard[Invalidation], err)
	}
}
