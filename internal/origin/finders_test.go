package origin

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/origin/state"
)

func TestOnlyTwoTakedownsSearchAtOnce(t *testing.T) {
	g := &gateway{finders: semaphore.NewWeighted(findersAtOnce)}
	check(t, g.finders.Acquire(t.Context(), 2))
	waiting, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := g.giveOrder(waiting, upgrader, state.Takedown{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a third got %v", err)
	}
}
