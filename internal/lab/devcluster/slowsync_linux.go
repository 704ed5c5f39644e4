package devcluster

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/trap"
)

// syncTraps makes every fsync and fdatasync wait for the current delay.
func syncTraps(delay *atomic.Int64) trap.Handlers {
	hold := func(call *trap.Call) {
		switch d := time.Duration(delay.Load()); d {
		case 0:
			call.Continue()
		case failingSync:
			call.Fail(unix.EIO)
		default:
			time.AfterFunc(d, call.Continue)
		}
	}
	return trap.Handlers{unix.SYS_FSYNC: hold, unix.SYS_FDATASYNC: hold}
}
