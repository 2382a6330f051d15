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

// The cache learns of an expiry when it next renews its hold, or later if its mirror is down or at its monthly limit.
func TestAMissInAnOldVersionGivesItsFileOrSaysThatItHasExpired(t *testing.T) {
	for name, c := range map[string]struct {
		mirror func(*testrepo.Server)
		want   int
	}{
		"expired everywhere":       {func(m *testrepo.Server) { m.Expire(1) }, http.StatusGone},
		"its mirror refuses":       {func(m *testrepo.Server) { m.Break(refuse) }, http.StatusGone},
		"an unlisted mirror rests": {func(*testrepo.Server) {}, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(_ *testing.T, s *site) {
				mirror, other := s.NewMirror(), s.NewMirror()
				s.Publish(testrepo.Files{"a": "one", "small": "one too", "large": testrepo.Binary(1, 1<<20), "dir/c": "c"}, mirror)
				s.List(mirror)
				s.start()
				s.wantFile("/v/1/a", "one")
				s.Publish(testrepo.Files{"small": "two", "large": "two", "dir/c": "two"}, other)
				s.List(other)
				other.Take(s.Head)
				if name == "expired everywhere" {
					mirror.Take(s.Head)
				}
				s.Origin.Expire(1)
				c.mirror(mirror)
				s.wantFile("/v/2/a", "one")
				for _, path := range []string{"small", "large", "dir/c"} {
					settle()
					s.wantStatus("/v/1/"+path, c.want)
				}
				if status := (node{s.cache}).Status(); status.NoReaders || status.Problems != nil {
					t.Errorf("the cache takes itself for broken: %q", status.Problems)
				}
			})
		})
	}
}
