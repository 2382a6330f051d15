//go:build !linux

package uplink

import "net"

// Only on Linux does a server find out that its link is full.

// LimitUnsent does nothing on this system.
func LimitUnsent(net.Conn, int) {}

func readTCPState(net.Conn) (tcpState, bool) { return tcpState{}, false }
