package indexguard

import (
	"errors"
	"sync"
)

// Any request may add this fraction of a catalog's limit beside the others, which is 60,000 symlinks.
const smallGrowth = 25

// ErrCrowded is no verdict. A request that gets it may be tried again once others have ended.
var ErrCrowded = errors.New("other publishes of very many symlinks or indexes are under way")

// growing is the memory of the catalogs that large requests are making.
type growing struct {
	mu    sync.Mutex
	bytes int
}

// A Growth is one request's part of that.
type Growth struct {
	all   *growing
	bytes int
}

// NewGrowth returns one that must be released when its request ends.
func (g *Guard) NewGrowth() *Growth { return &Growth{all: &g.growing} }

// reach fails if a catalog, with its own bytes and those that it shares, has no room beside other requests'.
// It then releases all, so that of two which grow side by side one goes on.
func (g *Growth) reach(own, whole, most int) error {
	if g == nil || own <= most/smallGrowth {
		return nil
	}
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	others := g.all.bytes - g.bytes
	if others > 0 && others+whole > most {
		g.all.bytes, g.bytes = others, 0
		return ErrCrowded
	}
	g.bytes = max(g.bytes, own)
	g.all.bytes = others + g.bytes
	return nil
}

// Release gives its part back.
func (g *Growth) Release() {
	g.all.mu.Lock()
	defer g.all.mu.Unlock()
	g.all.bytes, g.bytes = g.all.bytes-g.bytes, 0
}
