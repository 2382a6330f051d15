package session

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAReadOfAnErasedFileEndsInTimeBesideAPausedMirror(t *testing.T) {
	var fault error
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
		if _, err := read(t, s, "pkg"); err == nil {
			t.Fatal("the file was read")
		}
		if took := time.Since(began); took > 3*failoverTime {
			fault = fmt.Errorf("the read took %v", took)
		}
	})
	testbug.Known(t, "erased-file-waits-for-a-paused-mirror", fault)
}
