package origin

import (
	"context"
	"errors"
	"path"
	"sort"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
)

// NeverFilled reports whether no version has had anything in a folder. Only
// then can its files keep their source's times, which may be older than those of
// whatever a client last fetched from the same paths.
func (s commitStore) NeverFilled(ctx context.Context, dir string) (_ bool, err error) {
	roots := view(s.replica, (*state.State).Roots)
	if len(roots) == 0 {
		return true, nil
	}
	head := roots[len(roots)-1].Version
	if trust.Epoch(head) > 0 { // nothing says what the versions held that a recovery lost
		return false, nil
	}
	after := func(version uint64) []trust.SignedRoot {
		return roots[sort.Search(len(roots), func(i int) bool { return roots[i].Version > version }):]
	}
	// The record is read once for all of a request's folders, and then only later versions need looking at.
	seen, someExpired := s.unfilled[dir], head != uint64(len(roots))
	if someExpired || s.lookups > manyLookups {
		if s.histories == nil || head-s.recorded != uint64(len(after(s.recorded))) { // or a version has come and gone since
			if s.histories, err = s.readFolderHistories(ctx); err != nil {
				return false, err
			}
			s.recorded = head
		}
		if s.histories.neverFilled(dir) {
			seen = max(seen, s.recorded-1)
		} else if someExpired {
			return false, nil
		}
	}
	for _, root := range after(seen) {
		s.lookups++
		tree := manifest.Tree{Nodes: commit.Retained(s.replica.store.Nodes()), Root: root.Tree}
		_, entry, err := tree.Resolve(ctx, dir)
		if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
			continue
		}
		if err != nil {
			return false, err
		}
		if entry.Kind == manifest.Dir && !entry.Tree.IsZero() {
			return false, nil
		}
	}
	s.unfilled[dir] = head
	return true, nil
}

// manyLookups of folders in versions take about 20 ms.
const manyLookups = 20_000

// maxFolderHistories bounds the folders of one request whose past is looked up, in about 30 MB.
const maxFolderHistories = 1 << 19

// folderHistories is what the audit log says of a request's folders, by the
// hash of their paths. Nothing is known of a folder that it lacks.
type folderHistories map[object.ID]folderHistory

type folderHistory struct {
	named   bool // an act has made it
	changed bool // another has removed or replaced it, so it may have been a symlink
	filled  bool // an act has named something in it
}

// neverFilled reports whether no path beneath dir has ever been served.
func (h folderHistories) neverFilled(dir string) bool {
	if own, known := h[object.Sum([]byte(dir))]; !known || own.filled {
		return false
	}
	for ; dir != ""; dir = parentOf(dir) {
		if h[object.Sum([]byte(dir))].changed {
			return false
		}
	}
	return true
}

func parentOf(name string) string {
	if dir := path.Dir(name); dir != "." {
		return dir
	}
	return ""
}

// readFolderHistories reads the whole record.
func (p *publication) readFolderHistories(ctx context.Context) (folderHistories, error) {
	histories := folderHistories{}
	for c, err := range p.changes(ctx) {
		if err != nil {
			return nil, err
		}
		// A folder is known only if all those above it are.
		var missing []object.ID
		for dir := c.Path; dir != "" && c.New.Kind != manifest.Absent; {
			dir = parentOf(dir)
			id := object.Sum([]byte(dir))
			if _, known := histories[id]; known {
				break
			}
			missing = append(missing, id)
		}
		if len(histories)+len(missing) > maxFolderHistories {
			break
		}
		for _, id := range missing {
			histories[id] = folderHistory{}
		}
	}

	current := p.replica.record()
	defer p.replica.holdRecord(current)()
	complete, err := record.EachPath(ctx, p.replica.store, current, func(name string) {
		histories.update(name, func(h *folderHistory) {
			h.changed = h.named
			h.named = true
		})
		histories.update(parentOf(name), func(h *folderHistory) { h.filled = true })
	})
	switch {
	case errors.Is(err, fail.ErrCorrupt):
		return nil, awaitRepair(err)
	case err != nil:
		return nil, err
	case !complete:
		clear(histories)
	}
	return histories, nil
}

func (h folderHistories) update(dir string, change func(*folderHistory)) {
	id := object.Sum([]byte(dir))
	if history, known := h[id]; known {
		change(&history)
		h[id] = history
	}
}
