package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestARecountSaysHowFarItHasCome(t *testing.T) {
	t.Parallel()
	s := open(t, onePack())
	defer kill(s)
	publish(t, s, 1, packages(t, 2))
	s.distrustCounts()
	want := func(err error, text string) {
		t.Helper()
		check(t, err)
		if got := s.Upkeep(); got != text {
			t.Errorf("got %q, want %q", got, text)
		}
	}
	want(nil, "")
	want(s.keepBack(), "recounting the store's references: 0% done")
	want(s.clearCounts(ctx), "recounting the store's references: 50% done")
	want(s.countHeld(ctx), "")
}

func TestARebuildSaysHowFarItHasCome(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, spacious(fs))
	defer kill(s)
	publish(t, s, 1, packages(t, 8))
	var seen []string
	var busy atomic.Bool
	fs.setHook(func(op, name string) error {
		if op == "read" && strings.HasSuffix(name, ".pack") && s.rebuilding.Load() && !busy.Swap(true) {
			seen = append(seen, s.Upkeep())
			busy.Store(false)
		}
		return nil
	})
	check(t, errors.Join(s.Sync(), s.rebuild()))
	if seen = slices.Compact(seen); len(seen) < 4 || seen[0] != "rebuilding the store's index: 0% done" || s.Upkeep() != "" {
		t.Errorf("it said %q, and then %q", seen, s.Upkeep())
	}
}

func TestWritesGoOnUntilTheOwnerIsReadyForARecount(t *testing.T) {
	t.Parallel()
	s, tr := open(t, onePack()), packages(t, 2)
	defer kill(s)
	publish(t, s, 1, tr)
	var warned []int64
	s.BeforeRecount(func(_ context.Context, objects int64) {
		warned = append(warned, objects)
		publish(t, s, 2, tr)
	})
	check(t, s.Collect(ctx))
	s.distrustCounts()
	check(t, s.Collect(ctx))
	if len(warned) != 1 || warned[0] != s.Stats().Objects || s.needsRecount() {
		t.Errorf("the warnings were of %d objects, and a recount is still due: %v", warned, s.needsRecount())
	}
}
