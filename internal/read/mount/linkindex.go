package mount

import (
	"context"
	"fmt"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/symlinks"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// timedVersions is how many versions' [symlinks.Times] are kept, at about 25 bytes a symlink each.
const timedVersions = 64

// refusalWait is how long a diff may stand still after a server has refused it a node.
const refusalWait = 800 * time.Millisecond

// linkIndex knows each version's symlinks, so that a file's time can be no earlier than
// that of any symlink that leads to it.
//
// The kernel follows symlinks itself, so the mount can't tell which were on a path's way,
// as HTTP can. It reads all of one version's folders instead, and from then on the diffs.
type linkIndex struct {
	byTree  *lru.Cache[object.ID, symlinks.Times]
	reading singleflight.Group // by tree, so that all who wait share a failure too

	mu    sync.Mutex
	tree  object.ID      // the last that was read
	links symlinks.Set   // of that tree
	times symlinks.Times // of those links
}

func newLinkIndex() *linkIndex {
	byTree, _ := lru.New[object.ID, symlinks.Times](timedVersions) // fails only for a size below 1
	return &linkIndex{byTree: byTree, links: symlinks.Set{}}
}

func (x *linkIndex) timesOf(ctx context.Context, s *session.Session) (symlinks.Times, error) {
	tree := s.Root().Tree
	if times, ok := x.byTree.Get(tree); ok {
		return times, nil
	}
	times, err, _ := x.reading.Do(tree.String(), func() (any, error) { return x.moveTo(ctx, s) })
	if err != nil {
		return nil, fmt.Errorf("find the version's symlinks: %w", err)
	}
	return times.(symlinks.Times), nil
}

func (x *linkIndex) moveTo(ctx context.Context, s *session.Session) (symlinks.Times, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	// A server that lacks the last version is likely to have this one whole, and those that have both may be silent.
	diffing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var refused atomic.Bool
	stalled := time.AfterFunc(math.MaxInt64, giveUp)
	defer stalled.Stop()
	onRefusal := func(fetch.Source) {
		if !refused.Swap(true) {
			stalled.Reset(refusalWait)
		}
	}
	err := x.read(fetch.OnRefusal(diffing, onRefusal), s, x.tree, func() {
		stalled.Stop()
		refused.Store(false)
	})
	if err != nil && (refused.Load() || diffing.Err() != nil) {
		err = x.read(ctx, s, object.ID{}, func() {})
	}
	if err == nil {
		x.byTree.Add(s.Root().Tree, x.times)
	}
	return x.times, err
}

// read moves the index to a session's tree from base, which is x.tree or the empty tree.
// A failure changes nothing.
func (x *linkIndex) read(ctx context.Context, s *session.Session, base object.ID, advanced func()) error {
	var removed []string
	added := symlinks.Set{}
	for change, err := range s.DiffStamps(ctx, base, s.Root().Tree) {
		if err != nil {
			return err
		}
		advanced()
		switch {
		case change.New.Kind == manifest.Symlink:
			added.Add(change.Path, change.New)
		case change.Old.Kind == manifest.Symlink:
			removed = append(removed, change.Path)
		}
	}

	x.tree = s.Root().Tree
	if base.IsZero() {
		clear(x.links)
	} else if len(removed)+len(added) == 0 {
		return nil
	}
	for _, path := range removed {
		delete(x.links, path)
	}
	maps.Copy(x.links, added)
	x.times = x.links.Times()
	return nil
}
