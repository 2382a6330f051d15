package control

import (
	"bytes"
	"net/http"
	"net/mail"
	"regexp"
	"strings"
	"time"
)

// An IndexDate is what the start of a file says of its age, if it may be one of apt's Release files.
type IndexDate struct {
	Unix int64 `json:"unix"`
	// Release says that the file has a Release file's other fields too.
	Release bool `json:"release,omitempty"`
}

// releaseField matches the fields that tell a Release file from mail, a patch or a .changes file.
var releaseField = regexp.MustCompile(`(?m)^(Suite:|Codename:|(MD5Sum|SHA1|SHA256|SHA512):[ \t]*\r?$)`)

// dateField matches a Date that only fields come before, after any header of a signature. Notes that are named Release have other text.
var dateField = regexp.MustCompile(`\A(?:-----BEGIN PGP SIGNED MESSAGE-----\r?\n(?:[^\r\n]+\r?\n)*)?\s*(?:(?:[\w-]+:|[ \t#])[^\n]*\n)*?Date:[ \t]*([^\r\n]+)`)

// apt goes by the start of a month's name, and takes any zone that begins with the number zero.
var (
	longMonth = regexp.MustCompile(`^(\w+, +\d+ +[A-Za-z]{3})[A-Za-z]+`)
	zeroZone  = regexp.MustCompile(` (?:Z|[+-]?0+(?::\d+)?)$`)
)

// ParseIndexDate reads a file's first chunk. It returns nil if that has no Date.
func ParseIndexDate(text []byte) *IndexDate {
	if !bytes.Contains(text, []byte("Date:")) { // as in most files, and far quicker to find out
		return nil
	}
	field := dateField.FindSubmatch(text)
	if field == nil {
		return nil
	}
	value := zeroZone.ReplaceAllString(longMonth.ReplaceAllString(strings.TrimSpace(string(field[1])), "$1"), " GMT")
	date, err := mail.ParseDate(value)
	if err != nil { // apt reads HTTP's two older forms too
		date, err = http.ParseTime(value)
	}
	if err != nil {
		return nil
	}
	return &IndexDate{Unix: date.Unix(), Release: releaseField.Match(text)}
}

// String gives the date as RFC 3339 does.
func (d IndexDate) String() string { return time.Unix(d.Unix, 0).UTC().Format(time.RFC3339) }
