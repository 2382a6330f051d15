package control

import (
	"context"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

func TestALeaderOn060IsSentNoFieldThatItRefuses(t *testing.T) {
	request := Request{ID: "id", TakesRebuilt: true, UndoesIn: "a", Intent: &Intent{WholeSet: true, SpreadOnly: true}}
	want := Request{ID: "id", Intent: &Intent{SpreadOnly: true}}
	if got := request.ForPreviousRelease(); !reflect.DeepEqual(got, want) || !request.Intent.WholeSet {
		t.Errorf("got %+v, and the original has %+v", got, request.Intent)
	}
}

func TestAPublishInDoubtGoesOnWhenTheLeadPassesTo060(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		node := f.node("", func(_ context.Context, _ Caller, request Request, _ io.Reader) (Outcome, error) {
			if request.TakesRebuilt {
				return Outcome{}, malformed(errors.New(`json: unknown field "takes_rebuilt"`))
			}
			return Outcome{Version: 2}, nil
		})
		client := f.client(time.Minute, node)
		client.inDoubt.Store("id", true)
		outcome, err := client.Publish(t.Context(), Request{ID: "id", TakesRebuilt: true}, func(func(manifest.Change, error) bool) {})
		if outcome.Version != 2 {
			t.Errorf("got %+v, %v", outcome, err)
		}
	})
}

func TestATakeOutAtALeaderOn070SaysToFinishTheUpgrade(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		node := f.node("", func(context.Context, Caller, Request, io.Reader) (Outcome, error) {
			return Outcome{}, malformed(errors.New(`json: unknown field "takes_out"`))
		})
		request := Request{ID: "id", Intent: &Intent{TakesOut: true}}
		_, err := f.client(time.Minute, node).Publish(t.Context(), request, func(func(manifest.Change, error) bool) {})
		if !errors.Is(err, fail.ErrUnavailable) || !strings.Contains(err.Error(), "finish upgrading") {
			t.Errorf("got %v", err)
		}
	})
}
