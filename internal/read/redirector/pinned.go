package redirector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	maxTimes = 4096
	// recently is longer than a leader takes to commit a version and correct its date.
	recently = time.Minute
	// confirmWithin is how long the origin gets for a second that seems settled here. It may lack a majority.
	confirmWithin = 2 * checkpoint.LateCommit
)

// The pinnedHandler answers URLs that name a version. They need no visit, and no peer.
type pinnedHandler struct {
	tree   *treeHandler
	reader *session.Reader
	// heads has the version of each time that has been asked for.
	heads *lru.Cache[instant, uint64]
	// asking keeps strangers from making work for the origin.
	asking *semaphore.Weighted
}

// An instant is a Unix time in one epoch's history, since a recovery may give up the version that it had.
type instant struct {
	epoch uint64
	unix  int64
}

func instantOf(newest trust.SignedRoot, at time.Time) instant {
	return instant{trust.Epoch(newest.Version), at.Unix()}
}

func newPinnedHandler(tree *treeHandler, reader *session.Reader) *pinnedHandler {
	heads, _ := lru.New[instant, uint64](maxTimes) // fails only for a size below 1
	return &pinnedHandler{tree: tree, reader: reader, heads: heads, asking: semaphore.NewWeighted(2)}
}

// byName answers /v/N/PATH and /v/TAG/PATH.
func (p *pinnedHandler) byName(x serve.Exchange, rest string) error {
	name, path, _ := strings.Cut(rest, "/")
	if number, _ := strconv.ParseUint(name, 10, 64); (number == 0 || name[0] == '0') && checkpoint.CheckTagName(name) != nil {
		return serve.Refusal(http.StatusNotFound, fmt.Sprintf("%.40q is neither a tag nor a number from 1 up; /-/latest gives the newest version", name))
	}
	return p.read(x, name, path)
}

// byTime answers /at/TIME/PATH.
func (p *pinnedHandler) byTime(x serve.Exchange, rest string) error {
	text, path, _ := strings.Cut(rest, "/")
	at, err := units.ParseTime(text)
	if err != nil {
		return serve.Refusal(http.StatusBadRequest, err.Error())
	}
	newest, err := p.tree.offer.await(x.Context())
	if err != nil {
		return err
	}
	asked := instantOf(newest.SignedRoot, at)
	version, known := p.heads.Get(asked)
	if !known {
		version, err = p.headAt(x.Context(), newest.SignedRoot, at)
	}
	switch {
	case errors.Is(err, fail.ErrExpired):
		return serve.Refusal(http.StatusGone, err.Error())
	case errors.Is(err, fail.ErrNotFound):
		return serve.Refusal(http.StatusNotFound, err.Error())
	case err != nil:
		return serve.Unavailable(err)
	}
	p.heads.Add(asked, version)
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

// headAt returns the version that was the head at the end of a second. It needs the origin only if nothing here shows that second to be settled.
func (p *pinnedHandler) headAt(ctx context.Context, newest trust.SignedRoot, at time.Time) (uint64, error) {
	if time.Until(time.Unix(at.Unix(), 0)) > 0 {
		return 0, fail.As(fail.ErrNotFound, "%s is still to come", at.UTC().Format(time.RFC3339))
	}
	state := p.tree.server.Board.State()
	date, known := state.Checkpoint.DateOf(newest.Root)
	settled := known && date.Unix > at.Unix() || state.Heartbeat.Version <= newest.Version && state.Heartbeat.Time.After(checkpoint.SettledAt(at))
	past := p.tree.history.past.Load()
	settled = settled && state.Checkpoint.Signed().Version >= newest.Version && past.hasAll(newest.Version, state)
	switch answers := p.tree.files.mirrors.OriginAnswers(); {
	case !settled && !answers:
		return 0, errors.New("only the origin can tell which version that was, and it doesn't answer: name a version by its number")
	case !settled:
		return p.askOrigin(ctx, newest, at)
	case answers && time.Since(at) <= recently:
		// A version that commits late is dated anew, and only the origin knows whether that is still to come.
		brief, cancel := context.WithTimeout(ctx, confirmWithin)
		defer cancel()
		if version, err := p.askOrigin(brief, newest, at); err == nil {
			return version, nil
		}
	}
	return session.HeadAmong(past.roots(newest.Version), state.Checkpoint, at)
}

func (p *pinnedHandler) askOrigin(ctx context.Context, newest trust.SignedRoot, at time.Time) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, missTimeout)
	defer cancel()
	delay.For(ctx, time.Until(checkpoint.SettledAt(at))) // before its turn, which others need
	if err := p.asking.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer p.asking.Release(1)
	if version, known := p.heads.Get(instantOf(newest, at)); known { // as a build's other requests find
		return version, nil
	}
	version, err := p.reader.HeadAt(ctx, at)
	if err == nil {
		p.heads.Add(instantOf(newest, at), version)
	}
	return version, err
}

// hasAll reports whether no version up to one is missing, or given up. Only the origin may hold the tagged ones.
func (p *past) hasAll(newest uint64, state *bulletin.State) bool {
	return p.Listed >= newest && p.KeySeq == state.Chain.Seq() && !slices.ContainsFunc(state.Checkpoint.Tags(), func(tag checkpoint.Tag) bool {
		_, found := p.index(tag.Number)
		return !tag.Deleted && tag.Number <= newest && !found
	})
}
