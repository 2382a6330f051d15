// Package possession keeps a hash from being enough to publish what is under embargo, since a release's checksums are often known before it.
package possession

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
)

const (
	// proofsLinger is how long an upload's proofs outlast it, for a retry under another id or another leader.
	proofsLinger = time.Minute
	// Fewer than minStageSearch objects are quicker sent again than looked for in the stages.
	minStageSearch = 16
)

// A Tracker knows which objects each publisher has shown that it has.
// A key that is held to some folders may use only the objects that are public, that it has sent, or that it may read in a stage. To it,
// all others are absent. What a node forgets costs only another upload.
type Tracker struct {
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

// New returns a Tracker that knows of no upload.
func New(s *store.Store, leases *lease.Table) *Tracker {
	return &Tracker{store: s, leases: leases, seed: maphash.MakeSeed(), uploads: map[string]map[string]*proofs{}}
}

// readsAll reports whether a grant can read every stage anyway.
func readsAll(g control.Grant) bool { return len(g.Prefixes) == 0 }

// Note records that an upload's publisher has some objects.
func (p *Tracker) Note(g control.Grant, upload string, ids ...object.ID) {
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

// NoteForwarded is note on a follower, which may lead before the upload ends.
func (p *Tracker) NoteForwarded(grants []control.Grant, upload string, ids []object.ID) {
	isSender := func(g control.Grant) bool {
		return strings.HasPrefix(upload, lease.UploadName(credential.Identity{Name: g.Name}, ""))
	}
	if i := slices.IndexFunc(grants, isSender); i >= 0 {
		p.Note(grants[i], upload, ids...)
	}
}

// mayUse reports whether an upload may refer to an object.
func (p *Tracker) mayUse(g control.Grant, upload string, id object.ID) bool {
	return readsAll(g) || p.isProven(g.Name, upload, id) || p.store.IsPublic(id)
}

func (p *Tracker) isProven(publisher, upload string, id object.ID) bool {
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

// ForgetEnded drops the proofs of uploads that are over, until ctx ends.
func (p *Tracker) ForgetEnded(ctx context.Context) {
	delay.Every(ctx, proofsLinger/4, func() {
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

// Hide clears held for the objects that an upload may not use, and notes the others.
func (p *Tracker) Hide(g control.Grant, upload string, ids []object.ID, held []bool, mayRead func(object.ID) bool) {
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
			p.Note(g, upload, id)
		}
	}
}

// For returns the store as one upload may read it.
func (p *Tracker) For(g control.Grant, upload string) Usable { return Usable{p, g, upload} }

// Usable is the store as one upload may read it.
type Usable struct {
	tracker *Tracker
	grant   control.Grant
	upload  string
}

// Get is for a patch, which could copy any of its bases.
func (u Usable) Get(ctx context.Context, id object.ID) (object.Object, error) {
	if !u.tracker.mayUse(u.grant, u.upload, id) {
		return object.Object{}, notInStore(id)
	}
	return u.tracker.store.Get(ctx, id)
}

// Load makes it a [manifest.Loader].
func (u Usable) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if !u.tracker.mayUse(u.grant, u.upload, id) {
		return nil, filecheck.Incomplete(notInStore(id))
	}
	return filecheck.Uploaded{Store: u.tracker.store}.Load(ctx, id)
}

func notInStore(id object.ID) error {
	return fail.As(fail.ErrNotFound, "object %s is not in this store", id)
}

// Only ends some changes with [control.ErrIncomplete] at a file that the upload may not use.
func (u Usable) Only(ctx context.Context, changes iter.Seq2[manifest.Change, error]) iter.Seq2[manifest.Change, error] {
	if readsAll(u.grant) {
		return changes
	}
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range changes {
			if err == nil && c.New.Kind == manifest.File {
				err = u.CheckFile(ctx, c)
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

// CheckFile is [Usable.Only] for one change that brings a file.
func (u Usable) CheckFile(ctx context.Context, c manifest.Change) error {
	for chunk, err := range manifest.Chunks(ctx, u, c.New, 0) {
		if err == nil && !u.tracker.mayUse(u.grant, u.upload, chunk.ID) {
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
