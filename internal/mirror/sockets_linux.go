package mirror

import "golang.org/x/sys/unix"

// acknowledged is about how many bytes have reached a TCP socket's peer, or 0. Those
// beyond a lost packet count when they arrive, and not all at once when it does.
func acknowledged(fd uintptr) uint64 {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Data_segs_out == 0 {
		return 0
	}
	return info.Bytes_acked + uint64(info.Sacked)*(info.Bytes_sent/uint64(info.Data_segs_out))
}
