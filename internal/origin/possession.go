package origin

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/store"
)

const (
	// proofsLinger is how long an upload's proofs outlast it, for a retry under another id or another leader.
	proofsLinger = time.Minute
	// Fewer than minStageSearch objects are quicker sent again than looked for in the stages.
	minStageSearch = 16
)

// possession keeps a hash from being enough to publish what is under embargo, since a release's checksums are often known before it.
// A key that is held to some folders may use only the objects that are public, that it has sent, or that it may read in a stage. To it,
// all others are absent. What a node forgets costs only another upload.
type possession struct {
	store  *store.Store
	leases *lease.Table
	seed   maphash.Seed

	mu      sync.RWMutex
	uploads map[string]map[string]*proofs // by publisher, and then by upload
}

// proofs are hashes of the IDs of one upload's objects, at about 20 bytes each.
type proofs struct {
	objects map[uint64]struct{}
	added   time.Time
}

func newPossession(r *replica) *possession {
	return &possession{store: r.store, leases: r.leases, seed: maphash.MakeSeed(), uploads: map[string]map[string]*proofs{}}
}

// readsAll reports whether a grant can read every stage anyway.
func readsAll(g control.Grant) bool { return len(g.Prefixes) == 0 }

// note records that an upload's publisher has some objects.
func (p *possession) note(g control.Grant, upload string, ids ...object.ID) {
	if readsAll(g) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.uploads[g.Name] == nil {
		p.uploads[g.Name] = map[string]*proofs{}
	}
	own := p.uploads[g.Name][upload]
	if own == nil {
		own = &proofs{objects: map[uint64]struct{}{}}
		p.uploads[g.Name][upload] = own
	}
	own.added = time.Now()
	for _, id := range ids {
		own.objects[maphash.Comparable(p.seed, id)] = struct{}{}
	}
}

// noteForwarded is note on a follower, which may lead before the upload ends.
func (p *possession) noteForwarded(grants []control.Grant, upload string, ids []object.ID) {
	isSender := func(g control.Grant) bool {
		return strings.HasPrefix(upload, lease.UploadName(credential.Identity{Name: g.Name}, ""))
	}
	if i := slices.IndexFunc(grants, isSender); i >= 0 {
		p.note(grants[i], upload, ids...)
	}
}

// mayUse reports whether an upload may refer to an object.
func (p *possession) mayUse(g control.Grant, upload string, id object.ID) bool {
	return readsAll(g) || p.isProven(g.Name, upload, id) || p.store.IsPublic(id)
}

func (p *possession) isProven(publisher, upload string, id object.ID) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	hash := maphash.Comparable(p.seed, id)
	has := func(some *proofs) bool {
		_, found := some.objects[hash]
		return found
	}
	if own := p.uploads[publisher][upload]; own != nil && has(own) {
		return true
	}
	for _, other := range p.uploads[publisher] {
		if has(other) {
			return true
		}
	}
	return false
}

// forgetEnded drops the proofs of uploads that are over, until ctx ends.
func (p *possession) forgetEnded(ctx context.Context) {
	every(ctx, proofsLinger/4, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		maps.DeleteFunc(p.uploads, func(_ string, uploads map[string]*proofs) bool {
			maps.DeleteFunc(uploads, func(name string, own *proofs) bool {
				return time.Since(own.added) > proofsLinger && !p.leases.Unfinished(name)
			})
			return len(uploads) == 0
		})
	})
}

// hide clears held for the objects that an upload may not use, and notes the others.
func (p *possession) hide(g control.Grant, upload string, ids []object.ID, held []bool, mayRead func(object.ID) bool) {
	if readsAll(g) {
		return
	}
	var doubtful []int
	for i, id := range ids {
		if held[i] && !p.mayUse(g, upload, id) {
			doubtful = append(doubtful, i)
		}
	}
	for _, i := range doubtful {
		held[i] = len(doubtful) >= minStageSearch && mayRead(ids[i])
	}
	for i, id := range ids {
		if held[i] {
			p.note(g, upload, id)
		}
	}
}

// usableObjects is the store as one upload may read it.
type usableObjects struct {
	*possession
	grant  control.Grant
	upload string
}

// Get is for a patch, which could copy any of its bases.
func (u usableObjects) Get(ctx context.Context, id object.ID) (object.Object, error) {
	if !u.mayUse(u.grant, u.upload, id) {
		return object.Object{}, notInStore(id)
	}
	return u.store.Get(ctx, id)
}

func (u usableObjects) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if !u.mayUse(u.grant, u.upload, id) {
		return nil, filecheck.Incomplete(notInStore(id))
	}
	return filecheck.Uploaded{Store: u.store}.Load(ctx, id)
}

func notInStore(id object.ID) error {
	return fail.As(fail.ErrNotFound, "object %s is not in this store", id)
}

// only ends some changes with [control.ErrIncomplete] at a file that the upload may not use.
func (u usableObjects) only(ctx context.Context, changes changeSeq) changeSeq {
	if readsAll(u.grant) {
		return changes
	}
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range changes {
			if err == nil && c.New.Kind == manifest.File {
				err = u.checkFile(ctx, c)
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

func (u usableObjects) checkFile(ctx context.Context, c manifest.Change) error {
	for chunk, err := range manifest.Chunks(ctx, u, c.New, 0) {
		if err == nil && !u.mayUse(u.grant, u.upload, chunk.ID) {
			err = notInStore(chunk.ID)
		}
		if errors.Is(err, fail.ErrNotFound) {
			err = filecheck.Incomplete(err)
		}
		if err != nil {
			return fmt.Errorf("%q: %w", c.Path, err)
		}
	}
	return nil
}

// checkFiles checks that the publisher has the content of some of its changes, and that their hashes are right.
func (p *publication) checkFiles(ctx context.Context, changes changeSeq) error {
	if p.Stage != "" {
		p.replicator.Priority.Yield(ctx)
	}
	return p.checker.CheckFiles(ctx, usableObjects{p.possession, p.grant, p.upload}.only(ctx, changes))
}
