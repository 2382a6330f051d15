package uplink

import (
	"net"
	"time"
)

// RoundTrip returns the least that the kernel has seen on a connection. It is not lengthened by a busy program at either end.
func RoundTrip(c net.Conn) (least time.Duration, known bool) {
	state, ok := readTCPState(c)
	return state.minRTT, ok && state.minRTT > 0 && state.smoothedRTT > 0
}
