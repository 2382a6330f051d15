package main

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// relaxTimers lets every thread's sleeps end a millisecond late. Whenever the
// process wakes, the Go runtime's monitor otherwise polls every 20 µs, which is a
// sixth of a mirror's CPU time. Waiting for a socket or a disk is not affected.
func relaxTimers() {
	// It is refused in a build with cgo, which only loses the saving.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}
