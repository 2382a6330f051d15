package origin

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/consensus"
	members "github.com/harborline/slipway/internal/consensus/replica"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
)

type fixedLog struct{ status consensus.Status }

func (l fixedLog) Status() consensus.Status { return l.status }
func (fixedLog) Changed() <-chan struct{}   { return nil }

func TestASilentMemberCountsAsOldUntilTheLogSaysOtherwise(t *testing.T) {
	t.Parallel()
	refuse := func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	peers := peer.NewClients(1, nil, refuse, slog.New(slog.DiscardHandler))
	silent := members.MemberStatus{Member: consensus.Member{ID: 2, Addr: "127.0.0.1:2"}, Voter: true}
	probe := &memberProbe{peers: peers, members: peer.NewMembership(fixedLog{consensus.Status{Members: []members.MemberStatus{silent}}}, peers)}
	g := &gateway{replica: &replica{state: state.New(nil)}}

	if err := g.requireUpgraded(t.Context(), probe); !strings.Contains(fmt.Sprint(err), "member remove 127.0.0.1:1") {
		t.Errorf("got %v", err)
	}
	g.replica.state.Apply(state.Command{Upgrade: true})
	check(t, g.requireUpgraded(t.Context(), probe))
}
