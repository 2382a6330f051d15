package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
)

// Only the index says which packs an erasure has yet to rewrite. If it is lost meanwhile, a rebuild
// brings the shredded objects back as loose ones, perhaps without the nodes that led to them.
// Nothing tells them from the other loose objects, so all are shredded.

// erasedKey is the catalog's key for the digest of the last withdrawals that were wholly erased.
const erasedKey = "erased-files"

// errAwaitsRepair says that a loose object may be either a shredded one, or the last copy of one beneath a lost node.
var errAwaitsRepair = errors.New("the index was lost during the erasure, which can't end until the damaged versions are repaired or have expired")

func (w withdrawals) digest() []byte {
	encoded, _ := json.Marshal(w) // which can't fail, and sorts the keys
	sum := object.Sum(encoded)
	return sum[:]
}

// wasErased reports whether an erasure of just these withdrawals has ever ended.
func (er *eraser) wasErased(w withdrawals) bool {
	return len(w) == 0 || bytes.Equal(er.catalog.Get(erasedKey), w.digest())
}

func (er *eraser) noteErased(w withdrawals) {
	if !er.wasErased(w) {
		_ = er.space.writeCatalog(er.catalog.Set, erasedKey, w.digest()) // without it, a rebuild only shreds more than it must
	}
}

// shredRevived shreds the loose objects, if an erasure was cut short. Like [eraser.shred] it heeds no lease.
// The collector must be kept out.
func (er *eraser) shredRevived(ctx context.Context) error {
	er.entries.mu.Lock()
	er.entries.erasure.cutShort = er.entries.erasure.cutShort && len(er.entries.withdrawals()) > 0
	due := er.entries.erasure.cutShort
	counted := er.entries.isFullyCounted()
	er.entries.mu.Unlock()
	if !due {
		return nil
	}
	if !counted {
		return errAwaitsRepair
	}
	err := er.index.Each(func(item index.Item) error {
		if item.Refs > 0 || item.Sealed {
			return ctx.Err()
		}
		err := er.freeNow(item.ID, false, nil, (*packFile).markToErase)
		_ = er.checkpoints.checkpointIfDue() // with no room for one, go on in memory
		return err
	})
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	er.entries.erasure.cutShort = err != nil
	return err
}
