package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/symlinks"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// The fileHandler gives stock tools the files and listings of a version that they name, but no file that has been taken down.
type fileHandler struct {
	store     Store
	board     *bulletin.Board
	versions  *versionGate
	gate      *objectGate
	reader    *storeReader
	limits    *limits
	urls      *urlLayout
	redirects bool // [Settings.RedirectByHash]
}

// WholeMark follows the version in a URL to which a redirector has sent what it took for a new download, though a cache may have hidden a range.
// It is in the path, since caches drop queries and wget may put one in the file's name.
const WholeMark = "~whole"

// RefuseResume is the answer to a blind resume of a path that may have had other content.
func RefuseResume(r *http.Request) error {
	status := http.StatusPreconditionFailed
	if IsWget2(r) {
		status = http.StatusNotFound // after any other 4xx it exits 0, and the partial file passes for whole
	}
	return refusal{status, "this path may have had other content, so a resumed download could mix two files: fetch it whole, or from /v/VERSION/"}
}

// IsWget2 reports whether that is a request's client.
func IsWget2(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Wget/2.") }

// read answers /v/N/PATH and /v/TAG/PATH.
func (f *fileHandler) read(w *reply, r *http.Request, rest string) error {
	number, path, _ := strings.Cut(rest, "/")
	if err := checkPathLength(path); err != nil {
		return err
	}
	number, whole := strings.CutSuffix(number, WholeMark)
	if whole && ResumesBlindly(r) {
		return RefuseResume(r)
	}
	root, release, err := f.versions.acquireInPath(r.Context(), number)
	if err != nil {
		return err
	}
	defer release()
	pinned(w.Header(), root)
	if whole { // or a cache would answer the next resume
		w.Header().Set("Cache-Control", "no-store")
	} else if f.redirectByHash(w, r, root, path) {
		return nil
	}
	w.releaseVersion = release
	return f.sendPath(w, r, root, path)
}

// sendPath sends the file or the listing that a path leads to.
func (f *fileHandler) sendPath(w *reply, r *http.Request, root trust.SignedRoot, path string) error {
	if f.reader.fetcher != nil {
		r = r.WithContext(ForVersion(r.Context(), root.Version))
	}
	c, err := f.open(r.Context(), root, path)
	defer f.close(&c)
	sum := c.file.Sum
	w.sendWhile(func() bool { return f.board.State().Takedowns.Check(sum) == nil })
	if err := f.checkTakedown(r.Context(), root, path, c.file, err); err != nil {
		return err
	}
	if c.file.Kind == manifest.File {
		defer narrowHold(f.store, root.Version, w.releaseVersion, c.file.Tree)()
		if f.reader.fetcher != nil && r.Method == http.MethodGet && r.Header["Range"] == nil {
			f.reader.fetcher.NoteRead(path)
		}
		mediaType := c.mediaType()
		if _, name := manifest.Split(path); name == indexPage && pythonIndexType(r) != "" {
			if mediaType = []string{pythonIndexType(r)}; mediaType[0] == html {
				w.Header()["Cache-Control"] = noStore // a cache that ignores Vary would give browsers a publisher's page
				delete(w.Header(), "X-Accel-Expires")
			}
		}
		if err := f.file(w, r, &c, mediaType); err != nil {
			return f.checkTakedown(r.Context(), root, path, c.file, err) // its bytes may have been erased meanwhile
		}
		return nil
	}
	_, name := manifest.Split(r.URL.Path)
	if name == "" {
		return f.sendFolder(w, r, root, path, c.file)
	}
	// A relative address keeps whatever prefix a proxy has taken off.
	return redirect(w, http.StatusMovedPermanently, "./"+pages.EscapePath(name)+"/")
}

// checkTakedown returns the order in place of the outcome of opening a file, if
// one is in force or has erased it.
func (f *fileHandler) checkTakedown(ctx context.Context, root trust.SignedRoot, path string, file manifest.Entry, outcome error) error {
	orders := f.board.State().Takedowns
	if err := orders.Check(file.Sum); err != nil {
		return err
	}
	if errors.Is(outcome, fail.ErrNotFound) {
		return orders.Explain(file.Sum, f.reader.tree(root).OwnStamp(ctx, path, file), outcome)
	}
	if _, lifted := orders.Latest(file.Sum); lifted && !f.isBack(file) {
		return orders.Explain(file.Sum, f.reader.tree(root).OwnStamp(ctx, path, file), outcome)
	}
	return outcome
}

// isBack reports whether an erased file may be served again. The store may have only
// part of it, so that a reply would break off, or have it only for a stage or an upload.
func (f *fileHandler) isBack(file manifest.Entry) bool {
	ref, hasContent := file.Ref()
	return !hasContent || ((!ref.Node || f.store.HoldsAll(ref)) && !f.gate.isPrivate(ref.ID))
}

// open resolves a path, and reads the content too if it leads to a file.
func (f *fileHandler) open(ctx context.Context, root trust.SignedRoot, path string) (c content, err error) {
	c.file, err = f.reader.resolve(ctx, root, path)
	if err != nil {
		return c, err
	}
	if c.file.Kind != manifest.File {
		return c, nil
	}
	if err := f.board.State().Takedowns.Check(c.file.Sum); err != nil {
		return c, err // before a cache would fetch it
	}
	c.modified = f.modified(root, c.file)
	kept, ok := f.reader.cache.get(keyOf(c.file.Sum, keptFile))
	if !ok {
		if kept, err = f.reader.keepContent(ctx, c.file); err != nil {
			return c, err
		}
	}
	traits := kept[len(kept)-1]
	c.text = traits&isText != 0
	c.compressible = traits&isCompressible != 0
	c.plain = kept[:len(kept)-1]
	c.small = uint64(len(c.plain)) == c.file.Size && c.file.Tree.IsZero()
	if c.small && len(c.plain) > tinyFile {
		// It and its zstd frame may outlast their places in the cache, for as long as
		// the client likes. With no memory free for that, it is sent as a large file is.
		cost := 2 * int64(len(c.plain))
		if f.limits.smallFiles.TryAcquire(cost) {
			c.reserved = cost
		} else {
			c.small = false
			c.plain = nil
		}
	}
	if c.small && c.file.Size > 0 {
		f.reader.want(c.file.Sum)
	}
	return c, nil
}

func (f *fileHandler) close(c *content) {
	if c.reserved > 0 {
		f.limits.smallFiles.Release(c.reserved)
	}
}

func (f *fileHandler) modified(root trust.SignedRoot, file manifest.Entry) int64 {
	return symlinks.FileTime(manifest.Item{Entry: file}, nil, f.board.State().Checkpoint.RecoveredAt(root.Version))
}

// pinned marks a response as part of a version, which never changes.
func pinned(h http.Header, root trust.SignedRoot) {
	h[wire.HeaderVersion] = []string{strconv.FormatUint(root.Version, 10)}
	h["Cache-Control"] = []string{"public, max-age=" + strconv.FormatInt(int64(root.Retention/time.Second), 10) + ", immutable"}
}

func checkPathLength(path string) error {
	if len(path) > 2*manifest.MaxPath {
		return refusal{http.StatusRequestURITooLong, fmt.Sprintf("a path has at most %d bytes", manifest.MaxPath)}
	}
	return nil
}

func redirect(w *reply, status int, location string) error {
	w.Header().Set("Location", location)
	w.WriteHeader(status)
	return nil
}

// latestPath answers /latest/PATH. Redirecting a download would let it mix
// versions unnoticed, so only a person looking at a folder is sent on.
func (f *fileHandler) latestPath(w *reply, r *http.Request, path string) error {
	root, release, err := f.versions.acquireForStockClient(r.Context())
	if err != nil {
		return err
	}
	defer release()
	target := fmt.Sprintf("v/%d/%s", root.Version, pages.EscapePath(path))
	if strings.Contains(r.Header.Get("Accept"), "text/html") {
		if _, entry, err := f.reader.tree(root).Resolve(r.Context(), path); err == nil && entry.Kind == manifest.Dir {
			return redirect(w, http.StatusFound, strings.Repeat("../", 1+strings.Count(path, "/"))+strings.TrimSuffix(target, "/")+"/")
		}
	}
	text := "/latest/ serves no files, since a download could mix versions. Use this version's address:\n" + f.urls.baseURL(r) + "/" + target
	return notPinned{refusal{http.StatusBadRequest, text}, target}
}

// notPinned refuses a path under /latest/. target is the same path in a version.
type notPinned struct {
	error
	target string
}

func (e notPinned) Unwrap() error { return e.error }
