package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/serve/pages"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

var errNoVersion = unavailable{errors.New("no version is held whole yet")}

const expiredText = `version %d has expired. Pin a newer one, fetch its indexes and try again:
  apt:     apt-get update
  dnf:     slipway pin --for dnf (as in your set-up), then dnf makecache
  pacman:  slipway pin --for pacman (as in your set-up), then pacman -Syu
  scripts: export SLIPWAY_VERSION=$(slipway pin)`

// parseNumber reads a number in a path. Each has one spelling, so that a cache
// keeps one copy.
func parseNumber(text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || text[0] == '0' {
		return 0, refusal{http.StatusNotFound, fmt.Sprintf("%.40q is not a number from 1 up; /latest gives the newest version", text)}
	}
	return n, nil
}

// acquire opens a version for reading, and keeps it until release.
func (s *Server) acquire(version uint64) (root trust.SignedRoot, release func(), err error) {
	if s.givenUp(version) {
		return root, nil, refusal{http.StatusGone, fmt.Sprintf("the origin has been recovered without version %d. Pin a newer one.", version)}
	}
	root, release, err = s.acquireHeld(version)
	if err != nil {
		return root, release, err
	}
	if s.numberReused(root) {
		release()
		return trust.SignedRoot{}, nil, refusal{http.StatusConflict, fmt.Sprintf("this server's version %d was signed by a retired key; another may have the true one", version)}
	}
	return root, release, nil
}

// acquireHeld is acquire for a version whose files won't be sent, and which may have been given up.
func (s *Server) acquireHeld(version uint64) (root trust.SignedRoot, release func(), err error) {
	if err := s.Node.Ready(); err != nil {
		return root, nil, unavailable{err}
	}
	root, release, err = s.Store.AcquireWhole(version)
	if errors.Is(err, fail.ErrExpired) && s.Board.State().Checkpoint.Keeps(version) {
		err = store.ErrNotHeld
	}
	switch {
	case errors.Is(err, fail.ErrExpired):
		err = refusal{http.StatusGone, fmt.Sprintf(expiredText, version)}
	case errors.Is(err, store.ErrNotHeld):
		err = refusal{http.StatusConflict, fmt.Sprintf("this server doesn't hold version %d; another may", version)}
	case errors.Is(err, fail.ErrUnavailable):
		err = unavailable{fmt.Errorf("version %d: %w", version, err)}
	}
	return root, release, err
}

// acquireNamed is acquire for a version that a client named, which extends its
// retention.
func (s *Server) acquireNamed(ctx context.Context, number string) (root trust.SignedRoot, release func(), err error) {
	version, err := parseNumber(number)
	if err != nil {
		return root, nil, err
	}
	if err := s.fetchVersion(ctx, version); err != nil {
		return root, nil, err
	}
	root, release, err = s.acquire(version)
	if err == nil {
		s.Node.Hold(version)
	}
	return root, release, err
}

// Restorable is a [Node] that serves before it knows whether its disk is from a backup, as a mirror does.
type Restorable interface {
	// MayGoBack says why the node may once have offered a higher version than its latest, or returns nil.
	MayGoBack(context.Context) error
}

// acquireForStockClient is acquireLatest for a reader that doesn't remember what it has seen.
func (s *Server) acquireForStockClient(ctx context.Context) (root trust.SignedRoot, release func(), err error) {
	if node, ok := s.Node.(Restorable); ok {
		if err := node.MayGoBack(ctx); err != nil {
			return root, nil, unavailable{err}
		}
	}
	return s.acquireLatest(ctx, false)
}

