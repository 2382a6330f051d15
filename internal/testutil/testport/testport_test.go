package testport

import (
	"net"
	"testing"
)

func TestAPortIsTakenWhileReservedOrListenedOn(t *testing.T) {
	port := Reserve(t, 2) + 1
	if claim(t, port) == nil {
		t.Error("a reserved port was claimed again")
	}
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		t.Fatal(err)
	}
	if Vacant(port) == nil {
		t.Error("a port was vacant under a listener")
	}
	listener.Close()
	if err := Vacant(port); err != nil {
		t.Errorf("after the listener closed: %v", err)
	}
}
