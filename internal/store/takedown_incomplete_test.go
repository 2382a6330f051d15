package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/pack"
)

func TestNothingIsWithheldWhileAVersionLacksANode(t *testing.T) {
	t.Parallel()
	options, tr := onePack(), build(t, files{"kept": noise(2, 3000)})
	options.TakesUploads = true
	s := openWithNodesApart(t, options, tr)
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, noise(1, 3000))}), s.Erase(ctx), s.Close()))
	check(t, errors.Join(options.FS.Remove("/data/store/index/checkpoint"), options.FS.Remove("/data/store/packs/"+pack.Name(2))))

	s = open(t, options)
	defer kill(s)
	if kept := tr.objects[0].ID; !s.Holds(kept) || s.MayBeWithdrawn(kept) {
		t.Error("the file beneath it is not given")
	}
}

func TestAPieceThatIsUploadedAgainIsWithheldWhileTheCountsAreInDoubt(t *testing.T) {
	t.Parallel()
	options, file, kept := onePack(), noise(7, 300_000), noise(2, 3000)
	options.TakesUploads = true
	s, piece := open(t, options), piecesOf(t, file)[0]
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": file, "kept": kept}))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx), s.Put(piece)))
	s.distrustCounts()
	wantWithheld(t, s, piece.ID, true)
	check(t, s.clearCounts(ctx))
	wantWithheld(t, s, piece.ID, true)
	wantWithheld(t, s, object.Sum(kept), false)
}

// isGivenByHash is what an origin node asks before it gives an object that no order names.
func isGivenByHash(s *Store, id object.ID) bool { return s.IsPublic(id) && !s.MayBeWithdrawn(id) }

func TestAnUnknownPieceThatIsUploadedStaysPrivateDuringARecount(t *testing.T) {
	t.Parallel()
	options, file := onePack(), noise(7, 300_000)
	options.TakesUploads = true
	s, piece := open(t, options), piecesOf(t, file)[0]
	defer kill(s)
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx), s.Put(piece)))
	s.distrustCounts()
	before := isGivenByHash(s, piece.ID)
	check(t, s.clearCounts(ctx))
	if before || isGivenByHash(s, piece.ID) {
		t.Error("the piece would be given by hash")
	}
}

func TestAnUnknownPieceThatWasPublicIsWithheldDuringARecount(t *testing.T) {
	t.Parallel()
	options, file := onePack(), noise(7, 300_000)
	options.TakesUploads = true
	s, piece := open(t, options), piecesOf(t, file)[0]
	defer kill(s)
	edition, kept := build(t, files{"edition": file[:len(file)-1]}), noise(8, 3000)
	publish(t, s, 1, build(t, files{"kept": kept}))
	check(t, putAll(s, edition))
	s.Disclose(edition.id)
	check(t, errors.Join(s.MarkDisclosed(), s.Withdraw([]trust.Order{orderAgainst(t, file)})))
	steps := []func() error{
		func() error { s.distrustCounts(); return nil },
		func() error { // as far as a recount gets before it has found a lost node's children
			err := s.rememberGarbage()
			_, uncounted := s.uncountReadable(ctx)
			return errors.Join(err, uncounted)
		},
		func() error { return s.clearCounts(ctx) },
		func() error { return s.countHeld(ctx) },
	}
	for i, step := range steps {
		check(t, step())
		if isGivenByHash(s, piece.ID) {
			t.Errorf("after step %d the piece would be given by hash", i)
		}
		if !isGivenByHash(s, object.Sum(kept)) {
			t.Errorf("after step %d a version's file is withheld", i)
		}
	}
}

func TestABadSectorThatNobodyCanMendHoldsUpNoTakedown(t *testing.T) {
	t.Parallel()
	for name, loseIndex := range map[string]bool{"the index has the object": false, "a new index lacks it": true} {
		t.Run(name, func(t *testing.T) {
			options, _, tr := scratched(t, loseIndex)
			s := open(t, options)
			check(t, errors.Join(s.scrub(ctx, unthrottled), s.Withdraw([]trust.Order{orderAgainst(t, noise(2, 3000))})))
			if err := s.Erase(ctx); err == nil || !strings.Contains(err.Error(), "--give-up-unreadable") {
				t.Fatalf("an erasure that would cost the only copy gave %v", err)
			}
			check(t, s.Close())
			s = open(t, options)
			check(t, errors.Join(s.GiveUpUnreadable(ctx), s.Close()))
			s = open(t, options)
			defer kill(s)
			check(t, s.Erase(ctx))
			if packsHold(t, s, noise(2, 3000)) || !s.Complied() {
				t.Error("the withdrawn bytes are still there")
			}
			if healed := heal(t, s, tr); healed != 1 {
				t.Errorf("it asked for %d objects, want only the unreadable one", healed)
			}
			wantSound(t, s)
		})
	}
}

func TestAnObjectThatCanBeReadAgainIsNotGivenUp(t *testing.T) {
	t.Parallel()
	options, bad, _ := scratched(t, false)
	s := open(t, options)
	check(t, errors.Join(s.scrub(ctx, unthrottled), s.Withdraw([]trust.Order{orderAgainst(t, noise(2, 3000))})))
	if s.Erase(ctx) == nil {
		t.Fatal("the bad sector held nothing up")
	}
	check(t, s.Close())
	bad.to.Store(0)
	s = open(t, options)
	defer kill(s)
	check(t, s.GiveUpUnreadable(ctx))
	if packsHold(t, s, noise(2, 3000)) {
		t.Error("the withdrawn bytes are still there")
	}
	wantSound(t, s)
}
