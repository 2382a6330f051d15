package trust

import (
	"errors"

	"golang.org/x/mod/sumdb/note"

	"github.com/harborline/slipway/internal/base/fail"
)

// ErrAbandoned is a root that the origin signed but that a recovery went on
// without. An honest server that the recovery didn't reach may well offer one.
var ErrAbandoned = fail.As(fail.ErrUnavailable, "the origin has been recovered without it")

// Epoch returns how many recoveries came before the list's current key.
func (l KeyList) Epoch() uint64 { return Epoch(l.Current().First) }

// Toward returns the list that came after l on the way to a later one, which names more keys.
// That is all there in the later list, since each adds one key and closes the one before, unless
// a later recovery has given up versions from before this one. The next list's hash then shows the error.
func (l KeyList) Toward(later KeyList) KeyList {
	added := later.Keys[len(l.Keys)]
	if Epoch(added.First) <= l.Epoch() {
		return l.Rotate(added.Key, added.First-1)
	}
	next := l.Recover(added.Key, 0)
	copy(next.Keys, later.Keys[:len(l.Keys)])
	return next
}

// OpenKeyList verifies that the root key signed a list, wherever in the chain
// that belongs. A list of a later epoch is proof of a recovery all by itself.
func (c *Chain) OpenKeyList(signed []byte) (KeyList, error) {
	list, _, err := c.openKeyList(signed)
	return list, err
}

// Under returns a chain that verifies notes by a list from [Chain.OpenKeyList], which c need not reach. It has no notes of its own.
func (c *Chain) Under(list KeyList) *Chain {
	return &Chain{repository: c.repository, root: c.root, latest: list, notes: make([][]byte, list.Seq), online: verifiersOf(list.Keys)}
}

func (c *Chain) openKeyList(signed []byte) (KeyList, *note.Note, error) {
	var list KeyList
	opened, err := c.open(signed, &list, &list.Repository, c.root)
	if errors.Is(err, ErrUnknownKey) {
		err = corrupt("key list is not signed by the root key")
	}
	if err != nil {
		return KeyList{}, nil, err
	}
	return list, opened, nil
}

// abandoned reports whether a root was signed by a key that a recovery retired,
// with a number that was that key's until then.
func (c *Chain) abandoned(signed []byte, version uint64) bool {
	keys := c.latest.Keys
	for i, key := range keys[:len(keys)-1] {
		cutOff := version > key.Last && Epoch(version) == Epoch(key.First)
		if !cutOff || version >= keys[i+1].First { // a rotation passed that number on
			continue
		}
		if _, err := note.Open(signed, note.VerifierList(c.online[i])); err == nil {
			return true
		}
	}
	return false
}
