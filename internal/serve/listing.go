package serve

import (
	"bufio"
	"io"
	"net/http"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/serve/pages"
)

// wideListing is how many entries, at any depth, a folder may have and be listed without waiting its turn.
const wideListing = 4096

// listing streams a folder as a page that wget -r, rclone and lftp can copy from.
// They need each link to be "./" and an escaped name, and a folder's to end in
// a slash. Every other link must lead out of the folder.
func (f *fileHandler) listing(w *reply, r *http.Request, root trust.SignedRoot, path string, dir manifest.Entry) error {
	ctx := r.Context()
	tree := f.reader.tree(root)
	trail, err := tree.TrailTo(ctx, path)
	if err != nil {
		return err
	}
	if trail[len(trail)-1] == "" {
		dir.Count = root.Count
		dir.Size = root.Size
	}
	home, urlPath := f.urls.locate(r)
	data := pages.ListingData{Frame: pageFrame(f.board, pages.Visible("/"+path), home), Version: root.Version, Folder: dir, Crumbs: f.urls.crumbs(urlPath), Up: "../"}
	data.OnlyTree = f.urls.onlyTree
	if path == "" {
		data.Up = home
	}
	head, tail, err := pages.AroundListing(data)
	if err != nil {
		return err
	}
	asPage(w.Header())
	w.Header().Set("Etag", weakened(`"`+root.ID().String()+`"`))
	return w.stream(r, dir.Count > wideListing, func(out io.Writer) error {
		return f.limits.buffered(out, func(out *bufio.Writer) error {
			_, _ = out.Write(head) // an error sticks
			for entry, err := range tree.List(ctx, dir, "") {
				target := manifest.Item{Entry: entry}
				if err == nil && entry.Kind == manifest.Symlink {
					target, err = tree.Follow(ctx, trail, entry.Name)
				}
				if err != nil {
					return err
				}
				if _, err := out.Write(pages.AppendRow(out.AvailableBuffer(), entry, target.Entry)); err != nil {
					return err
				}
			}
			_, err := out.Write(tail)
			return err
		})
	})
}

// asPage marks a response as HTML that may style itself and do nothing else.
func asPage(h http.Header) {
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'")
}
