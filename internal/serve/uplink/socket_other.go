//go:build !linux

package uplink

import "net"

// Only on Linux does a server find out that its link is full.

func limitUnsent(net.Conn, int) {}

func readTCPState(net.Conn) (tcpState, bool) { return tcpState{}, false }
