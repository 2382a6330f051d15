package bulletin

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

func numbered(i int) (id object.ID) {
	binary.BigEndian.PutUint32(id[:], uint32(i))
	return id
}

func TestAFollowerHearsOfEachArrivalOnceOrOfTheLatestIfItIsSlow(t *testing.T) {
	b := new(Board)
	_, seen, added := b.arrivals.since(0)
	b.Arrived(numbered(0))
	select {
	case <-added:
	default:
		t.Fatal("the follower was not woken")
	}
	hints, seen, _ := b.arrivals.since(seen)
	if !slices.Equal(hints, []object.Hint{numbered(0).Hint()}) {
		t.Errorf("it heard of %v", hints)
	}

	const last = 3 * wire.MaxHints
	for i := 1; i <= last; i++ {
		b.Arrived(numbered(i))
	}
	hints, seen, _ = b.arrivals.since(seen)
	if len(hints) != wire.MaxHints || hints[0] != numbered(last-wire.MaxHints+1).Hint() || hints[len(hints)-1] != numbered(last).Hint() {
		t.Errorf("it heard of %d, from %v", len(hints), hints[0])
	}
	if hints, _, _ = b.arrivals.since(seen); len(hints) > 0 {
		t.Errorf("it heard of %d again", len(hints))
	}

	b.arrivals.supersede()
	if hints, _, _ = b.arrivals.since(0); len(hints) > 0 {
		t.Errorf("a new follower heard of %d that a whole version covers", len(hints))
	}
}
