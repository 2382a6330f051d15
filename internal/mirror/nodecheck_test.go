package mirror

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestANodeThatComesBackIsGivenTimeToCatchUp(t *testing.T) {
	s := newSources(config.Repo{Origins: []string{"a.example:7000", "b.example:7000"}}, 0, slog.New(slog.DiscardHandler))
	defer s.close()
	nodes := s.origins()
	var checks nodeChecks
	want := func(among, used []*wire.Client) {
		t.Helper()
		if got := checks.answering(among); !slices.Equal(got, used) {
			t.Fatalf("of %v it uses %v, not %v", among, got, used)
		}
	}
	for range silentAfter {
		want(nodes, nodes)
		checks.record(s, nodes, []error{context.DeadlineExceeded, nil})
	}
	want(nodes[:1], nil)
	for range backAfter {
		want(nodes, nodes[1:])
		checks.record(s, nodes, []error{nil, nil})
		want(nodes[:1], nodes[:1])
	}
	want(nodes, nodes)
}
