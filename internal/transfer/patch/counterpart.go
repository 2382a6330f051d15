package patch

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
)

// maxCandidates bounds the names that are looked at for each way of reading a name.
const maxCandidates = 64

var number = regexp.MustCompile(`[0-9]+`)

// counterparts finds, in the tree before a change, what a new path is a later
// version of. It goes by names alone.
type counterparts struct {
	before manifest.Tree
	dirs   map[string]manifest.Entry // by their new paths
}

func newCounterparts(before manifest.Tree) *counterparts {
	top := manifest.Entry{Kind: manifest.Dir, Tree: before.Root}
	return &counterparts{before, map[string]manifest.Entry{"": top}}
}

// find returns the entry of that kind which is most like path, or an Absent one.
func (c *counterparts) find(ctx context.Context, path string, kind manifest.Kind) (manifest.Entry, error) {
	parent, name := manifest.Split(path)
	dir, known := c.dirs[parent]
	if !known {
		var err error
		if dir, err = c.find(ctx, parent, manifest.Dir); err != nil {
			return dir, err
		}
		c.dirs[parent] = dir
	}
	if dir.Kind != manifest.Dir {
		return manifest.Entry{}, nil
	}
	same, err := c.before.Child(ctx, dir, name)
	if err != nil {
		return same, err
	}
	if same.Kind == kind {
		return same, nil
	}
	if plain := delta.WithoutHash(name); plain != name {
		return c.closest(ctx, dir, "", name, func(e manifest.Entry) bool {
			return e.Kind == kind && delta.WithoutHash(e.Name) == plain
		})
	}
	// Any number may be where the version begins to differ. The later, the closer the two.
	for _, place := range slices.Backward(number.FindAllStringIndex(name, -1)) {
		stem := name[:place[0]]
		found, err := c.closest(ctx, dir, stem, name, func(e manifest.Entry) bool {
			return e.Kind == kind && strings.IndexAny(e.Name[len(stem):], "0123456789") == 0
		})
		if err != nil {
			return found, err
		}
		if found.Kind != manifest.Absent {
			return found, nil
		}
	}
	return manifest.Entry{}, nil
}

// closest looks at the entries that begin with stem and are eligible. It returns
// the one that ends most like name, and of those the newest.
func (c *counterparts) closest(ctx context.Context, dir manifest.Entry, stem, name string, eligible func(manifest.Entry) bool) (best manifest.Entry, _ error) {
	seen := 0
	for e, err := range c.before.List(ctx, dir, stem) {
		if err != nil {
			return best, err
		}
		if seen == maxCandidates || !strings.HasPrefix(e.Name, stem) {
			break
		}
		seen++
		closer := cmp.Or(cmp.Compare(commonEnding(e.Name, name), commonEnding(best.Name, name)), cmp.Compare(e.Stamp, best.Stamp))
		if closer >= 0 && eligible(e) {
			best = e
		}
	}
	return best, nil
}

// commonEnding counts the characters, digits aside, with which both names end.
func commonEnding(a, b string) (count int) {
	for {
		a = strings.TrimRight(a, "0123456789")
		b = strings.TrimRight(b, "0123456789")
		if a == "" || b == "" || a[len(a)-1] != b[len(b)-1] {
			return count
		}
		a = a[:len(a)-1]
		b = b[:len(b)-1]
		count++
	}
}
