package serve

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
)

const listingHead = `<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>%[1]s · version %[2]d</title>
<style>:root{color-scheme:light dark;font:15px/1.6 system-ui,sans-serif}body{margin:2rem auto;padding:0 1.25rem;max-width:70rem}
h1{font-size:1.3rem;margin:0;overflow-wrap:anywhere}p{margin:0;opacity:.7}pre{font:13px/1.8 ui-monospace,monospace}
a{color:light-dark(#0b5cad,#7ab8ff);text-decoration:none}a:hover{text-decoration:underline}</style>
<h1>%[1]s</h1>
<p>%[3]s, version %[2]d. Times are UTC.</p>
<pre>
                                  <a href="%[4]s">../</a>
`

// wideListing is how many entries, at any depth, a folder may have and be listed without waiting its turn.
const wideListing = 4096

// listing streams a folder as a page that wget -r and rclone can copy from.
// They need each link to be "./" and an escaped name, and a folder's to end in
// a slash.
func (s *Server) listing(w *reply, r *http.Request, root trust.SignedRoot, path string, dir manifest.Entry) error {
	ctx := r.Context()
	tree := s.tree(root)
	trail, err := tree.TrailTo(ctx, path)
	if err != nil {
		return err
	}
	up := "../"
	if trail[len(trail)-1] == "" {
		dir.Count = root.Count
	}
	if path == "" {
		up = "../../" // the status page
	}
	asPage(w.Header())
	w.Header().Set("Etag", weak(`"`+root.ID().String()+`"`))
	return s.stream(w, r, dir.Count > wideListing, func(out io.Writer) error {
		return s.limits.buffered(out, func(out *bufio.Writer) error {
			fmt.Fprintf(out, listingHead, html.EscapeString(visible("/"+path)), root.Version, html.EscapeString(root.Repository), up)
			for entry, err := range tree.List(ctx, dir, "") {
				target := manifest.Item{Entry: entry}
				if err == nil && entry.Kind == manifest.Symlink {
					target, err = tree.Follow(ctx, trail, entry.Name)
				}
				if err != nil {
					return err
				}
				if _, err := out.Write(appendRow(out.AvailableBuffer(), entry, target.Entry)); err != nil {
					return err
				}
			}
			_, err := out.WriteString("</pre>\n")
			return err
		})
	})
}

// appendRow appends an entry's line. target is the entry itself, or what it
// leads to if it is a symlink.
func appendRow(row []byte, entry, target manifest.Entry) []byte {
	const blanks = "                "
	var digits [20]byte
	size := strconv.AppendUint(digits[:0], target.Size, 10)
	row = time.Unix(max(entry.Stamp, target.Stamp), 0).UTC().AppendFormat(row, "2006-01-02 15:04")
	row = append(append(append(row, blanks[min(len(size), len(blanks)-1):]...), size...), "  "...)

	name := html.EscapeString(visible(entry.Name))
	slash := ""
	if target.Kind == manifest.Dir {
		slash = "/"
	}
	if target.Kind == manifest.Absent {
		row = append(row, name...)
	} else {
		for _, part := range [...]string{`<a href="./`, escapePath(entry.Name), slash, `">`, name, slash, "</a>"} {
			row = append(row, part...)
		}
	}
	if entry.Kind == manifest.Symlink {
		row = append(append(row, " → "...), html.EscapeString(visible(entry.Target))...)
	}
	return append(row, '\n')
}

// escapePath percent-encodes every byte but slashes and RFC 3986's unreserved
// ones. The result means the same in a header, in HTML and to a shell.
func escapePath(path string) string {
	var escaped strings.Builder
	escaped.Grow(len(path))
	for _, b := range []byte(path) {
		if ('a' <= b && b <= 'z') || ('A' <= b && b <= 'Z') || ('0' <= b && b <= '9') || strings.IndexByte("-._~/", b) >= 0 {
			escaped.WriteByte(b)
		} else {
			fmt.Fprintf(&escaped, "%%%02X", b)
		}
	}
	return escaped.String()
}

// visible spells out the bytes of a name that a page couldn't show, or that
// would change how the text around them reads.
func visible(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r == '\uFFFD' || !strconv.IsPrint(r) }) {
		return name
	}
	return strconv.Quote(name)
}

// asPage marks a response as HTML that may style itself and do nothing else.
func asPage(h http.Header) {
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'")
}
