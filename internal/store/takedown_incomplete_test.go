package store

import (
	"errors"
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
	edition := build(t, files{"edition": file[:len(file)-1]})
	check(t, putAll(s, edition))
	s.Disclose(edition.id)
	check(t, errors.Join(s.MarkDisclosed(), s.Withdraw([]trust.Order{orderAgainst(t, file)})))
	wantWithheld(t, s, piece.ID, true)
	s.distrustCounts()
	wantWithheld(t, s, piece.ID, true)
	check(t, s.clearCounts(ctx))
	wantWithheld(t, s, piece.ID, true)
}

func TestABadSectorThatNobodyCanMendHoldsUpNoTakedown(t *testing.T) {
	t.Parallel()
	options, _, _ := scratched(t, false)
	s := open(t, options)
	check(t, errors.Join(s.scrub(ctx, unthrottled), s.Withdraw([]trust.Order{orderAgainst(t, noise(2, 3000))})))
	if s.Erase(ctx) == nil {
		t.Fatal("the only copy was given up unasked")
	}
	check(t, s.Close())
	s = open(t, options)
	defer kill(s)
	check(t, errors.Join(s.GiveUpUnreadable(ctx), s.Erase(ctx)))
	if packsHold(t, s, noise(2, 3000)) || !s.Complied() {
		t.Error("the withdrawn bytes are still there")
	}
	if damaged, _ := s.Damaged(); len(damaged) != 1 || !s.Holds(object.Sum(noise(3, 3000))) {
		t.Errorf("%d objects are damaged, want only the unreadable one", len(damaged))
	}
}
