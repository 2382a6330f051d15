package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/index"
)

// Only the index says which packs an erasure has yet to rewrite. If it is lost meanwhile, a rebuild
// brings the purged objects back as loose ones, perhaps without the nodes that led to them.
// Nothing tells them from the other loose objects, so all are purged.

// erasedKey is the catalog's key for the digest of the last withdrawals that were wholly erased.
const erasedKey = "erased-files"

// errAwaitsRepair says that a loose object may be either a purged one, or the last copy of one beneath a lost node.
var errAwaitsRepair = errors.New("the index was lost during the erasure, which can't end until the damaged versions are repaired or have expired")

// wasErased reports whether an erasure of just these withdrawals has ever ended.
func (er *eraser) wasErased(w takedown.Set) bool {
	return len(w) == 0 || bytes.Equal(er.catalog.Get(erasedKey), w.Digest())
}

func (er *eraser) noteErased(w takedown.Set) {
	if !er.wasErased(w) {
		_ = er.space.writeCatalog(er.catalog.Set, erasedKey, w.Digest()) // without it, a rebuild only purges more than it must
	}
}

// purgeRevived purges the loose objects, if an erasure was cut short. Like [eraser.purge] it heeds no lease.
// The collector must be kept out.
func (er *eraser) purgeRevived(ctx context.Context) error {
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
