package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
)

func TestAMemberIsAskedThoughItsAddressIsNarrowerThanTheOthers(t *testing.T) {
	errDialed := errors.New("dialed")
	dial := func(context.Context, string, string) (net.Conn, error) { return nil, errDialed }
	client := NewClients(1, nil, dial, uplink.RoundTrip, slog.New(slog.DiscardHandler)).Public([]string{"http://203.0.113.1:7000", "http://10.9.0.2:7000"})
	for url, want := range map[string]error{"http://10.9.0.2:7000": errDialed, "http://10.9.0.2:80": wire.ErrBadAddress} {
		if _, err := wire.NewClient(url, client).KeyList(t.Context(), 2); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", url, err, want)
		}
	}
}

func TestABusyMemberIsNotTakenForAFarOne(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a connection's round trip")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	leader := consensus.Member{ID: 2, Addr: listener.Addr().String()}
	c := NewClients(1, nil, new(net.Dialer).DialContext, uplink.RoundTrip, slog.New(slog.DiscardHandler))
	c.Update(consensus.Status{Leader: leader, Members: []consensus.MemberStatus{{Member: leader, Reachable: true}}})
	c.RoundTrips.Note(leader.ID, time.Second)
	if got, pools := c.RoundTrips.To(leader.ID), len(c.NewCatchUpPools()); got != time.Second || pools != catchUpPools {
		t.Errorf("before any connection it is %v away, and gets %d pools", got, pools)
	}
	for tries := 0; tries < 50 && c.RoundTrips.To(leader.ID) >= Far; tries++ { // a virtual machine's kernel can be held up too
		conn, err := c.Transport.DialContext(t.Context(), "tcp", leader.Addr)
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	if got, pools := c.RoundTrips.To(leader.ID), len(c.NewCatchUpPools()); got >= Far || pools != 1 {
		t.Errorf("on the same host it is %v away, and gets %d pools", got, pools)
	}
}

// A leader that has just restarted would otherwise open no lanes for its first publishes.
func TestAMemberIsFarByTheKernelsWordBeforeItHasAnswered(t *testing.T) {
	const roundTrip = 4 * Far
	member := consensus.Member{ID: 2, Addr: "192.0.2.2:7001"}
	dial := func(context.Context, string, string) (net.Conn, error) { return new(net.TCPConn), nil }
	c := NewClients(1, nil, dial, func(net.Conn) (time.Duration, bool) { return roundTrip, true }, slog.New(slog.DiscardHandler))
	c.Update(consensus.Status{Members: []consensus.MemberStatus{{Member: member}}})
	if _, err := c.Transport.DialContext(t.Context(), "tcp", member.Addr); err != nil || c.RoundTrips.To(member.ID) != roundTrip {
		t.Errorf("it is %v away: %v", c.RoundTrips.To(member.ID), err)
	}
}
