package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func TestADoubtfulIDIsNotLookedUpInTheRecordOnceItIsForgotten(t *testing.T) {
	var s State
	builder := credential.Identity{Name: "builder"}
	s.noteLanded(builder, "0.a", "landed", decision{Version: 1})
	s.noteLanded(builder, "0.b", "doubtful", decision{Refusal: doubtOf(2)})
	for i := range MaxRequests {
		s.noteLanded(builder, fmt.Sprint(i, ".c"), "", decision{Version: 3})
	}
	for name, lookedUp := range map[string]bool{"landed": true, "doubtful": false} {
		if _, _, err := s.find(builder, "30000.d", name); err == nil || errors.Is(err, control.ErrForgotten) != lookedUp {
			t.Errorf("%s: %v", name, err)
		}
	}
}
