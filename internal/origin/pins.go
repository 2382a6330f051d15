package origin

import (
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// pins keeps the trees that log entries name, from before an entry is stored
// until its version is in the store or it is known never to commit.
type pins struct {
	store *store.Store

	mu     sync.Mutex
	claims map[object.ID]*claim
}

// A claim covers a tree while its entry is on the way into the log.
type claim struct {
	holders int
	until   uint64 // a log index
}

func newPins(s *store.Store) *pins { return &pins{store: s, claims: map[object.ID]*claim{}} }

// pin makes a whole tree durable. It stays at least until release is called and
// the log has been applied as far as index until.
func (p *pins) pin(tree object.ID, until uint64) (release func(), err error) {
	if tree.IsZero() {
		return func() {}, nil
	}
	p.mu.Lock()
	c := p.claims[tree]
	if c == nil {
		c = new(claim)
		p.claims[tree] = c
	}
	c.holders++
	c.until = max(c.until, until)
	p.mu.Unlock()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		c.holders--
	}, p.store.Pin(tree.String(), tree)
}

// sweep removes the pins of trees that are neither claimed nor needed.
func (p *pins) sweep(applied uint64, needed func() (map[object.ID]bool, error)) error {
	// Whoever gave up a claim before this point has already put its entry where
	// needed will find it.
	var unclaimed []object.ID
	p.mu.Lock()
	for tree, c := range p.claims {
		if c.holders == 0 && c.until <= applied {
			delete(p.claims, tree)
		}
	}
	for _, tree := range p.store.Pins() {
		if p.claims[tree] == nil {
			unclaimed = append(unclaimed, tree)
		}
	}
	p.mu.Unlock()
	if len(unclaimed) == 0 {
		return nil
	}
	keep, err := needed()
	if err != nil {
		return err
	}
	for _, tree := range unclaimed {
		p.mu.Lock()
		if !keep[tree] && p.claims[tree] == nil { // only a sweep deletes a claim
			err = errors.Join(err, p.store.Unpin(tree.String()))
		}
		p.mu.Unlock()
	}
	return err
}
