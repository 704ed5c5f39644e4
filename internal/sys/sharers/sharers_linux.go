package sharers

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// Seats are drawn at random from so many bytes that no two are the same.
const firstSeat, seats int64 = 1 << 50, 1 << 50

// Join takes a seat on the file system that has a folder, or will have it.
func Join(dir string) Seat {
	for _, path := range slices.Backward(upToMount(dir)) {
		if seat, ok := joinAt(path); ok {
			return seat
		}
	}
	return Seat{}
}

func joinAt(path string) (_ Seat, ok bool) {
	mount, err := os.Open(path)
	if err != nil {
		return Seat{}, false
	}
	seat := Seat{mount}
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: firstSeat + rand.N(seats), Len: 1}
	if unix.FcntlFlock(mount.Fd(), unix.F_OFD_SETLK, &lock) != nil {
		seat.Leave()
		return Seat{}, false
	}
	return seat, true
}

// upToMount returns the nearest folder that exists, and then those around it on the same file system.
func upToMount(dir string) (paths []string) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil
	}
	path, err := filepath.EvalSymlinks(dir)
	if err != nil && dir != filepath.Dir(dir) {
		return upToMount(filepath.Dir(dir))
	}
	var first, next unix.Stat_t
	if unix.Stat(path, &first) != nil {
		return nil
	}
	for !slices.Contains(paths, path) && unix.Stat(path, &next) == nil && next.Dev == first.Dev {
		paths, path = append(paths, path), filepath.Dir(path)
	}
	return paths
}

// Count returns how many seats are taken, this one included.
func (s Seat) Count() int {
	if s.mount == nil {
		return 1
	}
	return 1 + s.others(firstSeat, firstSeat+seats, Most-1)
}

// others counts the seats in [from, to), up to a limit. The kernel names one lock at a time, in no order.
func (s Seat) others(from, to int64, limit int) int {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: from, Len: to - from}
	if from >= to || limit == 0 || unix.FcntlFlock(s.mount.Fd(), unix.F_OFD_GETLK, &lock) != nil {
		return 0
	}
	if lock.Type == unix.F_UNLCK || lock.Len != 1 {
		return 0
	}
	count := 1 + s.others(from, lock.Start, limit-1)
	return count + s.others(lock.Start+1, to, limit-count)
}
