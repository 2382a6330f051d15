package publish

import (
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/control"
)

func TestALeaderOn060IsSentNoFieldThatItRefuses(t *testing.T) {
	request := control.Request{ID: "id", TakesRebuilt: true, UndoesIn: "a", Intent: &control.Intent{WholeSet: true, SpreadOnly: true}}
	want := control.Request{ID: "id", Intent: &control.Intent{SpreadOnly: true}}
	if got := forPreviousRelease(request); !reflect.DeepEqual(got, want) || !request.Intent.WholeSet {
		t.Errorf("got %+v, and the original has %+v", got, request.Intent)
	}
}
