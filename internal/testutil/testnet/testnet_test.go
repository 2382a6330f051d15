package testnet

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestAConnectionActsAsASocketOnTheBubblesClock(t *testing.T) {
	Bubble(t, func(t *testing.T) {
		want := func(err, kind error) {
			t.Helper()
			if !errors.Is(err, kind) {
				t.Fatalf("got %v, want %v", err, kind)
			}
		}
		var network Network
		l := network.Listen()
		client, err := network.Dial(t.Context(), "tcp", l.Addr().String())
		want(err, nil)
		server, err := l.Accept()
		want(errors.Join(err, l.Close()), nil)
		_, err = network.Dial(t.Context(), "tcp", l.Addr().String())
		want(err, syscall.ECONNREFUSED)

		_, err = client.Write(make([]byte, window))
		want(errors.Join(err, client.SetDeadline(time.Now().Add(time.Hour))), nil)
		_, err = client.Write([]byte{1})
		want(err, os.ErrDeadlineExceeded)
		_, err = client.Read([]byte{1})
		want(err, os.ErrDeadlineExceeded)

		want(client.Close(), nil)
		if all, err := io.ReadAll(server); err != nil || len(all) != window {
			t.Errorf("read %d bytes: %v", len(all), err)
		}
		_, err = server.Write([]byte{1})
		want(err, syscall.EPIPE)
	})
}
