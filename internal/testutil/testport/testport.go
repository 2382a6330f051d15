// Package testport reserves loopback ports for servers that a test starts
// later, in another process, or more than once.
//
// A port that the kernel chose is anyone's again once it is closed. These lie
// below the kernel's range, and each is claimed by holding the UDP port of the
// same number, which keeps out the tests of every other process too.
package testport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
)

const lowest, limit = 10000, 32768

// Reserve returns the first of count consecutive TCP ports. Until the test ends
// only its own servers listen on them, at any address.
func Reserve(t testing.TB, count int) (first int) {
	t.Helper()
	var err error
	for range 100 {
		first = lowest + rand.N(limit-lowest-count)
		err = nil
		for port := first; port < first+count && err == nil; port++ {
			err = claim(t, port)
		}
		if err == nil {
			return first
		}
	}
	t.Fatalf("reserve %d ports: %v", count, err)
	return 0
}

// Addr returns a reserved HOST:PORT. The port after it is reserved too, for an origin node.
func Addr(t testing.TB, host string) string {
	t.Helper()
	return fmt.Sprint(host, ":", Reserve(t, 2))
}

func claim(t testing.TB, port int) error {
	held, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return err
	}
	t.Cleanup(func() { held.Close() })
	return Vacant(port)
}

// Vacant returns an error if something listens on a port. It binds without
// listening, so a copy of the socket in a child that has yet to exec blocks nobody.
func Vacant(port int) error {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(fd)
	if err := syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(fd, &syscall.SockaddrInet4{Port: port})
}
