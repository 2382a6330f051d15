package redirector

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
)

const maxTimes = 4096

// The pinnedHandler answers URLs that name a version. They need no visit, and no peer.
type pinnedHandler struct {
	tree   *treeHandler
	reader *session.Reader
	// heads has the version of each Unix time that has been asked for.
	heads *lru.Cache[int64, uint64]
	// asking keeps strangers from making work for the origin.
	asking *semaphore.Weighted
}

func newPinnedHandler(tree *treeHandler, reader *session.Reader) *pinnedHandler {
	heads, _ := lru.New[int64, uint64](maxTimes) // fails only for a size below 1
	return &pinnedHandler{tree: tree, reader: reader, heads: heads, asking: semaphore.NewWeighted(2)}
}

// byName answers /v/N/PATH and /v/TAG/PATH.
func (p *pinnedHandler) byName(x serve.Exchange, rest string) error {
	name, path, _ := strings.Cut(rest, "/")
	return p.read(x, name, path)
}

// byTime answers /at/TIME/PATH.
func (p *pinnedHandler) byTime(x serve.Exchange, rest string) error {
	text, path, _ := strings.Cut(rest, "/")
	at, err := units.ParseTime(text)
	if err != nil {
		return serve.Refusal(http.StatusBadRequest, err.Error())
	}
	version, known := p.heads.Get(at.Unix())
	if !known {
		version, err = p.headAt(x.Context(), at)
	}
	switch {
	case errors.Is(err, fail.ErrExpired):
		return serve.Refusal(http.StatusGone, err.Error())
	case errors.Is(err, fail.ErrNotFound):
		return serve.Refusal(http.StatusNotFound, err.Error())
	case err != nil:
		return serve.Unavailable(err)
	}
	p.heads.Add(at.Unix(), version)
	return p.read(x, strconv.FormatUint(version, 10), path)
}

func (p *pinnedHandler) read(x serve.Exchange, name, path string) error {
	r, err := p.tree.parse(x, path)
	if err != nil {
		return err
	}
	root, release, err := p.tree.server.Acquire(r.Context(), name)
	if err != nil {
		return err
	}
	release() // the cache keeps it open
	entry, err := p.tree.manifests.Find(r.Context(), root, r.path)
	if err != nil {
		return err
	}
	return p.tree.files.deliver(r, source{root: root, entry: entry, pinned: true})
}

// headAt returns the version that was the head at the end of a second. The origin is asked only if nothing here shows that second to be over.
func (p *pinnedHandler) headAt(ctx context.Context, at time.Time) (uint64, error) {
	end := time.Unix(at.Unix()+1, 0)
	if time.Until(end) > time.Second {
		return 0, fail.As(fail.ErrNotFound, "%s is still to come", at.UTC().Format(time.RFC3339))
	}
	newest, err := p.tree.offer.await(ctx)
	if err != nil {
		return 0, err
	}
	state := p.tree.server.Board.State()
	date, known := state.Checkpoint.DateOf(newest.Root)
	over := known && date.Unix > at.Unix() || state.Heartbeat.Version <= newest.Version && state.Heartbeat.Time.After(end)
	if over && state.Checkpoint.Signed().Version >= newest.Version && p.tree.history.await(ctx, newest.Version) == nil {
		if roots := p.tree.history.roots(); hasTagged(roots, state.Checkpoint) {
			return session.HeadAmong(func(yield func(trust.SignedRoot, error) bool) {
				for _, root := range roots {
					if !yield(root, nil) {
						return
					}
				}
			}, state.Checkpoint, at)
		}
	}
	if err := p.asking.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer p.asking.Release(1)
	time.Sleep(time.Until(end))
	return p.reader.HeadAt(ctx, at)
}

// hasTagged reports whether some roots include those of all tags, which only the origin may hold.
func hasTagged(roots []trust.SignedRoot, signed *checkpoint.Checkpoint) bool {
	return !slices.ContainsFunc(signed.Tags(), func(tag checkpoint.Tag) bool {
		return !tag.Deleted && tag.Number <= roots[0].Version && !slices.ContainsFunc(roots, func(root trust.SignedRoot) bool { return root.Version == tag.Number })
	})
}
