package redirector

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/serve"
)

var errNotOffered = serve.Refusal(http.StatusNotFound, "there is no such download")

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
	if kind, may := filename.UnlessPacmans(r.path); may && r.isByDownloader() && !t.mayBePacmans(r) {
		r.setKind(kind)
	}
	if r.startsBuild() {
		defer t.post(r.key, visit.Visit.Building)
	}
	inVisit := r.followsLink() || r.kind != filename.HashedIndex && (!r.isPackage() || !t.knowsItsBytes(r))
	if inVisit || r.client != packageManager {
		t.offer.take()
	}
	if inVisit {
		return t.readInVisit(r)
	}
	from, err := t.findVersioned(ctx, r)
	switch {
	case err != nil:
		return err
	case r.isPackage():
		if r.isLoose() {
			t.noteDownload(r, from)
		} else if r.isRclone() { // whose copy goes on
			t.noteSent(r, true)
		}
		return t.files.deliver(r, from)
	}
	t.noteSent(r, true)
	return t.answer(r, from)
}

// mayBePacmans reports whether a database is, or may be, in a folder of pacman's, which can fetch with curl or wget.
func (t *treeHandler) mayBePacmans(r *request) bool {
	const enough = 100 // names, of which nearly all would be packages
	ctx := r.Context()
	root, err := t.offer.root(ctx, t.offer.version())
	if err != nil {
		return true
	}
	name, _ := path.Split(r.path)
	folder, err := t.manifests.Find(ctx, root, name)
	if err != nil || folder.Kind != manifest.Dir {
		return true
	}
	seen := 0
	for entry, err := range t.manifests.Tree(root).List(serve.ForVersion(ctx, root.Version), folder, "") {
		if err != nil || filename.IsPacmans(entry.Name) {
			return true
		}
		if seen++; seen == enough {
			break
		}
	}
	return false
}

// knowsItsBytes reports whether a package's name is known to stand for one content: its client read it in an index, or it is write-once.
// Any other may be replaced, as tool-2.x.tar.gz is.
func (t *treeHandler) knowsItsBytes(r *request) bool {
	if r.client == packageManager {
		return true
	}
	if v := t.group.Peek(r.key); v.HasEntry && v.Lasts(time.Now()) {
		return true
	}
	from, err := t.findIn(r.Context(), t.offer.version(), r)
	return err == nil && from.entry.Kind == manifest.File && t.files.isLasting(r, from)
}

// findWriteOnce finds a package for a visit whose version is gone. One that is write-once fits whatever that has read,
// though [treeHandler.knowsItsBytes] may not have known: it reads only the version on offer, and waits for nothing.
func (t *treeHandler) findWriteOnce(r *request) (source, error) {
	from, err := t.findVersioned(r.Context(), r)
	if err != nil {
		return from, err
	}
	if from.entry.Kind == manifest.File {
		if lasting, err := t.files.awaitLasting(r, from, max(from.root.Version, t.offer.version())); lasting || err != nil {
			return from, err
		}
	}
	return source{}, errVisitGone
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

func (t *treeHandler) findInNewest(ctx context.Context, r *request) (source, error) {
	version, err := t.group.Newest(ctx)
	if err != nil {
		return source{}, serve.Unavailable(err)
	}
	return t.findIn(ctx, max(version, t.offer.version()), r)
}

// findVersioned finds a file that an index of any retained version may name. The peers are asked only if it is missing.
func (t *treeHandler) findVersioned(ctx context.Context, r *request) (source, error) {
	if v := t.group.Peek(r.key); v.Lasts(time.Now()) {
		if r.kind == filename.HashedIndex && v.Next > v.Version { // as its entry point was named
			if from, err := t.findIn(ctx, v.Next, r); err == nil && from.entry.Kind != manifest.Absent {
				return from, nil
			}
		}
		if from, err := t.findIn(ctx, v.Version, r); err == nil && from.entry.Kind != manifest.Absent {
			return from, nil
		}
	}
	from, err := t.findIn(ctx, t.offer.version(), r)
	if err != nil || from.entry.Kind != manifest.Absent {
		return from, err
	}
	old, unsearched := t.history.findSoFar(ctx, from.root, r.path)
	if old.entry.Kind != manifest.Absent {
		return old, nil
	}
	if from, err = t.findInNewest(ctx, r); err != nil || from.entry.Kind != manifest.Absent {
		return from, err
	}
	if unsearched == nil {
		old, unsearched = t.history.findBefore(ctx, from.root, r.path)
	}
	switch {
	case old.entry.Kind != manifest.Absent:
		return old, nil
	case unsearched != nil && !t.isUnsigned(ctx, from.root, r):
		return source{}, unsearched
	}
	return from, nil
}

// isUnsigned reports whether a signature that can't be found is of a package that can. pacman asks for one that may not exist,
// and takes any other answer than 404 for a fault.
func (t *treeHandler) isUnsigned(ctx context.Context, newest trust.SignedRoot, r *request) bool {
	if r.kind != filename.PackageSignature {
		return false
	}
	file := strings.TrimSuffix(r.path, path.Ext(r.path))
	from := source{root: newest}
	var err error
	if from.entry, err = t.manifests.Find(ctx, newest, file); err == nil && from.entry.Kind == manifest.Absent {
		from, _ = t.history.findSoFar(ctx, newest, file)
	}
	if from.entry.Kind != manifest.File {
		return false
	}
	signature, err := t.manifests.Find(ctx, from.root, r.path)
	return err == nil && signature.Kind == manifest.Absent
}

// latest answers /-/latest with the version that a new visit would get.
func (t *treeHandler) latest(x serve.Exchange, _ string) error {
	if _, err := t.offer.await(x.Context()); err != nil {
		return err
	}
	t.offer.take()
	version, err := t.group.Newest(x.Context())
	if err != nil {
		return serve.Unavailable(err)
	}
	_, err = fmt.Fprintln(x.Reply(), version)
	return err
}
