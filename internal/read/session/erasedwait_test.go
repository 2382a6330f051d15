package session

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAReadOfAnErasedFileEndsInTimeBesideAPausedMirror(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		content := testrepo.Binary(1, 2<<20)
		live, paused, empty := repo.NewMirror(), repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"other": "1"}, live, paused, empty)
		repo.Publish(files{"pkg": content}, live, paused)
		repo.TakeDown(content, true, live, paused, empty)
		s := pin(t, open(t, repo, live, paused), 2)
		must(s.Resolve(t.Context(), "pkg"))
		paused.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})
		live.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if !strings.HasPrefix(r.URL.Path, wire.PathRoot) {
				honest = empty
			}
			honest.ServeHTTP(w, r)
		})
		began := time.Now()
		if _, err := read(t, s, "pkg"); err == nil || !strings.Contains(err.Error(), "erased by takedown 1") {
			t.Errorf("the read gave %v", err)
		}
		if took := time.Since(began); took > failoverTime+2*time.Second {
			t.Errorf("the read took %v", took)
		}
	})
}
