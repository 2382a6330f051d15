package redirector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/serve"
)

var (
	errNotOffered = serve.Refusal(http.StatusNotFound, "there is no such download")
	errVisitGone  = serve.Refusal(http.StatusGone, "the version with which this update began is gone: run the update again")
)

// The treeHandler chooses the version for a URL that names none.
type treeHandler struct {
	server    *serve.Server
	manifests pool.Manifests
	paths     *pathlist.Rules // or nil for all
	offer     *offer
	group     *peers.Group
	history   *history
	files     *deliverer
}

// A source is a version, and what a request's path leads to there.
type source struct {
	root  trust.SignedRoot
	entry manifest.Entry
	// pinned says that the URL names the version.
	pinned bool
}

func (t *treeHandler) parse(x serve.Exchange, path string) (*request, error) {
	r := newRequest(x, path)
	if t.paths == nil {
		return r, nil
	}
	clean, isFolder := strings.CutSuffix(r.path, "/")
	if matches, _ := (&pathlist.Filter{Rules: t.paths}).Excludes(clean, isFolder); !matches || clean == "" { // only an ignore file can fail
		return nil, errNotOffered
	}
	return r, nil
}

func (t *treeHandler) read(x serve.Exchange, path string) error {
	r, err := t.parse(x, path)
	if err != nil {
		return err
	}
	ctx := r.Context()
	if _, err := t.offer.await(ctx); err != nil {
		return err
	}
	var from source
	switch r.kind {
	case entryPoint, index:
		if from, err = t.findInVisit(ctx, r); err == nil {
			err = r.CheckLostRelease(from.root, r.path)
		}
		defer t.keepVisit(r.key, false)()
	case hashedIndex:
		from, err = t.findVersioned(ctx, r)
		defer t.keepVisit(r.key, true)()
	case packageFile, packageSignature:
		from, err = t.findVersioned(ctx, r)
	default:
		from, err = t.findInNewest(ctx, r)
	}
	if err != nil {
		return err
	}
	return t.files.deliver(r, from)
}

func (t *treeHandler) findIn(ctx context.Context, version uint64, r *request) (from source, err error) {
	if from.root, err = t.offer.root(ctx, version); err == nil {
		from.entry, err = t.manifests.Find(ctx, from.root, r.path)
	}
	if serve.IsGone(err) {
		err = unreadable(version, err)
	}
	return from, err
}

func (t *treeHandler) findInVisit(ctx context.Context, r *request) (source, error) {
	asked := r.forVisit()
	version, err := t.group.Update(ctx, r.key, func(v visit.Visit, newest uint64) visit.Visit { return v.Next(asked, newest, time.Now()) })
	if err != nil {
		return source{}, serve.Unavailable(err)
	}
	from, err := t.findIn(ctx, version, r)
	if !errors.Is(err, errExpired) {
		return from, err
	}
	// A recovery has given the version up, or the retention is of minutes. Only an update that has just begun may take another.
	next, err := t.group.Update(ctx, r.key, func(v visit.Visit, newest uint64) visit.Visit {
		if v.Version == version {
			return v.Lost(asked, newest, time.Now())
		}
		return v
	})
	switch {
	case err != nil:
		return source{}, serve.Unavailable(err)
	case next == version:
		return source{}, errVisitGone
	}
	return t.findIn(ctx, next, r)
}

// keepVisit counts a response's whole time as part of any visit, until done is called.
func (t *treeHandler) keepVisit(key peers.Key, fromStart bool) (done func()) {
	// Without a majority the visit's next index fails anyway.
	touch := func() {
		if t.group.Peek(key).Lasts(time.Now()) {
			t.group.Post(key, func(v visit.Visit, _ uint64) visit.Visit { return v.Touched(time.Now()) })
		}
	}
	if fromStart {
		touch()
	}
	began := time.Now()
	sending, cancel := context.WithCancel(context.Background())
	long := time.AfterFunc(visit.ShortLinger/2, func() { delay.Every(sending, visit.ShortLinger/2, touch) })
	return func() {
		long.Stop()
		cancel()
		if time.Since(began) > visit.Pause/10 {
			touch()
		}
	}
}

func (t *treeHandler) findInNewest(ctx context.Context, r *request) (source, error) {
	version, err := t.group.Newest(ctx)
	if err != nil {
		return source{}, serve.Unavailable(err)
	}
	return t.findIn(ctx, version, r)
}

// findVersioned finds a file that an index of any retained version may name. The peers are asked only if it is missing.
func (t *treeHandler) findVersioned(ctx context.Context, r *request) (source, error) {
	if v := t.group.Peek(r.key); v.Lasts(time.Now()) {
		if from, err := t.findIn(ctx, v.Version, r); err == nil && from.entry.Kind != manifest.Absent {
			return from, nil
		}
	}
	from, err := t.findIn(ctx, t.offer.version(), r)
	if err != nil || from.entry.Kind != manifest.Absent {
		return from, err
	}
	if old, err := t.history.find(ctx, r.path); err == nil && old.entry.Kind != manifest.Absent {
		return old, nil
	}
	if from, err = t.findInNewest(ctx, r); err != nil || from.entry.Kind != manifest.Absent {
		return from, err
	}
	// pacman asks for a signature that may not exist, and takes any other answer than 404 for a fault.
	if err := t.history.await(ctx, from.root.Version); err != nil && r.kind != packageSignature {
		return source{}, err
	}
	if old, err := t.history.find(ctx, r.path); err != nil || old.entry.Kind != manifest.Absent {
		return old, err
	}
	return from, nil
}

// latest answers /-/latest with the version that a new visit would get.
func (t *treeHandler) latest(x serve.Exchange, _ string) error {
	if _, err := t.offer.await(x.Context()); err != nil {
		return err
	}
	version, err := t.group.Newest(x.Context())
	if err != nil {
		return serve.Unavailable(err)
	}
	_, err = fmt.Fprintln(x.Reply(), version)
	return err
}
