package poll

import "golang.org/x/sys/unix"

const hangUpEvent = unix.POLLRDHUP
