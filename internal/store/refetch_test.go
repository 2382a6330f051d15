package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/store/pack"
)

// openWithoutNodes loses the pack that has version 1's nodes. Version 2 has a pack to itself.
func openWithoutNodes(t *testing.T) (_ *Store, _ setup, damaged, whole *tree) {
	options := onePack()
	options.Refetches = true
	damaged, whole = build(t, files{"d/kept": noise(2, 3000)}), build(t, files{"other": noise(3, 3000)})
	check(t, openWithNodesApart(t, options, damaged).Close())
	s := open(t, options)
	publish(t, s, 2, whole)
	check(t, errors.Join(s.Close(), options.FS.Remove("/data/store/packs/"+pack.Name(2))))
	return open(t, options), options, damaged, whole
}

func wantIncomplete(t *testing.T, s *Store, want ...uint64) {
	t.Helper()
	if got := s.Incomplete(); !slices.Equal(got, want) {
		t.Fatalf("versions %v are not offered, want %v", got, want)
	}
}

func TestALostPackIsFetchedAgainWithoutARecount(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"nothing", "a crash", "a restart"} {
		t.Run("half of it, then "+then, func(t *testing.T) {
			s, options, damaged, whole := openWithoutNodes(t)
			lost, _ := s.Damaged()
			if want := slices.SortedFunc(slices.Values(damaged.nodes()), compareIDs); !slices.Equal(lost, want) {
				t.Fatalf("it asks for %v, want all that was lost: %v", lost, want)
			}
			check(t, errors.Join(s.Put(damaged.byID[lost[0]]), s.Collect(ctx)))
			if then == "a restart" {
				check(t, s.Close())
			}
			if then != "nothing" {
				kill(s)
				s = open(t, options)
			}
			defer kill(s)
			wantIncomplete(t, s, 1, 2)
			if !s.Sealed(damaged.id) || s.needsRecount() {
				t.Fatal("the store recounts")
			}
			heal(t, s, damaged)
			wantIncomplete(t, s)
			wantOnly(t, s, damaged, whole)
			if s.packs.get(2) != nil {
				t.Error("the lost pack is still listed")
			}
		})
	}
}

func TestNoVersionIsAddedOnSealsThatALostPackHasPutInDoubt(t *testing.T) {
	t.Parallel()
	s, _, damaged, _ := openWithoutNodes(t)
	defer kill(s)
	check(t, s.Put(damaged.byID[damaged.id]))
	if err := s.Commit(rootOf(t, 3, damaged.id)); !errors.Is(err, fail.ErrUnavailable) {
		t.Fatalf("a version that lacks a folder gave %v", err)
	}
	heal(t, s, damaged)
	check(t, s.Commit(rootOf(t, 3, damaged.id)))
}

func TestARefetchThatTakesTooLongEndsInARecount(t *testing.T) {
	t.Parallel()
	s, _, damaged, whole := openWithoutNodes(t)
	defer kill(s)
	began := time.Now()
	for _, passed := range []time.Duration{0, leastRefetchTime, 2 * leastRefetchTime} {
		wantIncomplete(t, s, 1, 2)
		s.limitRefetch(began.Add(passed))
		check(t, s.Collect(ctx))
	}
	wantIncomplete(t, s, 1)
	heal(t, s, damaged)
	wantIncomplete(t, s)
	wantOnly(t, s, damaged, whole)
}

func TestTheNewestVersionIsOfferedDuringARefetchOnlyIfItIsWhole(t *testing.T) {
	t.Parallel()
	s, _, damaged, _ := openWithoutNodes(t)
	s.offerNewestIfWhole(ctx)
	wantIncomplete(t, s, 1)
	s.noteLostFrames()
	wantIncomplete(t, s, 1, 2)
	kill(s)

	options := onePack()
	options.Refetches = true
	check(t, errors.Join(openWithNodesApart(t, options, damaged).Close(), options.FS.Remove("/data/store/packs/"+pack.Name(1))))
	s = open(t, options)
	defer kill(s)
	s.offerNewestIfWhole(ctx)
	wantIncomplete(t, s, 1)
}
