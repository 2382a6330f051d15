package redirector

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// historyWait is how long a request for a missing package waits for the history to be whole.
	historyWait = 5 * time.Second
	// maxRelinked is how many versions are searched only because a symlink changed after them.
	maxRelinked = 8
)

var errNoHistory = errors.New("an older version may have this file, and can't be searched now")

// A history is the retained versions, with the names that each was the last to have. So a deleted package takes one lookup to find,
// and a name that never existed none. It costs 8 bytes for each deleted file.
type history struct {
	cache     *cache.Cache
	server    *serve.Server
	manifests *cache.Manifests
	offer     *offer
	seed      maphash.Seed
	past      atomic.Pointer[past]
}

// past never changes.
type past struct {
	versions []retained // newest first
	// through is the version up to which nothing is missing, or 0.
	through  uint64
	replaced chan struct{}
}

type retained struct {
	root trust.SignedRoot
	// next is the tree with which it has been compared, if compared is set.
	next     object.ID
	compared bool
	// lost has the hashes of the last names of the versioned files that next lacks, sorted.
	lost []uint64
	// relinked says that another symlink changed too, which can take any path away.
	relinked bool
	// expired says that no server has it any more, so an older version is compared with a newer one.
	expired bool
}

func newHistory(c *cache.Cache, server *serve.Server, manifests *cache.Manifests, offer *offer) *history {
	h := &history{cache: c, server: server, manifests: manifests, offer: offer, seed: maphash.MakeSeed()}
	h.past.Store(&past{replaced: make(chan struct{})})
	return h
}

func (h *history) newestFirst() []retained { return h.past.Load().versions }

// roots returns those of the retained versions, newest first.
func (h *history) roots() (roots []trust.SignedRoot) {
	for _, v := range h.newestFirst() {
		roots = append(roots, v.root)
	}
	return roots
}

// await returns once nothing is missing up to a version.
func (h *history) await(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, historyWait)
	defer cancel()
	for p := h.past.Load(); p.through < version; p = h.past.Load() {
		select {
		case <-p.replaced:
		case <-ctx.Done():
			return serve.Unavailable(errNoHistory)
		}
	}
	return nil
}

// find returns the newest version that is known to have lost the file at a path, or an absent entry.
func (h *history) find(ctx context.Context, file string) (from source, _ error) {
	name := maphash.String(h.seed, path.Base(file))
	relinked := 0
	for _, v := range h.newestFirst() {
		if _, lost := slices.BinarySearch(v.lost, name); !lost {
			if !v.relinked || relinked == maxRelinked {
				continue
			}
			relinked++
		}
		root, err := h.offer.root(ctx, v.root.Version)
		if errors.Is(err, errExpired) {
			continue
		}
		if err == nil {
			from.entry, err = h.manifests.Find(ctx, root, file)
		}
		if from.root = root; err != nil || from.entry.Kind == manifest.File {
			return from, err
		}
	}
	return source{}, nil
}

// run follows the offer until ctx ends.
func (h *history) run(ctx context.Context) {
	listed := false // every version below the newest that it has
	h.offer.follow(ctx, func(root trust.SignedRoot) (whole bool) {
		listed, whole = h.update(ctx, root, listed)
		return whole
	})
}

// update brings the history up to a version, and publishes each step.
func (h *history) update(ctx context.Context, newest trust.SignedRoot, wasListed bool) (listed, whole bool) {
	s := h.cache.Session()
	if s == nil {
		return false, false
	}
	versions, listed := h.list(ctx, newest, wasListed)
	whole = listed
	signed := h.server.Board.State().Checkpoint
	next := &versions[0]
	for i := 1; i < len(versions); i++ {
		v := &versions[i]
		switch {
		case v.expired:
		case isOver(v.root, versions[i-1].root, signed):
			*v = retained{root: v.root}
		case !v.compared || v.next != next.root.Tree:
			if err := h.compare(ctx, s, v, next.root.Tree); err != nil {
				h.noteExpiry(ctx, v)
				h.noteExpiry(ctx, next)
				whole = whole && v.expired
			}
			h.publish(versions, h.past.Load().through)
		}
		if !v.expired {
			next = v
		}
	}
	through := h.past.Load().through
	if whole {
		through = newest.Version
	}
	for i := len(versions) - 1; i > 0; i-- {
		if v := versions[i].root; isOver(v, versions[i-1].root, signed) && !signed.Keeps(v.Version) {
			versions = slices.Delete(versions, i, i+1)
		}
	}
	h.publish(versions, through)
	return listed, whole
}

func (h *history) noteExpiry(ctx context.Context, v *retained) {
	if _, err := h.offer.root(ctx, v.root.Version); errors.Is(err, errExpired) {
		*v = retained{root: v.root, expired: true}
	}
}

func (h *history) publish(versions []retained, through uint64) {
	close(h.past.Swap(&past{versions: slices.Clone(versions), through: through, replaced: make(chan struct{})}).replaced)
}

// isOver reports whether a version is past the longest that holds can keep it. A tag may still, but gives no file to a URL without a version.
func isOver(root, next trust.SignedRoot, signed *checkpoint.Checkpoint) bool {
	superseded := signed.PublishedAt(next.Root)
	for _, tag := range signed.TagsOf(root.Version) {
		if tag.Until != 0 {
			superseded = tag.Until
		}
	}
	return time.Since(time.Unix(superseded+1, 0)) > 2*root.Retention
}

// list returns the known versions with a newer one, and any that the servers have between them. It reports whether it saw them all.
func (h *history) list(ctx context.Context, newest trust.SignedRoot, wasListed bool) (versions []retained, listed bool) {
	versions = slices.Clone(h.newestFirst())
	add := func(root trust.SignedRoot) (known bool) {
		i, known := slices.BinarySearchFunc(versions, root.Version, func(v retained, version uint64) int { return cmp.Compare(version, v.root.Version) })
		if !known {
			versions = slices.Insert(versions, i, retained{root: root})
		}
		return known
	}
	if add(newest) && wasListed || wasListed && newest.Parent == versions[1].root.ID() {
		return versions, true
	}
	s, err := h.cache.Reader().At(ctx, newest.Version)
	if err != nil {
		return versions, false
	}
	defer s.Close()
	for root, err := range s.Retained(ctx) {
		if err != nil {
			return versions, false
		}
		if add(root) && wasListed && root.Version < newest.Version {
			break
		}
	}
	return versions, true
}

func (h *history) compare(ctx context.Context, s *session.Session, v *retained, next object.ID) error {
	compared := retained{root: v.root, next: next, compared: true}
	for change, err := range s.DiffTrees(ctx, v.root.Tree, next) {
		switch {
		case err != nil:
			return err
		case change.Old.Kind == manifest.Absent, change.Old.Kind == manifest.Dir:
		case filename.IsVersioned(change.Path):
			compared.lost = append(compared.lost, maphash.String(h.seed, path.Base(change.Path)))
		case change.Old.Kind == manifest.Symlink:
			compared.relinked = true
		}
	}
	slices.Sort(compared.lost)
	*v = compared
	return nil
}
