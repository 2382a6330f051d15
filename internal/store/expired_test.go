package store

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

func wantWithheld(t *testing.T, s *Store, piece object.ID, want bool) {
	t.Helper()
	if got := s.MayBeWithdrawn(piece); got != want || !s.Holds(piece) {
		t.Errorf("the piece is withheld: %v; stored: %v", got, s.Holds(piece))
	}
}

func TestASharedPieceIsWithheldOnceItsOtherFileHasExpired(t *testing.T) {
	t.Parallel()
	file, rest := noise(7, 300_000), noise(8, 6_000_000) // which keeps their pack from being worth a compaction
	piece := piecesOf(t, file)[0].ID
	first := build(t, files{"file": file, "old/edition": file[:len(file)-1], "rest": rest})
	keepers := map[string]func(*testing.T, *Store) (release func()){
		"a reader": func(t *testing.T, s *Store) func() {
			_, release, err := s.Acquire(1)
			check(t, err)
			return release
		},
		"a lease": func(t *testing.T, s *Store) func() {
			check(t, s.Lease("sync"))
			_, err := s.Whole(first.id)
			check(t, err)
			return func() { check(t, s.Release("sync")) }
		},
	}
	for name, keep := range keepers {
		t.Run(name, func(t *testing.T) {
			options := onePack()
			s := open(t, options)
			publish(t, s, 1, first)
			publish(t, s, 2, build(t, files{"rest": rest}))
			check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx), s.Close()))
			s = open(t, options)
			defer kill(s)
			release := keep(t, s)
			wantWithheld(t, s, piece, false)
			check(t, s.Expire(1))
			wantWithheld(t, s, piece, true)
			check(t, s.Collect(ctx))
			wantWithheld(t, s, piece, true)

			release()
			check(t, s.Collect(ctx))
			if packsHold(t, s, file[:64]) || !s.Complied() {
				t.Error("the piece was not erased with the last file that had it")
			}
		})
	}
}

func TestAnExpiredPieceIsWithheldFromTheOrderUntilAVersionNeedsIt(t *testing.T) {
	t.Parallel()
	file := noise(7, 300_000)
	piece, edition := piecesOf(t, file)[0].ID, file[:len(file)-1]
	orders := []trust.Order{orderAgainst(t, file)}
	s := open(t, onePack())
	defer kill(s)
	publish(t, s, 1, build(t, files{"old/edition": edition}))
	publish(t, s, 2, build(t, files{"file": file}))
	_, release, err := s.Acquire(1)
	check(t, errors.Join(err, s.Expire(1)))
	defer release()
	s.Withhold(trust.Takedowns{Orders: orders})
	wantWithheld(t, s, piece, true)
	check(t, errors.Join(s.Withdraw(orders), s.Erase(ctx)))

	// These share the expired tree, its folder, its chunk list, and only the piece.
	for i, again := range []files{{"old/edition": edition}, {"new/edition": edition}, {"moved": edition}, {"mended": edition[:len(edition)-1]}} {
		wantWithheld(t, s, piece, true)
		version := uint64(3 + i)
		publish(t, s, version, build(t, again))
		wantWithheld(t, s, piece, false)
		check(t, errors.Join(s.Expire(version), s.Collect(ctx)))
	}
}

// A restart loses the collector's list of garbage.
func TestAnExpiredPieceStaysWithheldAfterARestart(t *testing.T) {
	t.Parallel()
	file := noise(7, 300_000)
	piece, edition := piecesOf(t, file)[0].ID, file[:len(file)-1]
	first := build(t, files{"file": file, "old/edition": edition})
	options := onePack()
	s := open(t, options)
	publish(t, s, 1, first)
	publish(t, s, 2, build(t, files{"rest": noise(8, 100)}))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx), s.Lease("sync")))
	_, err := s.Whole(first.id)
	check(t, errors.Join(err, s.Expire(1), s.Collect(ctx), s.Close()))

	s = open(t, options)
	defer kill(s)
	wantWithheld(t, s, piece, true)
	publish(t, s, 3, build(t, files{"new/edition": edition}))
	wantWithheld(t, s, piece, false)
	check(t, s.Expire(3))
	wantWithheld(t, s, piece, true)
}

func TestAnExpiredEditionOfAFileThatTheStoreNeverHadIsWithheld(t *testing.T) {
	t.Parallel()
	file, kept := noise(7, 300_000), noise(8, 3000)
	s := open(t, onePack())
	defer kill(s)
	publish(t, s, 1, build(t, files{"edition": file[:len(file)-1], "kept": kept}))
	publish(t, s, 3, build(t, files{"kept": kept}))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
	piece := piecesOf(t, file)[0].ID
	wantWithheld(t, s, piece, false)
	_, release, err := s.Acquire(1)
	check(t, errors.Join(err, s.Expire(1)))
	defer release()
	wantWithheld(t, s, piece, true)
	wantWithheld(t, s, object.Sum(kept), false)
}

func TestAnExpiredEditionOfAnUnknownFileIsWithheldWhileALeaseKeepsIt(t *testing.T) {
	t.Parallel()
	file, kept := noise(7, 300_000), noise(8, 3000)
	first := build(t, files{"edition": file[:len(file)-1], "kept": kept})
	s := open(t, onePack())
	defer kill(s)
	publish(t, s, 1, first)
	publish(t, s, 3, build(t, files{"kept": kept}))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx), s.Lease("sync")))
	_, err := s.Whole(first.id)
	check(t, errors.Join(err, s.Expire(1), s.Collect(ctx)))
	wantWithheld(t, s, piecesOf(t, file)[0].ID, true)
	wantWithheld(t, s, object.Sum(kept), false)
}
