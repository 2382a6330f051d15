package serve

import (
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A key list can void a version that a server already holds. It is a thief's, or else the origin has lost it.

// maxVerdicts bounds the roots whose check is remembered, which saves a signature for each request.
const maxVerdicts = 4096

// A verdictKey is a signed root, and the length of the chain by which it was judged.
type verdictKey struct {
	note   object.ID
	keySeq uint64
}

// givenUp reports whether a recovery that this server has heard of went on without a version.
// It may be a thief's, and no takedown can name it.
func (v *versionGate) givenUp(version uint64) bool {
	chain := v.board.Chain()
	if chain.Seq() == 1 {
		return false
	}
	list := chain.Latest()
	return trust.Epoch(version) < list.Epoch() && !slices.ContainsFunc(list.Keys, func(k trust.OnlineKey) bool { return k.First <= version && version <= k.Last })
}

// cutOff reports whether a root's key was retired below it, and its number passed to another key.
func (v *versionGate) cutOff(root trust.SignedRoot) bool {
	chain := v.board.Chain()
	if chain.Seq() == 1 {
		return false
	}
	key := verdictKey{object.Sum(root.Note), chain.Seq()}
	cut, known := v.verdicts.Get(key)
	if !known {
		_, err := chain.OpenRoot(root.Note)
		cut = errors.Is(err, trust.ErrRetiredKey)
		v.verdicts.Add(key, cut)
	}
	return cut
}

// numberReused reports whether a root is cut off, and the origin has reached its number again.
// Until then it is served by that number, as it may be the last copy of a lost version.
func (v *versionGate) numberReused(root trust.SignedRoot) bool {
	if !v.cutOff(root) {
		return false
	}
	state := v.board.State()
	return root.Version <= state.Heartbeat.Version || (root.Version <= state.Newest.Version && !v.cutOff(state.Newest))
}

// offersFiles reports whether unpinned URLs may take files from a version.
func (v *versionGate) offersFiles(version uint64) bool {
	root, release, err := v.store.AcquireWhole(version)
	if err != nil {
		return !v.givenUp(version) // reading it will tell what is wrong
	}
	defer release()
	return !v.givenUp(version) && !v.cutOff(root)
}
