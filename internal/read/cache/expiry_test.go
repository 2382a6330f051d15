package cache

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAVersionExpiresThoughTheMirrorThatGaveItHasLeft(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		mirror, other := s.NewMirror(), s.NewMirror()
		s.Retention, s.config.Repo.Mirrors = 10*time.Minute, []string{mirror.URL, other.URL}
		s.Publish(testrepo.Files{"a": "one"}, mirror)
		s.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) })
		s.start()
		s.wantFile("/v/1/a", "one")
		mirror.Stop()
		s.Origin.Break(nil)
		s.Publish(testrepo.Files{"a": "two"}, other)
		time.Sleep(s.Retention)
		s.Origin.Expire(1)
		for range 25 {
			time.Sleep(time.Minute)
			s.get("/v/1/a")
		}
		s.wantStatus("/v/1/a", http.StatusGone)
	})
}

func TestAMissEndsInTimeThoughAMirrorGoesOnAnswering(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		mirror := s.NewMirror()
		s.Publish(testrepo.Files{"a": "one", "b": testrepo.Binary(1, 1<<20)}, mirror)
		s.List(mirror)
		s.start()
		s.wantFile("/v/1/a", "one")
		s.Publish(testrepo.Files{"b": "two"}, mirror)
		settle()
		mirror.Expire(1)
		s.Origin.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})
		began := time.Now()
		status, body := s.get("/v/1/b")
		if took := time.Since(began); status < 400 || took > 3*s.config.Timeout {
			t.Errorf("got %d after %v: %.200s", status, took, body)
		}
	})
}
