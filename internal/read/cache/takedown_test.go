package cache

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAFileThatContainsATakenDownOneCanBeRead(t *testing.T) {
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
		if _, err := version.Open(t.Context(), must(version.ResolveToRead(t.Context(), "large"))).CopyTo(io.Discard, 0); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
		if chunks := s.chunksOf("large"); s.cache.objects.has(chunks[len(chunks)-1], false) {
			t.Error("the withdrawn file is kept, and would outlast the larger one")
		}
	})
}

func TestOtherFilesOutlastATakedownAndThenAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		bad := testrepo.Binary(1, 1<<20)
		good := testrepo.Files{"pool/large": testrepo.Binary(2, 1<<20), "small": "text", "half": bad[:len(bad)/4]}
		s.Publish(good)
		s.Publish(testrepo.Files{"bad": bad, "pool/copy": bad})
		s.start()
		s.wantFile("/v/2/bad", bad)
		for path, content := range good {
			s.wantFile("/v/2/"+path, content)
		}
		s.TakeDown(bad, false)
		settle()
		s.Origin.Break(refuse)
		for path, content := range good {
			s.wantFile("/v/2/"+path, content)
		}
		if s.onDisk(bad[len(bad)/2:]) {
			t.Error("its bytes are still on disk")
		}
	})
}

func TestAWipedSourceDoesNotMakeARestoredFileLookErased(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		content := testrepo.Binary(1, 1<<20)
		wiped := s.NewMirror()
		s.Publish(testrepo.Files{"other": "1"}, wiped)
		s.Publish(testrepo.Files{"pkg": content})
		s.TakeDown(content, true, wiped)
		s.Publish(testrepo.Files{"again": content})
		s.start()
		s.wantFile("/v/3/other", "1")
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { wiped.ServeHTTP(w, r) })
		s.wantStatus("/v/3/pkg", http.StatusServiceUnavailable)
	})
}
