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
	file, kept := noise(7, 300_000), noise(8, 3000)
	piece, edition := piecesOf(t, file)[0].ID, build(t, files{"edition": file[:len(file)-1]})
	keepers := map[string]func(*testing.T, *Store){
		"nothing counts it": func(t *testing.T, s *Store) {
			check(t, putAll(s, edition))
			s.Disclose(edition.id)
		},
		"an expired version counts it": func(t *testing.T, s *Store) {
			check(t, s.Lease("upload"))
			publish(t, s, 1, edition)
			check(t, s.Expire(1))
		},
		"a reader holds that version": func(t *testing.T, s *Store) {
			publish(t, s, 1, edition)
			_, _, err := s.Acquire(1)
			check(t, errors.Join(err, s.Expire(1)))
		},
	}
	for name, keep := range keepers {
		t.Run(name, func(t *testing.T) {
			options := onePack()
			options.TakesUploads = true
			s := open(t, options)
			defer kill(s)
			publish(t, s, 2, build(t, files{"kept": kept}))
			keep(t, s)
			check(t, errors.Join(s.MarkDisclosed(), s.Withdraw([]trust.Order{orderAgainst(t, file)})))
			if s.Needed(piece) {
				check(t, s.Erase(ctx)) // which finds that the chunk list is missing
			}
			after := func(step string, err error) {
				t.Helper()
				check(t, err)
				if !s.Holds(piece) || isGivenByHash(s, piece) {
					t.Errorf("after %s the piece is gone, or would be given by hash", step)
				}
				if !isGivenByHash(s, object.Sum(kept)) {
					t.Errorf("after %s a version's file is withheld", step)
				}
			}
			after("the order", nil)
			s.distrustCounts()
			after("a miscount", nil)
			after("the counts are cleared", s.clearCounts(ctx))
			after("the recount", s.countHeld(ctx))

			publish(t, s, 3, edition)
			if !isGivenByHash(s, piece) {
				t.Error("a new version's piece is withheld")
			}
		})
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

// openBeforeANodeIsLost returns a store in which only version 1, which has expired, has the piece of a file that it never had.
// Version 2 has a node that is about to be lost with its counts, after which nothing shows what it needs.
func openBeforeANodeIsLost(t *testing.T, options setup, hold func(*Store)) (_ *Store, kept *tree, piece object.ID) {
	file := noise(7, 300_000)
	s, kept := open(t, options), build(t, files{"dir/kept": noise(8, 3000)})
	check(t, s.Lease("upload"))
	publish(t, s, 1, build(t, files{"edition": file[:len(file)-1]}))
	publish(t, s, 2, kept)
	hold(s)
	check(t, errors.Join(s.Expire(1), s.MarkDisclosed(), s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
	corrupt(t, s, kept.nodes()[0])
	check(t, s.scrub(ctx, unthrottled))
	s.distrustCounts()
	return s, kept, piecesOf(t, file)[0].ID
}

func TestAnUnknownPieceStaysWithheldWhileTheStoreIsInQuarantine(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*Store) error{
		"a restart":                 func(s *Store) error { return errors.Join(s.Recheck(ctx), s.Close()) },
		"a kill":                    func(s *Store) error { defer kill(s); return errors.Join(s.Recheck(ctx), s.checkpoint()) },
		"a kill during the recount": func(s *Store) error { defer kill(s); return errors.Join(s.clearCounts(ctx), s.checkpoint()) },
	} {
		t.Run(name, func(t *testing.T) {
			options := onePack()
			options.TakesUploads = true
			s, kept, piece := openBeforeANodeIsLost(t, options, func(*Store) {})
			check(t, restart(s))
			s = open(t, options)
			defer kill(s)
			for _, when := range []string{"before", "after"} {
				if !s.Holds(piece) || isGivenByHash(s, piece) {
					t.Errorf("%s a collection the piece is gone, or would be given by hash", when)
				}
				wantWithheld(t, s, kept.objects[0].ID, false)
				check(t, s.Collect(ctx))
			}
			heal(t, s, kept)
			check(t, s.Recheck(ctx))
			if left := loadShortIDs(s.catalog, keptBackPrefix); len(left) > 0 {
				t.Errorf("the catalog still lists %d objects after the repair", len(left))
			}
		})
	}
}

func TestAnUnknownPieceThatAReaderHoldsIsWithheldWhileTheStoreIsInQuarantine(t *testing.T) {
	t.Parallel()
	options := onePack()
	options.TakesUploads = true
	s, _, piece := openBeforeANodeIsLost(t, options, func(s *Store) {
		_, _, err := s.Acquire(1)
		check(t, err)
	})
	defer kill(s)
	check(t, errors.Join(s.Recheck(ctx), s.Collect(ctx)))
	if !s.Holds(piece) || isGivenByHash(s, piece) {
		t.Error("the piece is gone, or would be given by hash")
	}
	file := noise(7, 300_000)
	publish(t, s, 3, build(t, files{"again": file[:len(file)-1]}))
	wantWithheld(t, s, piece, false)
}

// Version 1 has all but the end of a file that the store never had, and version 2 loses a node with its counts.
func TestAnUnknownPieceIsWithheldWhereNoCountsShowWhoNeedsIt(t *testing.T) {
	t.Parallel()
	file := noise(7, 300_000)
	piece := piecesOf(t, file)[0].ID
	type step func(*testing.T, setup, *Store, *tree) *Store
	do := func(act func(*Store) error) step {
		return func(t *testing.T, _ setup, s *Store, _ *tree) *Store {
			check(t, act(s))
			return s
		}
	}
	order := do(func(s *Store) error {
		return errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx))
	})
	expire := do(func(s *Store) error { return s.Expire(1) })
	hold := do(func(s *Store) error { _, _, err := s.Acquire(1); return err })
	recount := do(func(s *Store) error { s.distrustCounts(); return s.Recheck(ctx) })
	loseNode := func(t *testing.T, _ setup, s *Store, kept *tree) *Store {
		corrupt(t, s, kept.nodes()[0])
		check(t, s.scrub(ctx, unthrottled))
		return s
	}
	restartWithout := func(lost ...string) step {
		return func(t *testing.T, options setup, s *Store, _ *tree) *Store {
			check(t, s.Close())
			for _, name := range lost {
				check(t, options.FS.Remove("/data/store/"+name))
			}
			return open(t, options)
		}
	}
	loseIndex := restartWithout("index/checkpoint")
	for name, steps := range map[string][]step{
		"quarantine before the order":           {expire, loseNode, recount, order},
		"the same, and a restart":               {expire, loseNode, recount, order, restartWithout()},
		"the same, and another recount":         {expire, loseNode, recount, order, recount},
		"the same, and a reader of the version": {hold, expire, loseNode, recount, order},
		"an expiry during the quarantine":       {order, loseNode, recount, expire},
		"a lost index and node":                 {expire, order, loseNode, loseIndex},
		"a lost index":                          {expire, order, loseIndex},
		"a recount":                             {expire, order, recount},
	} {
		for role, takesUploads := range map[string]bool{"mirror": false, "origin": true} {
			t.Run(role+": "+name, func(t *testing.T) {
				options := onePack()
				options.TakesUploads = takesUploads
				s, kept := open(t, options), build(t, files{"dir/kept": noise(8, 3000), "seen": noise(9, 3000)})
				defer func() { kill(s) }()
				check(t, s.Lease("upload"))
				publish(t, s, 1, build(t, files{"edition": file[:len(file)-1]}))
				publish(t, s, 2, kept)
				check(t, s.MarkDisclosed())
				for _, step := range steps {
					s = step(t, options, s, kept)
				}
				for _, when := range []string{"before", "after"} {
					if !s.Holds(piece) || isGivenByHash(s, piece) {
						t.Errorf("%s a collection the piece is gone, or would be given by hash", when)
					}
					check(t, s.Collect(ctx))
				}
				check(t, s.Erase(ctx))
				wantWithheld(t, s, object.Sum(noise(9, 3000)), false)
				fetched := object.New(noise(10, 3000))
				check(t, s.Put(fetched))
				wantWithheld(t, s, fetched.ID, takesUploads) // a mirror goes on relaying
				heal(t, s, kept)
				check(t, s.Recheck(ctx))
				wantWithheld(t, s, object.Sum(noise(8, 3000)), false)
				if isGivenByHash(s, piece) && s.Holds(piece) {
					t.Error("after the repair the piece would be given by hash")
				}
			})
		}
	}
}
