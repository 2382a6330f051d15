package fence

import (
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

// MetaKey holds a [Notice] in the store's metadata.
const MetaKey = "fence"

// A Notice keeps the key list of the latest recovery that a server has heard of, and is not part of.
// The list stays out of the server's chain, since that recovery may yet be abandoned.
type Notice struct {
	store *store.Store
	root  *trust.Chain

	saving sync.Mutex
	latest atomic.Pointer[signedList]
}

type signedList struct {
	trust.KeyList
	note []byte
}

// OpenNotice restores what an earlier run had heard. Any of the repository's chains will do.
func OpenNotice(objects *store.Store, root *trust.Chain) *Notice {
	n := &Notice{store: objects, root: root}
	note, _ := objects.Meta(MetaKey) // the store is open
	if list, err := root.OpenKeyList(note); err == nil {
		n.latest.Store(&signedList{list, note})
	}
	return n
}

// Take keeps a signed key list if it is of a later epoch than own, and the newest so far.
// It reports whether it did. A list that can't be saved is kept in memory despite the error.
func (n *Notice) Take(note []byte, own uint64) (isNew bool, _ error) {
	list, err := n.root.OpenKeyList(note)
	if err != nil || list.Epoch() <= own {
		return false, err
	}
	n.saving.Lock()
	defer n.saving.Unlock()
	if known := n.latest.Load(); known != nil && (known.Epoch() > list.Epoch() || (known.Epoch() == list.Epoch() && known.Seq >= list.Seq)) {
		return false, nil
	}
	n.latest.Store(&signedList{list, note})
	return true, n.store.SetMeta(MetaKey, note)
}

// After returns the list, if it is of a later epoch than own, and otherwise nil.
func (n *Notice) After(own uint64) []byte {
	if known := n.latest.Load(); known != nil && known.Epoch() > own {
		return known.note
	}
	return nil
}
