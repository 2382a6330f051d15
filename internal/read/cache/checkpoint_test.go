package cache

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestACheckpointThatTakesManyRoundsIsFetchedOnce(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(testrepo.Files{"x": "one"})
		signed := s.ShowCheckpoint(func(d *checkpoint.Draft) {
			for i := range 3000 {
				d.SetGrant(checkpoint.Grant{Key: checkpoint.HashKey(fmt.Sprint(i)), Name: fmt.Sprint(i), Role: "mirror"})
			}
		})
		s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if strings.HasPrefix(r.URL.Path, wire.PathCheckpoint) {
				w = testrepo.Tap(w, func(p []byte) []byte { time.Sleep(time.Duration(len(p)) * time.Second / 10_000); return p })
			}
			honest.ServeHTTP(w, r)
		})
		s.start()
		time.Sleep(time.Minute)
		if got, asked := s.cache.board.State().Checkpoint.Position(), s.Origin.Requests(wire.PathCheckpoint); got != signed.Position() || asked != 1 {
			t.Errorf("after %d requests it has %v", asked, got)
		}
	})
}

func TestALargeCheckpointCountsTowardsTheSize(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		content := testrepo.Binary(1, 2*int(MinSize))
		s.Publish(testrepo.Files{"x": content})
		s.ShowCheckpoint(func(d *checkpoint.Draft) {
			for i := range 40_000 {
				d.AddPathRules(checkpoint.PathRules{Tombstones: []checkpoint.Tombstone{{Path: checkpoint.HashPath(fmt.Sprint(i))}}})
			}
		})
		s.start()
		settle()
		s.wantFile("/v/1/x", content)
		var total int64
		if s.eachSaved(func(_ string, size int64) { total += size }); total > int64(MinSize) {
			t.Errorf("it takes %d bytes", total)
		}
	})
}
