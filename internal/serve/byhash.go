package serve

import (
	"context"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/pages"
)

// For [Settings.RedirectByHash], a file also has the URL /slipway-files/SHA256-TIME/PATH/-,
// which is the same in every version that leaves it unchanged.
const (
	pathFiles = "/slipway-files/"
	// filesSuffix hides the file's name. pacman would look for a package's signature
	// beside its last URL, and apt for the indexes beside that of InRelease.
	filesSuffix = "/-"
)

// followers are parts of the User-Agent of tools that always follow a redirect.
// Others get none unless they ask, since "curl -fO" would save its empty body and exit 0.
var followers = []string{"APT-HTTP/", "libdnf", "pacman/"}

func followsRedirects(r *http.Request) bool {
	agent := r.UserAgent()
	return r.URL.RawQuery == "by-hash" || slices.ContainsFunc(followers, func(part string) bool { return strings.Contains(agent, part) })
}

// identity names a file's bytes and its Last-Modified, so a cache that has the same bytes from before a change gives no old time.
func (f *fileHandler) identity(root trust.SignedRoot, file manifest.Entry) string {
	return fmt.Sprintf("%s-%d", file.Sum, f.modified(root, file))
}

// redirectByHash answers a request for /v/N/PATH with a redirect, if it should, and reports whether it did.
// That is never cached, so this server still decides on absence, expiry and takedowns.
func (f *fileHandler) redirectByHash(w *reply, r *http.Request, root trust.SignedRoot, path string) bool {
	if !f.redirects || r.Method != http.MethodGet || !followsRedirects(r) {
		return false
	}
	// A flat apt repository has "./" in its paths.
	clean := strings.Join(slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." }), "/")
	file, err := f.reader.find(r.Context(), root, path)
	if err != nil || file.Kind != manifest.File || manifest.CheckPath(clean) != nil || f.board.State().Takedowns.Check(file.Sum) != nil {
		return false
	}
	// apt takes no relative address but one from the top of the site.
	w.Header().Set("Location", f.urls.prefix+pathFiles+f.identity(root, file)+"/"+pages.EscapePath(clean)+filesSuffix)
	w.Header()["Cache-Control"] = noStore
	w.Header().Set("Content-Length", "0")
	w.WriteHeader(http.StatusFound)
	return true
}

// readByHash answers the URL to which redirectByHash leads, from the newest version that has that file.
func (f *fileHandler) readByHash(w *reply, r *http.Request, rest string) error {
	identity, path, _ := strings.Cut(rest, "/")
	path, ok := strings.CutSuffix(path, filesSuffix)
	if !ok || !f.redirects || manifest.CheckPath(path) != nil {
		return refusal{http.StatusNotFound, "no such page; files are under /v/VERSION/"}
	}
	root, release, err := f.acquireHaving(r.Context(), path, identity)
	if err != nil {
		return err
	}
	defer release()
	h := w.Header()
	pinned(h, root)
	delete(h, wire.HeaderVersion)
	_, name := manifest.Split(path)
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	w.releaseVersion = release
	return f.sendPath(w, r, root, path)
}

// acquireHaving is acquire for the newest version in which a path is a certain file.
func (f *fileHandler) acquireHaving(ctx context.Context, path, identity string) (_ trust.SignedRoot, release func(), _ error) {
	const unlimited = 4 // a reader's version is nearly always among the newest
	numbers := f.store.VersionNumbers()
	for i, version := range slices.Backward(numbers) {
		if i == len(numbers)-1-unlimited {
			endScan, err := f.limits.acquireScan(ctx)
			if err != nil {
				return trust.SignedRoot{}, nil, err
			}
			defer endScan()
		}
		root, release, err := f.versions.acquire(version)
		if _, gone := errors.AsType[refusal](err); gone {
			continue
		}
		if err != nil {
			return root, nil, err
		}
		file, err := f.reader.find(ctx, root, path)
		if err == nil && file.Kind == manifest.File && f.identity(root, file) == identity {
			return root, release, nil
		}
		release()
		if err != nil {
			return root, nil, err
		}
	}
	return trust.SignedRoot{}, nil, refusal{http.StatusGone, "no version that this server holds has that file"}
}
