package uplink

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// LimitUnsent makes writes wait while the kernel has that many bytes yet to send.
// Bytes in flight don't count, so a long path is no slower for it. Zero lifts the limit.
func LimitUnsent(c net.Conn, bytes int) {
	withSocket(c, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // any TCP socket takes it
	})
}

// readTCPState returns what the kernel knows of a connection.
func readTCPState(c net.Conn) (state tcpState, ok bool) {
	withSocket(c, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		ok = true
		state = tcpState{
			acknowledged: info.Bytes_acked,
			outOfOrder:   uint64(info.Sacked) * uint64(info.Snd_mss),
			ended:        info.State == unix.BPF_TCP_CLOSE,
			hungUp:       info.State != unix.BPF_TCP_ESTABLISHED,
			inFlight:     info.Unacked > 0,
			windowClosed: info.Notsent_bytes > 0 && info.Unacked == 0,
			smoothedRTT:  time.Duration(info.Rtt) * time.Microsecond,
			minRTT:       time.Duration(info.Min_rtt) * time.Microsecond,
			sinceSent:    time.Duration(info.Last_data_sent) * time.Millisecond,
			sinceAck:     time.Duration(info.Last_ack_recv) * time.Millisecond,
		}
	})
	return state, ok
}
