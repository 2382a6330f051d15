package patch

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A workshop is a store with two editions of a file, and a job for the patch between them.
type workshop struct {
	store *store.Store
	board *bulletin.Board
	job   *job
	// order is against the newer edition.
	order trust.Order
	// objects is how many the store had before the job.
	objects int64
	log     *strings.Builder
}

func simulateJob(t *testing.T, test func(*testing.T, workshop)) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		s, older := newStore(t), testindex.Noise(1, 2<<20)
		newer := testindex.Touch(older, 1000, 1<<20)
		from := edit(t, s, object.ID{}, 1, files{"image": older})
		to := edit(t, s, from, 2, files{"image": newer})
		list := must(s.Nodes().Load(t.Context(), to)).Entries[0].Tree
		test(t, workshop{
			store:   s,
			board:   must(bulletin.Open(s, must(repo.Config.Chain()))),
			job:     &job{from: from, to: to, planned: make(chan struct{}), made: make(chan struct{})},
			order:   trust.Order{ID: 1, File: object.Sum(newer), Stamp: 2, Objects: []object.ID{list}, Versions: []uint64{2}},
			objects: s.Stats().Objects,
			log:     new(strings.Builder),
		})
	})
}

// begin starts the job, which calls beforeMaking once it has a plan. end returns once it is over.
func (w workshop) begin(t *testing.T, beforeMaking func()) (end func()) {
	lease := func() func() {
		beforeMaking()
		return func() {}
	}
	m := must(NewMaker(w.store, w.board, lease, slog.New(slog.NewTextHandler(w.log, nil))))
	ctx, cancel := context.WithCancel(t.Context())
	m.running.Go(func() { m.work(ctx, w.job) })
	return func() {
		cancel()
		m.Close()
	}
}

func (w workshop) adoptOrder() error {
	return w.board.AdoptTakedowns(trust.SignedTakedowns{Takedowns: trust.Takedowns{Serial: 1, Orders: []trust.Order{w.order}}})
}

func (w workshop) comply(t *testing.T) {
	if err := errors.Join(w.adoptOrder(), w.board.Erase(t.Context(), patchStore{w.store, w.board}.Sweep)); err != nil {
		t.Error(err)
	}
}

// hasPatch reports whether the store has any of the patch. A job that was cancelled has objects, but no tree.
func (w workshop) hasPatch(t *testing.T) bool {
	return w.hasTree(t) || w.store.Stats().Objects != w.objects
}

func (w workshop) hasTree(t *testing.T) bool {
	_, err := w.store.Get(t.Context(), w.job.result.Tree)
	return err == nil
}

func TestAPatchThatAnOrderOvertookIsPurged(t *testing.T) {
	for _, overtaken := range []bool{true, false} {
		simulateJob(t, func(t *testing.T, w workshop) {
			end := w.begin(t, func() {})
			<-w.job.made
			if overtaken {
				if err := w.adoptOrder(); err != nil {
					t.Error(err)
				}
			}
			end()
			if w.job.result.Tree.IsZero() || w.hasPatch(t) == overtaken || w.hasTree(t) == overtaken {
				t.Errorf("overtaken: %t, and patch %s is in the store: %t", overtaken, w.job.result.Tree, w.hasPatch(t))
			}
		})
	}
}

func TestNoPatchIsWrittenAfterTheOrderIsCarriedOut(t *testing.T) {
	simulateJob(t, func(t *testing.T, w workshop) {
		w.order.File = object.Sum([]byte("another file")) // so that the patch can still be made
		w.order.Objects = []object.ID{w.order.File}
		resume, complied := make(chan struct{}), make(chan struct{})
		defer w.begin(t, func() { <-resume })()
		synctest.Wait()
		go func() {
			w.comply(t)
			close(complied)
		}()
		synctest.Wait()
		if w.board.State().Erased > 0 {
			t.Error("the node has complied, with a job from before the order under way")
		}
		close(resume)
		<-complied
		<-w.job.made
		if w.hasPatch(t) {
			t.Error("the store has a patch from before an order that it has complied with")
		}
	})
}

func TestNoPatchIsBegunForAFileThatIsYetToBeErased(t *testing.T) {
	simulateJob(t, func(t *testing.T, w workshop) {
		if err := w.adoptOrder(); err != nil {
			t.Fatal(err)
		}
		defer w.begin(t, func() {})()
		<-w.job.made
		if w.hasPatch(t) {
			t.Error("a patch has the bytes of a file that was taken down")
		}
	})
}

func TestAPatchThatAnOrderCoversIsNotKept(t *testing.T) {
	simulateJob(t, func(t *testing.T, w workshop) {
		defer w.begin(t, func() {})()
		<-w.job.made
		kept, late := patchStore{w.store, w.board}, trust.SignedPatch{Patch: w.job.result}
		late.Version = 2
		if err := errors.Join(w.adoptOrder(), kept.Sweep(), kept.keep(late)); err != nil || len(kept.list()) > 0 {
			t.Errorf("kept %v: %v", kept.list(), err)
		}
	})
}

func TestAVersionThatHasGoneIsNoCauseForAWarning(t *testing.T) {
	simulateJob(t, func(t *testing.T, w workshop) {
		w.job.from = object.Sum([]byte("an expired tree"))
		end := w.begin(t, func() {})
		synctest.Wait()
		end()
		if w.log.Len() > 0 {
			t.Errorf("it logged %s", w.log)
		}
	})
}
