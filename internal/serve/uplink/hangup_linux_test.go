package uplink

import (
	"errors"
	"net"
	"net/netip"
	"testing"
)

func TestAClientThatHasClosedWaitsForNoTurn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	socket, err := listener.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	l := New(Options{})
	defer l.Stop()
	l.SetLimit(1e6)
	f := l.Open(socket)
	defer f.Close()
	f.Begin(netip.IPv6Loopback(), Reading, false)
	for range minTurns { // which never end
		l.flows.awaitTurn(f.sending.host, nil)
	}
	client.Close()
	f.NoteEOF()
	if n, err := f.Write(make([]byte, 2*shortResponse)); n > 1 || !errors.Is(err, net.ErrClosed) {
		t.Errorf("it sent %d bytes: %v", n, err)
	}
}
