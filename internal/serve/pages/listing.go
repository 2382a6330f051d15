package pages

import (
	"fmt"
	"html"
	"strconv"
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

// ListingHead starts the listing of a folder. up is the link to its parent.
func ListingHead(root trust.SignedRoot, path, up string) string {
	return fmt.Sprintf(listingHead, html.EscapeString(Visible("/"+path)), root.Version, html.EscapeString(root.Repository), up)
}

// ListingTail ends a listing.
const ListingTail = "</pre>\n"

// AppendRow appends an entry's line. target is the entry itself, or what it
// leads to if it is a symlink.
func AppendRow(row []byte, entry, target manifest.Entry) []byte {
	const blanks = "                "
	var digits [20]byte
	size := strconv.AppendUint(digits[:0], target.Size, 10)
	row = time.Unix(max(entry.Stamp, target.Stamp), 0).UTC().AppendFormat(row, "2006-01-02 15:04")
	row = append(append(append(row, blanks[min(len(size), len(blanks)-1):]...), size...), "  "...)

	name := html.EscapeString(Visible(entry.Name))
	slash := ""
	if target.Kind == manifest.Dir {
		slash = "/"
	}
	if target.Kind == manifest.Absent {
		row = append(row, name...)
	} else {
		for _, part := range [...]string{`<a href="./`, EscapePath(entry.Name), slash, `">`, name, slash, "</a>"} {
			row = append(row, part...)
		}
	}
	if entry.Kind == manifest.Symlink {
		row = append(append(row, " → "...), html.EscapeString(Visible(entry.Target))...)
	}
	return append(row, '\n')
}
