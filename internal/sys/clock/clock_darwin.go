package clock

import "golang.org/x/sys/unix"

// Unlike Linux's clock of the same name, this one counts time asleep.
const throughSuspend = unix.CLOCK_MONOTONIC_RAW
