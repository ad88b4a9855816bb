package node

import "golang.org/x/sys/unix"

// bootClock runs on while the machine is suspended.
const bootClock = unix.CLOCK_BOOTTIME
