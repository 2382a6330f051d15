package redirector

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
	"iter"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// historyWait is how long a request for a missing package waits for the history to be whole, and how long it searches that.
	historyWait = 5 * time.Second
	// versionWait is how long a search waits for one version, which perhaps no live server has.
	versionWait = time.Second
)

var errNoHistory = errors.New("an older version may have this file, and can't be searched now")

// A history is the retained versions, with the paths that each was the last to have. So a deleted package takes one lookup to find,
// and a name that never existed none. It costs 8 bytes for each deleted file. See journal/redirector-history.md.
type history struct {
	cache     *cache.Cache
	server    *serve.Server
	manifests *cache.Manifests
	offer     *offer
	file      string
	past      atomic.Pointer[past]
	// behindSince is when it last ceased to be whole, or nil.
	behindSince atomic.Pointer[time.Time]
}

// past never changes, but that its filter gains bits.
type past struct {
	versions []*retained // newest first
	progress
	lost      *lostFilter
	anyFailed bool
	replaced  chan struct{}
}

// progress says how far a history can be relied on.
type progress struct {
	// No retained version up to Listed is missing, and all up to Compared have been compared.
	Listed, Compared uint64
	// KeySeq is that of the key list under which the roots were last checked.
	KeySeq uint64
}

type retained struct {
	root trust.SignedRoot
	comparison
	// failed says that a comparison has been tried in vain, so a search must look for itself.
	failed bool
}

// A comparison is of a version with the next that is retained.
type comparison struct {
	// Next is the root of that one, or zero.
	Next object.ID
	// Lost has the keys of the versioned files and the symlinks that it lacks or has changed, sorted.
	Lost []uint64
}

func pathKey(file string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(file)) // never fails
	return hash.Sum64()
}

func (c comparison) hasLostAny(keys []uint64) bool {
	return slices.ContainsFunc(keys, func(key uint64) bool {
		_, lost := slices.BinarySearch(c.Lost, key)
		return lost
	})
}

func newHistory(c *cache.Cache, server *serve.Server, manifests *cache.Manifests, offer *offer, file string) *history {
	h := &history{cache: c, server: server, manifests: manifests, offer: offer, file: file}
	saved := readPast(file)
	saved.lost = newLostFilter(saved.versions)
	h.past.Store(saved)
	return h
}

// isLate reports whether the history has been incomplete for longer than a request waits.
func (h *history) isLate() bool {
	since := h.behindSince.Load()
	return since != nil && time.Since(*since) > historyWait
}

// index returns where a version is, or would be.
func (p *past) index(version uint64) (_ int, found bool) {
	return slices.BinarySearchFunc(p.versions, version, func(v *retained, version uint64) int { return cmp.Compare(version, v.root.Version) })
}

// roots yields those from a version down.
func (p *past) roots(newest uint64) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		first, _ := p.index(newest)
		for _, v := range p.versions[first:] {
			if !yield(v.root, nil) {
				return
			}
		}
	}
}

// await returns the history once it is good enough.
func (h *history) await(ctx context.Context, enough func(progress) bool) (*past, error) {
	ctx, cancel := context.WithTimeout(ctx, historyWait)
	defer cancel()
	for {
		p := h.past.Load()
		if enough(p.progress) {
			return p, nil
		}
		select {
		case <-p.replaced:
		case <-ctx.Done():
			return nil, serve.Unavailable(errNoHistory)
		}
	}
}

// findBefore returns the newest retained version that has a file which another version lacks, or an absent entry if none has.
func (h *history) findBefore(ctx context.Context, lacking trust.SignedRoot, file string) (source, error) {
	if _, err := h.await(ctx, func(p progress) bool { return p.Compared >= lacking.Version }); err != nil {
		return source{}, err
	}
	return h.findSoFar(ctx, lacking, file)
}

// findSoFar is findBefore in a history that may not be whole, so an absent entry proves nothing.
func (h *history) findSoFar(ctx context.Context, lacking trust.SignedRoot, file string) (source, error) {
	ctx, cancel := context.WithTimeout(ctx, historyWait)
	defer cancel()
	// Only the origin has the versions that mirrors skip in a burst, and to wait for each would use up the time.
	if mirrors := h.offer.mirrors; !mirrors.OriginAnswers() {
		if from, err := h.search(ctx, lacking, file, mirrors.HeldUpTo); err == nil {
			return from, nil
		}
	}
	return h.search(ctx, lacking, file, func(_ context.Context, version uint64) uint64 { return version })
}

