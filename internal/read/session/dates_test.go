package session

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestATagsTimeIsFoundPastVersionsWhoseDatesAreDisplaced(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tagged := repo.Publish(files{"f": "1"})
		later := repo.Publish(files{"f": "2"})
		signed := repo.ShowCheckpoint(func(draft *checkpoint.Draft) {
			draft.SetDate(checkpoint.Date{Version: later.Version + checkpoint.Recent, Unix: 300})
			draft.SetTag(checkpoint.Tag{Name: "release", Version: checkpoint.Version{Number: tagged.Version, Root: tagged.ID()}, Since: 100, Until: 200})
		})
		roots := func(yield func(trust.SignedRoot, error) bool) { _ = yield(later, nil) && yield(tagged, nil) }
		for at, want := range map[int64]uint64{100: 1, 199: 1, 200: 0} {
			if got, err := HeadAmong(roots, signed, time.Unix(at, 0)); got != want || (err == nil) != (want != 0) {
				t.Errorf("at %d it gives %d and %v", at, got, err)
			}
		}
	})
}

func TestACheckpointIsReadThoughARotationCameAfterTheHead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"f": "1"})
		repo.ShowImmutable("*.deb")
		rotate := sync.OnceFunc(func() {
			repo.Rotate()
			repo.Publish(files{"f": "2"})
			repo.ShowImmutable("*.deb")
		})
		repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if strings.HasPrefix(r.URL.Path, wire.PathCheckpoint) {
				rotate()
			}
			honest.ServeHTTP(w, r)
		})
		if signed, err := open(t, repo).Checkpoint(t.Context()); err != nil || signed.Signed().Version != 2 {
			t.Errorf("it gives %v", err)
		}
	})
}
