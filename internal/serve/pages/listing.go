package pages

import (
	"bytes"
	"html"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
)

// A Link with no URL is shown as text.
type Link struct{ Text, URL string }

// ListingData is what a folder's page shows around its rows.
type ListingData struct {
	Frame
	Version uint64
	Folder  manifest.Entry
	Crumbs  []Link
	Up      string // the link to its parent
}

// AroundListing returns what comes before a listing's rows, and after. Those are
// lines of text, which a browser can show by the hundred thousand.
func AroundListing(data ListingData) (head, tail []byte, _ error) {
	page, err := Render("listing.html", data)
	if err != nil {
		return nil, nil, err
	}
	end := bytes.LastIndex(page, []byte("</pre>"))
	return page[:end], page[end:], nil
}

// appendSize appends a size to three figures or fewer. Unlike humanize.Bytes, it allocates nothing.
func appendSize(text []byte, size uint64) []byte {
	if size < 1000 {
		return append(strconv.AppendUint(text, size, 10), "  B"...)
	}
	unit := 0
	for ; size >= 999_500; size /= 1000 {
		unit++
	}
	if tenths := (size + 50) / 100; tenths < 100 {
		text = append(text, '0'+byte(tenths/10), '.', '0'+byte(tenths%10))
	} else {
		text = strconv.AppendUint(text, (size+500)/1000, 10)
	}
	return append(text, ' ', "kMGTPE"[unit], 'B')
}

// AppendRow appends an entry's line. target is the entry itself, or what it
// leads to if it is a symlink.
func AppendRow(row []byte, entry, target manifest.Entry) []byte {
	const blanks = "        "
	var digits [20]byte
	size := appendSize(digits[:0], target.Size)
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
