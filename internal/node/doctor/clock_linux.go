package doctor

import "golang.org/x/sys/unix"

// clockKept reports false if the kernel says that no time service steers its clock.
func clockKept() bool {
	state, err := unix.Adjtimex(&unix.Timex{})
	return err != nil || state != unix.TIME_ERROR
}
