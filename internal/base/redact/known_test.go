package redact

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAPartOfAKeyThatLooksLikeAWordIsHidden(t *testing.T) {
	const part = "BET4zSxlxzofrqeim7ddLf6M"
	f := newFilter()
	f.learn(part)
	var fault error
	if f.hide(part) == part {
		fault = errors.New("it is shown")
	}
	testbug.Known(t, "v5-20-key-in-variable-is-printed", fault)
}
