package units

import (
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

// ParseTime takes no time without a zone, since it must mean one version on every machine.
func ParseTime(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "20060102T150405Z", time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil && !at.IsZero() {
			return at, nil
		}
	}
	if seconds, found := strings.CutPrefix(text, "@"); found {
		if unix, err := strconv.ParseUint(seconds, 10, 40); err == nil {
			return time.Unix(int64(unix), 0), nil
		}
	}
	return time.Time{}, fail.As(fail.ErrUsage, "%.80q is not a time such as 2027-01-08T09:30:00Z, @1799400600, or 2027-01-08 for the start of that day in UTC", text)
}
