package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestADeadAddressDoesNotHideAHost(t *testing.T) {
	// An address that ends in 1 answers, one that ends in 2 refuses, and the others are silent.
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		switch netip.MustParseAddrPort(address).Addr().As16()[15] {
		case 1:
			conn, _ := net.Pipe()
			return conn, nil
		case 2:
			return nil, syscall.ECONNREFUSED
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for _, c := range []struct {
		addresses string
		took      time.Duration
		err       error
	}{
		{"192.0.2.1 2001:db8::3", 0, nil},
		{"2001:db8::2 192.0.2.1", 0, nil},
		{"2001:db8::3 192.0.2.1", headStart, nil},
		{"192.0.2.3 192.0.2.1", headStart, nil},
		{"2001:db8::3 2001:db8::4 2001:db8::5 192.0.2.1", headStart, nil},
		{"2001:db8::3 192.0.2.2", connectTimeout, syscall.ECONNREFUSED},
	} {
		testnet.Bubble(t, func(t *testing.T) {
			n := network{dial: dial, lookUp: func(context.Context, string, string) (addresses []netip.Addr, _ error) {
				for text := range strings.FieldsSeq(c.addresses) {
					addresses = append(addresses, netip.MustParseAddr(text))
				}
				return addresses, nil
			}}
			began := time.Now()
			_, err := n.dialWithin(t.Context(), nil, "mirror.test:80")
			if took := time.Since(began); !errors.Is(err, c.err) || took != c.took {
				t.Errorf("%s: %v after %v", c.addresses, err, took)
			}
		})
	}
}

func TestAConnectionThatLosesTheRaceIsClosed(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		winner, _ := net.Pipe()
		loser, farEnd := net.Pipe()
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			if address == "192.0.2.2:80" {
				return winner, nil
			}
			time.Sleep(time.Second)
			return loser, nil
		}
		conn, err := race(t.Context(), dial, []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}, "80")
		if conn != winner {
			t.Errorf("got %v, %v", conn, err)
		}
		if _, err := farEnd.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the other connection gave %v", err)
		}
	})
}