// acquireLatest is acquire for the newest version on offer.
func (s *Server) acquireLatest(ctx context.Context, fresh bool) (root trust.SignedRoot, release func(), err error) {
	if err := s.Node.Ready(); err != nil {
		return root, nil, unavailable{err}
	}
	version, err := s.Node.Latest(ctx, fresh)
	if err != nil {
		return root, nil, unavailable{err}
	}
	if version == 0 {
		return root, nil, errNoVersion
	}
	if root, release, err = s.Store.AcquireWhole(version); err != nil {
		return root, nil, unavailable{fmt.Errorf("version %d: %w", version, err)}
	}
	if s.cutOff(root) {
		release()
		return trust.SignedRoot{}, nil, unavailable{fmt.Errorf("version %d was signed by a retired key, so no version is current here until the origin publishes a higher one or is recovered", version)}
	}
	return root, release, nil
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

// read answers /v/N/PATH and /v/TAG/PATH.
func (s *Server) read(w *reply, r *http.Request, rest string) error {
	number, path, _ := strings.Cut(rest, "/")
	if err := checkPathLength(path); err != nil {
		return err
	}
	root, release, err := s.acquireInPath(r.Context(), number)
	if err != nil {
		return err
	}
	defer release()
	pinned(w.Header(), root)
	if s.redirectByHash(w, r, root, path) {
		return nil
	}
	return s.sendPath(w, r, root, path)
}

// sendPath sends the file or the listing that a path leads to.
func (s *Server) sendPath(w *reply, r *http.Request, root trust.SignedRoot, path string) error {
	c, err := s.open(r.Context(), root, path)
	defer s.close(&c)
	sum := c.file.Sum
	w.sendWhile(func() bool { return s.Board.State().Takedowns.Check(sum) == nil })
	if err := s.checkTakedown(r.Context(), root, path, c.file, err); err != nil {
		return err
	}
	if c.file.Kind == manifest.File {
		mediaType := c.mediaType()
		if _, name := manifest.Split(path); name == indexPage && wantsPythonIndex(r) {
			mediaType = []string{pythonIndex}
		}
		if err := s.file(w, r, &c, mediaType); err != nil {
			return s.checkTakedown(r.Context(), root, path, c.file, err) // its bytes may have been erased meanwhile
		}
		return nil
	}
	_, name := manifest.Split(r.URL.Path)
	if name == "" {
		return s.sendFolder(w, r, root, path, c.file)
	}
	// A relative address keeps whatever prefix a proxy has taken off.
	return redirect(w, http.StatusMovedPermanently, "./"+pages.EscapePath(name)+"/")
}

func redirect(w *reply, status int, location string) error {
	w.Header().Set("Location", location)
	w.WriteHeader(status)
	return nil
}

func (s *Server) latest(w *reply, r *http.Request, _ string) error {
	root, release, err := s.acquireForStockClient(r.Context())
	if err != nil {
		return err
	}
	release()
	w.Header().Set(wire.HeaderVersion, strconv.FormatUint(root.Version, 10))
	return w.send(plainText, fmt.Appendln(nil, root.Version))
}

// latestPath answers /latest/PATH. Redirecting a download would let it mix
// versions unnoticed, so only a person looking at a folder is sent on.
func (s *Server) latestPath(w *reply, r *http.Request, path string) error {
	root, release, err := s.acquireForStockClient(r.Context())
	if err != nil {
		return err
	}
	defer release()
	target := fmt.Sprintf("v/%d/%s", root.Version, pages.EscapePath(path))
	if strings.Contains(r.Header.Get("Accept"), "text/html") {
		if _, entry, err := s.tree(root).Resolve(r.Context(), path); err == nil && entry.Kind == manifest.Dir {
			return redirect(w, http.StatusFound, strings.Repeat("../", 1+strings.Count(path, "/"))+strings.TrimSuffix(target, "/")+"/")
		}
	}
	text := "/latest/ serves no files, since a download could mix versions. Use this version's address:\n" + s.baseURL(r) + "/" + target
	return notPinned{refusal{http.StatusBadRequest, text}, target}
}

// notPinned refuses a path under /latest/. target is the same path in a version.
type notPinned struct {
	error
	target string
}

func (e notPinned) Unwrap() error { return e.error }

// baseURL is the server's address, as far as it can tell.
func (s *Server) baseURL(r *http.Request) string {
	if s.PublicURL != "" {
		return s.PublicURL
	}
	if s.Certificate != nil {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

// robots keeps crawlers out, since their reads would extend every version's retention.
func (s *Server) robots(w *reply, r *http.Request, _ string) error {
	// wget -r is a documented way to copy a folder. It would obey the file, and
	// save it among those that it copies.
	if strings.HasPrefix(r.UserAgent(), "Wget") {
		return refusal{http.StatusNotFound, "wget may read everything"}
	}
	return w.send(plainText, []byte("User-agent: *\nAllow: /$\nDisallow: /\n"))
}

func (s *Server) healthz(w *reply, r *http.Request, _ string) error {
	_, release, err := s.acquireLatest(r.Context(), false)
	if err != nil {
		return err
	}
	release()
	return w.send(plainText, []byte("ok\n"))
}
