package serve

import (
	"net/http"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	indexPage = "index.html"
	// pythonIndex is how pip and its kin ask for a package index's page (PEP 691). No browser renders it.
	pythonIndex = "application/vnd.pypi.simple.v1+html"
	html        = "text/html"
)

// IsPythonInstaller reports whether a request's client takes a folder's page for a package index.
func IsPythonInstaller(r *http.Request) bool { return pythonIndexType(r) != "" }

// pythonIndexType returns the type in which a Python installer wants an index page, or "" for any other client.
func pythonIndexType(r *http.Request) string {
	switch {
	case strings.Contains(strings.Join(r.Header["Accept"], ","), pythonIndex):
		return pythonIndex
	case strings.HasPrefix(r.UserAgent(), "pip/"): // before 22.2
		return html
	}
	return ""
}

// sendFolder sends a folder's index page to a Python installer, and its listing to all others.
// wget -r and rclone would take a page for the listing, and leave out whatever it doesn't link to.
func (f *fileHandler) sendFolder(w *reply, r *http.Request, root trust.SignedRoot, path string, dir manifest.Entry) error {
	page, err := f.reader.find(r.Context(), root, path+indexPage)
	if err != nil {
		return err
	}
	if page.Kind == manifest.File {
		w.Header().Set("Vary", "Accept, User-Agent")
		if pythonIndexType(r) != "" {
			return f.sendPath(w, r, root, path+indexPage)
		}
	}
	return f.listing(w, r, root, path, dir)
}
