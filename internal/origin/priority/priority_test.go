package priority

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func records(count, size int) Records {
	record := object.Record{Data: make([]byte, size)}
	return func(yield func(object.Record, error) bool) {
		for range count {
			if !yield(record, nil) {
				return
			}
		}
	}
}

func count(records Records) (n int) {
	for _, err := range records {
		if err == nil {
			n++
		}
	}
	return n
}

func TestAStageWaitsInProportionToAVersionsBytes(t *testing.T) {
	for chunks, want := range map[int]time.Duration{1: 0, 20: 500 * time.Millisecond, 200: maxAhead} {
		testnet.Bubble(t, func(t *testing.T) {
			g := NewGate()
			began := time.Now()
			passed := count(g.First(records(chunks, 50_000))) + count(g.Last(t.Context(), records(2, Step)))
			if waited := time.Since(began); waited != want || passed != chunks+2 {
				t.Errorf("after %d chunks, %d records passed in %v, want %v", chunks, passed, waited, want)
			}
		})
	}
}

func TestAnEndlessVersionLeavesStagesHalfOfTheTime(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		g := NewGate()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() {
			for chunk := records(1, 200_000); delay.For(ctx, 10*time.Millisecond); {
				count(g.First(chunk))
			}
		}()
		var moving, longest time.Duration
		for ; delay.For(ctx, time.Millisecond); moving += time.Millisecond {
			began := time.Now()
			g.Wait(ctx)
			longest = max(longest, time.Since(began))
		}
		if moving < 29*time.Second || moving > 31*time.Second || longest > 2*maxAhead+time.Second/5 {
			t.Errorf("a stage moved for %v of a minute, and waited for up to %v", moving, longest)
		}
	})
}
