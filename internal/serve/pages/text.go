package pages

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Span writes a length of time to about two figures.
func Span(d time.Duration) string {
	d = max(d, 0)
	switch {
	case d < 10*time.Second:
		return humanize.FtoaWithDigits(d.Round(10*time.Millisecond).Seconds(), 2) + " s"
	case d < 100*time.Second:
		return fmt.Sprintf("%.0f s", d.Seconds())
	case d < 100*time.Minute:
		return fmt.Sprintf("%.0f min", d.Minutes())
	case d < 72*time.Hour:
		return fmt.Sprintf("%.0f h", d.Hours())
	}
	return fmt.Sprintf("%.0f days", d.Hours()/24)
}

// EscapePath percent-encodes every byte but slashes and RFC 3986's unreserved
// ones. The result means the same in a header, in HTML and to a shell.
func EscapePath(path string) string {
	if !strings.ContainsFunc(path, needsEscape) {
		return path
	}
	var escaped strings.Builder
	for _, b := range []byte(path) {
		if needsEscape(rune(b)) {
			fmt.Fprintf(&escaped, "%%%02X", b)
		} else {
			escaped.WriteByte(b)
		}
	}
	return escaped.String()
}

func needsEscape(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("-._~/", r)
}

// Visible spells out the bytes of a name that a page couldn't show, or that
// would change how the text around them reads.
func Visible(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r == '\uFFFD' || !strconv.IsPrint(r) }) {
		return name
	}
	return strconv.Quote(name)
}

// Percent writes a share, rounded down so that only the whole is 100%.
func Percent(share float64) string { return fmt.Sprintf("%.1f%%", math.Floor(share*1000+1e-6)/10) }
