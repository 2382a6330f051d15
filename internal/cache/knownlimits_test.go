package cache

import (
	"io"
	"testing"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAFileThatContainsATakenDownOneCanBeRead(t *testing.T) {
	var fault error
	simulate(t, func(t *testing.T, s *site) {
		large := testrepo.Binary(1, 1<<20)
		tree := s.Tree(s.Publish(testrepo.Files{"large": large}))
		for last, err := range manifest.Chunks(t.Context(), tree.Nodes, must(tree.Find(t.Context(), "large")), 1<<20-1) {
			s.TakeDown(large[must(last, err).Offset:], false)
		}
		s.start()
		s.wantFile("/v/1/large", large)
		reader := must(session.Open(session.Options{Repo: s.Config, StateDir: t.TempDir(), Mirrors: []string{s.url}, HTTPClient: s.client}))
		defer reader.Close()
		version := must(reader.Pin(t.Context()))
		defer version.Close()
		_, fault = version.Open(t.Context(), must(version.ResolveToRead(t.Context(), "large"))).CopyTo(io.Discard, 0)
	})
	testbug.Known(t, "cache-refuses-a-file-that-contains-a-taken-down-one", fault)
}
