package session

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A publish with no record of its tree reads the head like this.
func TestAFrozenMirrorDelaysAReadOfWhatOnlyTheOriginHasOnce(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		frozen, behind := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"old": "1"}, frozen, behind)
		mirrors := []*testrepo.Server{frozen}
		for range 11 {
			mirrors = append(mirrors, behind.Alias())
		}
		repo.List(mirrors...)
		r := must(Open(options(t, repo)))
		defer r.Close()
		pin(t, r, 1).Holders(t.Context())
		repo.Publish(files{"a/b/c/d/new": "2"})
		frozen.Break(hang)
		began := time.Now()
		s := must(r.At(t.Context(), 2))
		defer s.Close()
		for _, err := range s.Walk(t.Context(), "") {
			must(0, err)
		}
		if took := time.Since(began); took > hedge.Delay+200*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}
