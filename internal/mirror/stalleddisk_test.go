package mirror

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A stallingStore takes no object while it is stalled.
type stallingStore struct {
	*store.Store
	stalled atomic.Bool
	resumed chan struct{}
}

func (s *stallingStore) Put(o object.Object) error {
	if s.stalled.Load() {
		<-s.resumed
	}
	return s.Store.Put(o)
}

func TestAMirrorThatIsStuckOnAnAnnouncementHearsAnOrder(t *testing.T) {
	simulateIncident(t, func(in incident) {
		m := must(Open(Config{Repo: in.RepoFile, Data: in.t.TempDir()}, logTo(in.t)))
		disk := &stallingStore{Store: m.store, resumed: make(chan struct{})}
		defer close(disk.resumed)
		m.board = must(bulletin.Open(disk, m.board.Chain()))
		m.checkpoints = newCheckpointFetcher(m.board, m.sources.origins)
		r := run(in.t, m)
		r.await(1)

		disk.stalled.Store(true)
		in.Publish(map[string]string{"other": "news"})
		time.Sleep(time.Second)
		in.takeDown("tiny")
		time.Sleep(5 * time.Second)
		r.expect("/v/1/tiny", http.StatusUnavailableForLegalReasons, nil)
	})
}
