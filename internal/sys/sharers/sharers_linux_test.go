package sharers

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSeatsCountEachOtherWhileTheyAreHeld(t *testing.T) {
	dir := t.TempDir()
	var held []Seat
	check := func() {
		t.Helper()
		for _, seat := range held {
			if got := seat.Count(); got != min(len(held), Most) {
				t.Fatalf("counted %d of %d", got, len(held))
			}
		}
	}
	for range Most + 2 {
		seat, _ := joinAt(dir)
		held = append(held, seat)
		check()
	}
	for len(held) > 0 {
		held[0].Leave()
		held = held[1:]
		check()
	}
}

func TestFoldersOfOneFileSystemMeetAtOnePlace(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(t.TempDir(), link); err != nil {
		t.Fatal(err)
	}
	first := Join(t.TempDir())
	defer first.Leave()
	for _, dir := range []string{link, filepath.Join(t.TempDir(), "not", "yet")} {
		seat := Join(dir)
		if seat.Count() < 2 || seat.mount.Name() != first.mount.Name() {
			t.Errorf("%s does not meet the other at %s", dir, first.mount.Name())
		}
		seat.Leave()
	}
	if paths := upToMount("/proc/self"); paths[len(paths)-1] != "/proc" {
		t.Errorf("another file system reaches up to %v", paths)
	}
}
