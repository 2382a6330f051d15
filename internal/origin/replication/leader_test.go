package replication

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/peer"
)

type fixedLog consensus.Status

func (l fixedLog) Status() consensus.Status { return consensus.Status(l) }
func (fixedLog) Changed() <-chan struct{}   { return nil }

func TestABusyFollowerGoesBehindThoseThatAreAsNear(t *testing.T) {
	var log fixedLog
	for id := range uint64(4) {
		log.Members = append(log.Members, consensus.MemberStatus{Member: consensus.Member{ID: id + 1}, Voter: true, Proven: true, Reachable: true})
	}
	clients := peer.NewClients(1, nil, nil, nil, slog.New(slog.DiscardHandler))
	l := &Leader{Members: peer.NewMembership(log, clients), Clients: clients}
	for _, c := range []struct {
		stall time.Duration // of every other answer of member 2
		want  []uint64
	}{
		{2 * time.Millisecond, []uint64{2, 3, 4}},
		{30 * time.Millisecond, []uint64{3, 2, 4}},
		{0, []uint64{2, 3, 4}},
	} {
		for i := range time.Duration(20) {
			clients.RoundTrips.Note(2, time.Millisecond+i%2*c.stall)
			clients.RoundTrips.Note(3, time.Millisecond)
			clients.RoundTrips.Note(4, 80*time.Millisecond)
		}
		if got := l.chain(); !slices.EqualFunc(got, c.want, func(m consensus.Member, id uint64) bool { return m.ID == id }) {
			t.Errorf("with stalls of %v the chain is %v, want %v", c.stall, got, c.want)
		}
	}
}
