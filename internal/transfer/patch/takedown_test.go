package patch

import (
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

func TestAMirrorStoresNoPatchThatItAskedForBeforeAnOrder(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		older := testindex.Noise(1, 2<<20)
		newer := testindex.Touch(older, 1000, 1<<20)
		note, reply := spoiltPatch(t, repo, older, newer, func(patch []byte) []byte { return patch }, 0)
		answer := make(chan struct{})
		repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			<-answer
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			_, _ = w.Write(reply)
		})
		s, origin := newStore(t), wire.NewClient(repo.Origin.URL, repo.HTTPClient)
		board := must(bulletin.Open(s, must(repo.Config.Chain())))
		f := must(NewFollower(s, board, fetch.NewPool(fetch.PoolOptions{}), func() []*wire.Client { return []*wire.Client{origin} }, slog.New(slog.DiscardHandler)))
		defer f.Close()
		f.Heard(origin, note)
		f.attemptFor(1, 2)
		synctest.Wait()

		order := trust.Order{ID: 1, File: object.Sum(newer), Stamp: 2, Objects: []object.ID{object.Sum(newer)}, Versions: []uint64{2}}
		orders := trust.SignedTakedowns{Takedowns: trust.Takedowns{Serial: 1, Orders: []trust.Order{order}}}
		if err := errors.Join(board.AdoptTakedowns(orders), board.Erase(t.Context(), f.Sweep)); err != nil {
			t.Error(err)
		}
		close(answer)
		f.running.Wait()
		if objects := s.Stats().Objects; objects > 0 {
			t.Errorf("%d objects of the patch came after the mirror had complied", objects)
		}
	})
}
