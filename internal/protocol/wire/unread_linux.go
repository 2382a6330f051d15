package wire

import "golang.org/x/sys/unix"

// unread returns how many bytes are queued at a socket.
func unread(fd uintptr) int {
	queued, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ) // fails only on a closed socket
	return queued
}
