//go:build !linux

package poll

import "golang.org/x/sys/unix"

const hangUpEvent = unix.POLLHUP
