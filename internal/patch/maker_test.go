package patch

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/testindex"
	"github.com/harborline/slipway/internal/testrepo"
	"github.com/harborline/slipway/internal/trust"
)

// makeUnusedPatch runs a job, during which an order may be carried out. It reports whether the
// store has the patch once it is made, and once the job has ended.
func makeUnusedPatch(t *testing.T, overtaken bool) (made, ended bool) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		s, older := newStore(t), testindex.Noise(1, 2<<20)
		board := must(bulletin.Open(s, must(repo.Config.Chain())))
		from := edit(t, s, object.ID{}, 1, files{"image": older})
		to := edit(t, s, from, 2, files{"image": testindex.Touch(older, 1000, 1<<20)})
		beforeMaking := func() func() {
			if overtaken {
				file := object.Sum([]byte("a file"))
				var orders trust.SignedTakedowns
				orders.Serial = 1
				orders.Orders = []trust.Order{{ID: 1, File: file, Stamp: 2, Objects: []object.ID{file}}}
				if err := errors.Join(board.AdoptTakedowns(orders), board.Erase(t.Context(), func() error { return nil })); err != nil {
					t.Error(err)
				}
			}
			return func() {}
		}
		m := must(NewMaker(s, board, beforeMaking, slog.New(slog.DiscardHandler)))
		defer m.Close()
		ctx, cancel := context.WithCancel(t.Context())
		j := &job{from: from, to: to, planned: make(chan struct{}), made: make(chan struct{})}
		stored := func() bool {
			_, err := s.Get(t.Context(), j.result.Tree)
			return err == nil
		}
		go func() {
			<-j.made
			made = stored()
			cancel()
		}()
		m.work(ctx, j)
		if j.result.Tree.IsZero() {
			t.Fatal("no patch was made")
		}
		ended = stored()
	})
	return made, ended
}

func TestAPatchThatAnOrderOvertookIsShredded(t *testing.T) {
	for _, overtaken := range []bool{true, false} {
		if _, left := makeUnusedPatch(t, overtaken); left == overtaken {
			t.Errorf("overtaken: %t, and left in the store: %t", overtaken, left)
		}
	}
}

func TestKnownNoPatchIsWrittenAfterTheOrderIsCarriedOut(t *testing.T) {
	var fault error
	if made, _ := makeUnusedPatch(t, true); made {
		fault = errors.New("the store has a patch from before an order that it has complied with")
	}
	testbug.Known(t, "new-patch-being-made-survives-takedown", fault)
}
