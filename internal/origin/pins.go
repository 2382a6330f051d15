package origin

import (
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// pins owns the store's refs of one kind whose trees the log names. It keeps each from before
// its entry is stored, until neither the log nor the state needs it.
type pins struct {
	store *store.Store
	kind  refs.Kind

	mu     sync.Mutex
	claims map[object.ID]*claim
}

// A claim covers a tree while its entry is on the way into the log.
type claim struct {
	holders   int
	until     uint64 // a log index
	notBefore time.Time
}

func newPins(s *store.Store, kind refs.Kind) *pins {
	return &pins{store: s, kind: kind, claims: map[object.ID]*claim{}}
}

// pin makes a whole tree durable. It stays at least until release is called.
func (p *pins) pin(tree object.ID) (release func(), err error) {
	return p.pinAll([]object.ID{tree}, 0)
}

// pinUntil makes whole trees durable, at least until the log has been applied as far as an index.
func (p *pins) pinUntil(until uint64, trees ...object.ID) error {
	release, err := p.pinAll(trees, until)
	release()
	return err
}

func (p *pins) pinAll(trees []object.ID, until uint64) (release func(), err error) {
	var added []refs.Ref
	var claims []*claim
	p.mu.Lock()
	for _, tree := range trees {
		if tree.IsZero() {
			continue
		}
		c := p.claimOf(tree)
		c.holders++
		c.until = max(c.until, until)
		claims = append(claims, c)
		added = append(added, refs.Hashed(p.kind, tree))
	}
	p.mu.Unlock()
	release = func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, c := range claims {
			c.holders--
		}
	}
	if len(added) == 0 {
		return release, nil
	}
	return release, p.store.AddRefs(added...)
}

// linger keeps a tree that is pinned now for a while longer.
func (p *pins) linger(tree object.ID, d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.claimOf(tree)
	c.notBefore = time.Now().Add(d)
}

// claimOf needs mu.
func (p *pins) claimOf(tree object.ID) *claim {
	if p.claims[tree] == nil {
		p.claims[tree] = new(claim)
	}
	return p.claims[tree]
}

// sweep removes the refs of trees that are neither claimed nor needed.
func (p *pins) sweep(applied uint64, needed func() (map[object.ID]bool, error)) error {
	// Whoever gave up a claim before this point has already put its entry where
	// needed will find it.
	var unclaimed []refs.Ref
	p.mu.Lock()
	for tree, c := range p.claims {
		if c.holders == 0 && c.until <= applied && !time.Now().Before(c.notBefore) {
			delete(p.claims, tree)
		}
	}
	for _, ref := range p.store.Refs(p.kind) {
		if p.claims[ref.Tree] == nil {
			unclaimed = append(unclaimed, ref)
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
	for _, ref := range unclaimed {
		p.mu.Lock()
		if !keep[ref.Tree] && p.claims[ref.Tree] == nil { // only a sweep deletes a claim
			err = errors.Join(err, p.store.RemoveRef(ref))
		}
		p.mu.Unlock()
	}
	return err
}
