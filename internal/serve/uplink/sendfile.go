package uplink

import (
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// sendFile waits until the socket takes some of a part of a file. It has the file's
// descriptor only for each try, and never while it waits.
func sendFile(socket *net.TCPConn, file File, offset int64, length int) (sent int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fileErr, sendErr error
	err = raw.Write(func(to uintptr) (done bool) {
		fileErr = file.Control(func(from uintptr) {
			for sendErr = unix.EINTR; errors.Is(sendErr, unix.EINTR) && sent <= 0; {
				sent, sendErr = unix.Sendfile(int(to), int(from), &offset, length)
			}
		})
		return fileErr != nil || sent > 0 || !errors.Is(sendErr, unix.EAGAIN)
	})
	switch {
	case sent > 0:
		return sent, nil
	case err != nil:
		return 0, err
	case fileErr != nil:
		return 0, fileErr
	case sendErr != nil:
		return 0, sendErr
	}
	return 0, io.ErrUnexpectedEOF
}
