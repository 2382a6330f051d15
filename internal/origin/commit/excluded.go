package commit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// quickSearch is how many paths any request may look at, in about 20 ms.
	quickSearch = 10_000
	// maxExcluded is twice what a warning names.
	maxExcluded  = 1000
	keptSearches = 64
)

// Searches remembers which published paths some patterns match, for sources that have no last publish to go by.
// The same job runs again and again, and each run then looks only at what has changed. It is safe for concurrent use.
type Searches struct {
	last *lru.Cache[[sha256.Size]byte, matches]
	// Long searches go one at a time, and seldom, since a job may have other patterns at each run.
	isBusy atomic.Bool
	long   *rate.Limiter
}

// matches are the outermost excluded paths in a folder. They never change.
type matches struct {
	folder object.ID
	paths  pathSet
	isCut  bool // there were more
}

// NewSearches returns one that knows nothing.
func NewSearches() *Searches {
	last, _ := lru.New[[sha256.Size]byte, matches](keptSearches) // fails only for a size below 1
	return &Searches{last: last, long: rate.NewLimiter(rate.Every(time.Minute), 4)}
}

var errLongSearch = errors.New("the search is a long one")

// FindExcluded comes before any turn, since it may take seconds. It finds what the warning about
// excluded paths is to name in a version's tree. If it can't, the request's notes say so.
func (c *Commit) FindExcluded(ctx context.Context, searches *Searches, head object.ID) {
	given := c.intent.Exclusions
	if given == nil || !given.Unremembered {
		return
	}
	folder, err := manifest.Tree{Nodes: c.nodes, Root: head}.Folder(ctx, string(c.Scope))
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", c.Scope, given.Patterns, given.Files))
	last, _ := searches.last.Get(key)
	if last.isCut && len(last.paths) < maxExcluded/2 {
		last = matches{}
	}
	if err == nil {
		last, err = c.updateMatches(ctx, searches, last, folder)
	}
	if c.unsearched = err != nil; err == nil {
		searches.last.Add(key, last)
		c.excluded = slices.SortedFunc(maps.Keys(last.paths), manifest.ComparePaths)
	} else if !errors.Is(err, errLongSearch) && ctx.Err() == nil { // its tree may have expired
		searches.last.Remove(key)
	}
}

func (c *Commit) updateMatches(ctx context.Context, searches *Searches, last matches, folder object.ID) (matches, error) {
	next := matches{folder: folder, paths: pathSet{}, isCut: last.isCut}
	maps.Copy(next.paths, last.paths)
	patterns := c.newFilter(new(pathlist.Budget), *c.intent.Exclusions, manifest.Tree{})
	seen := 0
	for change, err := range manifest.ParallelDiff(ctx, c.nodes, last.folder, folder) {
		if err != nil {
			return matches{}, err
		}
		if seen++; seen == quickSearch+1 {
			if !searches.isBusy.CompareAndSwap(false, true) {
				return matches{}, errLongSearch
			}
			defer searches.isBusy.Store(false)
			if !searches.long.Allow() {
				return matches{}, errLongSearch
			}
		}
		path := manifest.Join(string(c.Scope), change.Path)
		if delete(next.paths, path); change.New.Kind == manifest.Absent {
			continue
		}
		excluded, err := patterns.outermost(ctx, path, change.New.Kind == manifest.Dir)
		if err != nil {
			return matches{}, err
		}
		if excluded == path && len(next.paths) == maxExcluded {
			next.isCut = true
		} else if excluded == path {
			next.paths[path] = true
		}
	}
	return next, nil
}
