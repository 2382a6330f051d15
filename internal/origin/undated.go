package origin

import (
	"math"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
)

// undatedToKey holds, in the store's metadata, the first head that the node had under a release which writes it.
// Later versions were all made by releases that remember the dates of apt's suites.
const undatedToKey = "undated-to"

// maxUndated is as far as the releases that remembered none looked back.
const maxUndated = 1000

func (r *replica) undatedTo() (version uint64, isNoted bool) {
	text, _ := r.store.Meta(undatedToKey) // the store is open
	version, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return math.MaxUint64, false
	}
	return version, true
}

func (r *replica) noteUndated(head uint64) {
	if _, isNoted := r.undatedTo(); !isNoted && view(r, (*state.State).AtVersion9) {
		_ = r.store.SetMeta(undatedToKey, strconv.AppendUint(nil, head, 10)) // the next call tries again
	}
}

func (s commitStore) Undated() (trees []object.ID) {
	last, _ := s.replica.undatedTo()
	for _, root := range slices.Backward(view(s.replica, (*state.State).Roots)) {
		if root.Version <= last && len(trees) < maxUndated {
			trees = append(trees, root.Tree)
		}
	}
	return trees
}
