package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestADoubtfulIDIsNotLookedUpInTheRecordOnceItIsForgotten(t *testing.T) {
	var q requests
	q.land("builder", "0.a", "landed", decision{Version: 1})
	q.land("builder", "0.b", "doubtful", decision{Refusal: doubtOf(2)})
	for i := range MaxRequests {
		q.land("builder", fmt.Sprint(i, ".c"), "", decision{Version: 3})
	}
	for name, lookedUp := range map[string]bool{"landed": true, "doubtful": false} {
		if _, _, err := q.find("builder", "30000.d", name); err == nil || errors.Is(err, control.ErrForgotten) != lookedUp {
			t.Errorf("%s: %v", name, err)
		}
	}
}
