package origin

import (
	"context"
	"errors"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/spill"
)

func TestLargeCopiesTakeTurnsToSort(t *testing.T) {
	places := semaphore.NewWeighted(1)
	ended, end := context.WithCancel(t.Context())
	end() // so that a wait fails
	sort := func(ctx context.Context, size int) (*chargedSorter, error) {
		s := &chargedSorter{Sorter: spill.New(t.TempDir()), charge: func(int) error { return nil }, ctx: ctx, large: places}
		for range size >> 10 {
			if err := s.Add([]byte("key"), make([]byte, 1<<10)); err != nil {
				return s, err
			}
		}
		return s, nil
	}
	first, err := sort(t.Context(), 2*largeSort)
	check(t, err)
	small, err := sort(ended, largeSort/2)
	check(t, err)
	small.Close()
	second, err := sort(ended, 2*largeSort)
	if second.Close(); !errors.Is(err, context.Canceled) {
		t.Errorf("a second large one didn't wait: %v", err)
	}
	if first.Close(); !places.TryAcquire(1) {
		t.Error("its place wasn't given back")
	}
}
