package export

import (
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAResumedBuildSetsTheModeOfWhatItKeeps(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"a": "kept", "b": "late"})
		old := s.oldCopy(files{"a": "kept"})
		s.withhold("late", func(*http.Request) {})
		if _, err := s.try(); err == nil {
			t.Fatal("the adoption wasn't cut short")
		}
		check(os.Chmod(old+"/a", 0o640)) // as if it had been killed between the link and the chmod
		s.Origin.Break(nil)
		if mode := must(os.Stat(s.update() + "/a")).Mode(); mode != 0o644 {
			t.Errorf("the mode is %v", mode)
		}
	})
}

func TestAnExportResumesALargeFile(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		const size = 32 << 20
		s.Publish(files{"large": testrepo.Binary(1, size)})
		var sent atomic.Int64
		file := must(s.Tree(s.Head).Find(t.Context(), "large"))
		for last, err := range manifest.Chunks(t.Context(), s.Tree(s.Head).Nodes, file, size-1) {
			check(err)
			s.withhold(testrepo.Binary(1, size)[last.Offset:], func(*http.Request) {})
		}
		if _, err := s.try(); err == nil {
			t.Fatal("the download wasn't cut short")
		}
		s.Session.StateDir = t.TempDir() // whose cache wouldn't hold a still larger one
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(testrepo.Tap(w, func(p []byte) []byte { sent.Add(int64(len(p))); return p }), r)
		})
		s.wantTree(s.update(), s.published())
		if sent.Load() >= size {
			t.Errorf("the second run fetched %d bytes", sent.Load())
		}
	})
}
