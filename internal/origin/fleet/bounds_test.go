package fleet

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

func TestAURLThatLooksPinnedIsRefused(t *testing.T) {
	r := NewRegister(nil, trust.Root{}, nil, nil, time.Now())
	for url, taken := range map[string]bool{"http://m/v/99": false, "http://m/v/99/": false, "http://m/a/v/7/b": false, "http://m/v/9a": true, "http://m/dev/9": true} {
		if _, err := r.CheckIn("m", Report{URL: url}, time.Now()); (err == nil) != taken {
			t.Errorf("%s: %v", url, err)
		}
	}
}
