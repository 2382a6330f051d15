package missed

import (
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A History is what any server can tell of the versions that led to a recovered origin's head.
type History struct {
	Keys trust.KeyList
	// Checkpoint may be nil. The keys' ranges then stand in for it, though they can cover versions that were missed.
	Checkpoint *checkpoint.Checkpoint
}

// FirstOf returns the first number of an epoch.
func FirstOf(epoch uint64) uint64 { return epoch*trust.EpochSize + 1 }

// Wants reports whether no recovery is known to have turned an epoch's last versions down.
// That is for those up to the first which the head descends from. Later ones judged later versions.
func (h History) Wants(epoch uint64) bool {
	for next := epoch + 1; next <= h.Keys.Epoch(); next++ {
		recovery := h.Checkpoint.Recovery(next)
		if recovery.Stamp == 0 {
			continue
		}
		if !recovery.WantsMissed {
			return false
		}
		if h.Keys.Before(FirstOf(next+1)) >= FirstOf(next) {
			break
		}
	}
	return epoch < h.Keys.Epoch()
}

// LastKept returns the highest number up to a limit that is known to have led to the head,
// and whether a recovery left out files of that version.
func (h History) LastKept(limit uint64) (kept uint64, pruned bool) {
	for epoch := h.Keys.Epoch(); epoch > trust.Epoch(limit); epoch = trust.Epoch(kept) {
		recovery := h.Checkpoint.Recovery(epoch)
		kept = h.Keys.Before(FirstOf(epoch))
		if recovery.LacksFrom != 0 {
			kept = min(kept, recovery.LacksFrom-1)
		}
		if kept <= limit {
			return kept, recovery.Pruned
		}
	}
	return h.Keys.Before(limit + 1), false
}

// LedToHead reports whether a version did. Its number alone can't tell, since a recovery may have kept another root under it.
func (h History) LedToHead(number uint64, root object.ID) bool {
	if named, found := h.Checkpoint.RootOf(number); found {
		return named == root
	}
	kept, _ := h.LastKept(number)
	return kept == number
}

// HasAllOf is LedToHead, unless a recovery left out files of the version.
func (h History) HasAllOf(number uint64, root object.ID) bool {
	kept, pruned := h.LastKept(number)
	return h.LedToHead(number, root) && (kept != number || !pruned)
}
