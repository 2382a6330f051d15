package quota

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

// Hours are a part of each day, by the machine's local time. The zero value is all of it.
type Hours struct {
	from, to int // minutes since midnight
}

var hoursForm = regexp.MustCompile(`^([01]?\d|2[0-3]):([0-5]\d) *- *(?:([01]?\d|2[0-3]):([0-5]\d)|24:00)$`)

// Set reads hours such as 22:00-06:00.
func (h *Hours) Set(text string) error {
	match := hoursForm.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return fmt.Errorf("%q is not a span of hours: write it like 22:00-06:00", text)
	}
	var n [4]int
	for i := range n {
		n[i], _ = strconv.Atoi(match[i+1]) // 24:00 gives 0
	}
	next := Hours{60*n[0] + n[1], 60*n[2] + n[3]}
	if next.from == next.to && match[3] != "" {
		return fmt.Errorf("%q ends as it begins: leave the setting out to sync at any hour", text)
	}
	*h = next
	return nil
}

// UnmarshalText reads what Set does.
func (h *Hours) UnmarshalText(text []byte) error { return h.Set(string(text)) }

func (h Hours) String() string {
	if h.to == 0 {
		h.to = 24 * 60
	}
	return fmt.Sprintf("%02d:%02d-%02d:%02d", h.from/60, h.from%60, h.to/60, h.to%60)
}

// Type names the flag's argument in help.
func (Hours) Type() string { return "hours" }

// Include reports whether a time is within the hours, in its own zone.
func (h Hours) Include(t time.Time) bool {
	minute := 60*t.Hour() + t.Minute()
	if h.from < h.to {
		return h.from <= minute && minute < h.to
	}
	return h.from <= minute || minute < h.to
}

// CheckZone refuses hours that would go by UTC because the variable TZ couldn't be read as a zone. Go falls back in silence.
func (h Hours) CheckZone(tz string, local *time.Location) error {
	name := strings.TrimPrefix(tz, ":")
	if h == (Hours{}) || local.String() != "UTC" || name == "" || name == "UTC" || name == "UTC0" {
		return nil
	}
	return fail.As(fail.ErrUsage, "sync_hours go by local time, but TZ=%q names no zone that this system has: give a name such as Europe/Berlin, and install tzdata", tz)
}