// search goes back through the versions, and looks only into one that has lost a step of the path, or may have.
// If that can't be read, the next older one has the same file, unless it has lost a step too.
// upTo returns the newest version that is worth trying, from one down.
func (h *history) search(ctx context.Context, lacking trust.SignedRoot, file string, upTo func(context.Context, uint64) uint64) (source, error) {
	p := h.past.Load()
	way := &steps{of: file, among: p.lost}
	unsearched := way.add(ctx, h.manifests, lacking)
	if unsearched != nil || len(way.keys) == 0 && !p.anyFailed {
		return source{}, unsearched
	}
	first, _ := p.index(lacking.Version - 1)
	// hidden says that a version which can't be read is known to have had something there.
	passedOver, hidden, next := false, false, lacking.Version
	for _, v := range p.versions[first:] {
		lost := v.hasLostAny(way.keys)
		if !lost && !v.failed && (!passedOver || v.Next.IsZero()) {
			continue
		}
		if lost && hidden || ctx.Err() != nil {
			return source{}, serve.Unavailable(errNoHistory)
		}
		if v.root.Version < next {
			next = upTo(ctx, v.root.Version)
		}
		entry, err := manifest.Entry{}, errNoHistory
		if v.root.Version == next {
			entry, err = h.lookUp(ctx, v.root, way)
		}
		if err == nil && entry.Kind == manifest.File {
			return source{root: v.root, entry: entry}, nil
		}
		if passedOver = err != nil; passedOver && !errors.Is(err, errExpired) {
			unsearched, hidden = serve.Unavailable(errNoHistory), hidden || lost
		}
	}
	return source{}, unsearched
}

// lookUp finds a path in a version, and adds its steps there. Only a version that is needed is named to the servers, since that holds it.
func (h *history) lookUp(ctx context.Context, root trust.SignedRoot, way *steps) (entry manifest.Entry, err error) {
	brief, cancel := context.WithTimeout(ctx, 2*versionWait)
	defer cancel()
	if err = way.add(brief, h.manifests, root); err == nil {
		entry, err = h.manifests.Find(brief, root, way.of)
	}
	if (err != nil || entry.Kind == manifest.File) && h.isGone(ctx, root) {
		err = errExpired
	}
	return entry, err
}

// isGone reports whether a version is known to have expired, or been given up. One that the live servers have only skipped isn't gone.
func (h *history) isGone(ctx context.Context, root trust.SignedRoot) bool {
	ctx, cancel := context.WithTimeout(ctx, versionWait)
	defer cancel()
	opened, err := h.offer.root(ctx, root.Version)
	if err == nil {
		return opened.Root != root.Root
	}
	_, disowned := h.server.Board.Chain().OpenRoot(root.Note)
	return errors.Is(err, errExpired) || disowned != nil
}

// steps are the folders and names on the way to a path that some version may have lost.
type steps struct {
	of    string
	among *lostFilter
	keys  []uint64
}

// add adds those in a version, as spelled before and after each symlink.
func (s *steps) add(ctx context.Context, manifests *cache.Manifests, root trust.SignedRoot) error {
	ctx, tree, file := serve.ForVersion(ctx, root.Version), manifests.Tree(root), s.of
	for range manifest.MaxSymlinks + 1 {
		here, step, onward := manifest.Entry{Kind: manifest.Dir, Tree: root.Tree}, "", ""
		for name := range strings.SplitSeq(file, "/") {
			step = manifest.Join(step, name)
			if key := pathKey(step); s.among.mayHave(key) && !slices.Contains(s.keys, key) {
				s.keys = append(s.keys, key)
			}
			if here.Kind != manifest.Dir {
				continue
			}
			var err error
			if here, err = tree.Child(ctx, here, name); err != nil {
				return err
			}
			if here.Kind == manifest.Symlink && !path.IsAbs(here.Target) {
				onward = path.Join(path.Dir(step), here.Target, file[len(step):])
			}
		}
		if file = onward; file == "" {
			break
		}
	}
	return nil
}
