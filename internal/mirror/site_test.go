package mirror

import (
	"testing"
	"time"
)

func TestAMirrorsSiteIsThatOfItsNearestOriginNode(t *testing.T) {
	const ms = time.Millisecond
	last := site{2, 41 * ms}
	for name, c := range map[string]struct {
		distances  []time.Duration
		last, want site
	}{
		"nodes side by side":           {[]time.Duration{160 * ms, 150 * ms, 155 * ms}, last, site{}},
		"one of those is down":         {[]time.Duration{0, 10 * ms, 11 * ms}, site{}, site{}},
		"a node in each region":        {[]time.Duration{90 * ms, 30 * ms, 130 * ms}, last, site{1, 31 * ms}},
		"two in the mirror's region":   {[]time.Duration{90 * ms, 35 * ms, 30 * ms}, site{}, site{1, 31 * ms}},
		"the nearest is down at start": {[]time.Duration{150 * ms, 130 * ms, 0}, last, last},
		"none has answered":            {[]time.Duration{0, 0, 0}, last, last},
	} {
		if got := siteAt(c.distances, c.last); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
