package pgp_test

import (
	"testing"

	"github.com/harborline/slipway/internal/format/pgp"
	"github.com/harborline/slipway/internal/testutil/testpgp"
)

func TestCanStandIn(t *testing.T) {
	const text, other = "Suite: stable \nDate: today\n", "Suite: stable\nDate: yesterday\n"
	key := testpgp.NewKey()
	inline, detached := key.ClearSign(text), key.Sign(text, true)
	// One signature in 65,536 seems to fit a text that it doesn't, so it takes two.
	stale := key.Sign(other, true)
	if pgp.CanStandIn([]byte(text), []byte(stale), []byte(inline)) {
		stale = key.Sign(other+"\n", true)
	}
	for name, row := range map[string]struct {
		text, detached, inline string
		want                   bool
	}{
		"sound":           {text, detached, inline, true},
		"no armor":        {text, key.Sign(text, false), inline, false},
		"another key":     {text, testpgp.NewKey().Sign(text, true), inline, false},
		"another text":    {other, stale, inline, false},
		"stale signature": {text, stale, inline, false},
		"not signed":      {text, detached, text, false},
		"empty":           {},
	} {
		if got := pgp.CanStandIn([]byte(row.text), []byte(row.detached), []byte(row.inline)); got != row.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
