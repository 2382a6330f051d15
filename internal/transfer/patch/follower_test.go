package patch

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A patch that is wrong, though the origin signed it, costs only itself. One that
// is slower than the link isn't applied, but is kept for others.
func TestWholeObjectsStandInForAWrongOrSlowPatch(t *testing.T) {
	older := testindex.Noise(1, 2<<20)
	newer := testindex.Touch(older, 1000, 1<<20)
	for name, c := range map[string]struct {
		spoil       func([]byte) []byte
		work        time.Duration // declared beyond what it takes
		whole, kept bool
	}{
		"sound":   {func(patch []byte) []byte { return patch }, 0, false, true},
		"slow":    {func(patch []byte) []byte { return patch }, time.Minute, true, true},
		"wrong":   {func(patch []byte) []byte { return testindex.Touch(patch, len(patch)-16) }, 0, true, false},
		"cut off": {func(patch []byte) []byte { return patch[:len(patch)-1] }, 0, true, false},
		"noise":   {func([]byte) []byte { return testindex.Noise(2, 1000) }, 0, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				ctx := t.Context()
				first := repo.Publish(testrepo.Files{"image": string(older)})
				second := repo.Publish(testrepo.Files{"image": string(newer)})
				note, reply := spoiltPatch(t, repo, older, newer, c.spoil, c.work)
				repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
					if r.URL.Path != wire.PathPatches {
						honest.ServeHTTP(w, r)
						return
					}
					w.Header().Set(wire.HeaderProtocol, wire.Protocol)
					_, _ = w.Write(reply)
				})

				s := newStore(t)
				origin := wire.NewClient(repo.Origin.URL, repo.HTTPClient)
				pool := fetch.NewPool(fetch.PoolOptions{})
				pool.SetSources([]fetch.Source{origin})
				sources := func() []*wire.Client { return []*wire.Client{origin} }
				f := must(NewFollower(s, must(bulletin.Open(s, must(repo.Config.Chain()))), pool, sources, slog.New(slog.DiscardHandler)))
				defer f.Close()
				if err := transfer.Sync(ctx, s, pool, first.Tree, transfer.SyncOptions{}); err != nil {
					t.Fatal(err)
				}
				before := repo.Origin.Sent.Load()
				f.Heard(origin, note)
				if err := f.Sync(ctx, first.Version, second.Root, transfer.SyncOptions{}); err != nil || !must(s.Whole(second.Tree)) {
					t.Fatalf("the version isn't whole: %v", err)
				}
				if sent := repo.Origin.Sent.Load() - before; (sent > 64<<10) != c.whole {
					t.Errorf("%d bytes were sent", sent)
				}
				f.running.Wait()
				if kept := len(f.list()) == 1; kept != c.kept {
					t.Errorf("kept: %t", kept)
				}
			})
		})
	}
}

// spoiltPatch returns the note of a patch to version 2, and the reply that brings it.
func spoiltPatch(t *testing.T, repo *testrepo.Repo, older, newer []byte, spoil func([]byte) []byte, work time.Duration) (note, reply []byte) {
	s := newStore(t)
	from := edit(t, s, object.ID{}, 1, files{"image": older})
	p := must(planPatch(t.Context(), s, from, edit(t, s, from, 2, files{"image": newer})))
	var patch bytes.Buffer
	stats := must(delta.Make(t.Context(), s, p.pairs, 1, &patch))
	var records []object.Record
	tree := must(delta.WriteTree(context.Background(), bytes.NewReader(spoil(patch.Bytes())), func(o object.Object) error {
		records = append([]object.Record{o.Clone().Record}, records...)
		return nil
	}))
	note = must(repo.Signer.SignPatch(trust.Patch{
		Repository: repo.Config.Name, Version: 2, Files: p.files, AllListed: true, Replaces: stats.Replaces, Tree: tree, Size: 1000, Work: stats.Work + uint64(work),
	}))
	return note, must(wire.Patches{Notes: []wire.Note{note}, Objects: records}.Encode())
}

func TestOnlyTheLastPatchesAreKept(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		s := newStore(t)
		kept := must(openPatchStore(s, must(bulletin.Open(s, must(repo.Config.Chain())))))
		tree := must(delta.WriteTree(t.Context(), bytes.NewReader([]byte("patch")), s.Put))
		for version := range uint64(wire.MaxPatchNotes + 2) {
			if err := kept.keep(trust.SignedPatch{Patch: trust.Patch{Version: version + 1, Tree: tree}}); err != nil {
				t.Fatal(err)
			}
		}
		err := kept.Sweep()
		if versions := kept.list(); err != nil || len(versions) != wire.MaxPatchNotes || versions[len(versions)-1].Number() != 3 {
			t.Fatalf("kept %v: %v", versions, err)
		}
	})
}

func TestASlowLinkPollsAgainForAPatchThatIsStillPending(t *testing.T) {
	awaitsAPatchForAMinute(t, 1e6/8, 0)
}

func TestALinkThatProvesSlowMeanwhileWaitsLongerForItsPatch(t *testing.T) {
	awaitsAPatchForAMinute(t, assumedRate, 1e6/8)
}

// awaitsAPatchForAMinute takes the link's rate at the start, and that which is measured a second later.
func awaitsAPatchForAMinute(t *testing.T, first float64, later units.Rate) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		older := testindex.Noise(1, 2<<20)
		_, made := spoiltPatch(t, repo, older, testindex.Touch(older, 1000, 1<<20), func(patch []byte) []byte { return patch }, 0)
		pending := trust.PendingPatch(100e6, time.Second, time.Second)
		pending.Repository, pending.Version = repo.Config.Name, 2
		note, ready := must(repo.Signer.SignPatch(pending)), time.Now().Add(time.Minute)
		repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			reply := made
			if time.Now().Before(ready) {
				time.Sleep(wire.MaxWait)
				reply = must(wire.Patches{Notes: []wire.Note{note}}.Encode())
			}
			w.Header().Set(wire.HeaderProtocol, wire.Protocol)
			_, _ = w.Write(reply)
		})
		s, origin := newStore(t), wire.NewClient(repo.Origin.URL, repo.HTTPClient)
		board := must(bulletin.Open(s, must(repo.Config.Chain())))
		pool := fetch.NewPool(fetch.PoolOptions{})
		time.AfterFunc(time.Second, func() { pool.SawRate(later) })
		f := must(NewFollower(s, board, pool, func() []*wire.Client { return []*wire.Client{origin} }, slog.New(slog.DiscardHandler)))
		defer f.Close()
		f.Heard(origin, note)
		a := newAttempt(1, 2, delta.Receiver{Rate: first, Workers: 1})
		if chain := f.askForChain(t.Context(), a); len(chain) != 1 || a.isOver() {
			t.Errorf("it got %d patches; given up: %t", len(chain), a.isOver())
		}
		time.Sleep(wire.MaxWait) // for the handler
	})
}
