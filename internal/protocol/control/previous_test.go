package control

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

func TestAPublishInDoubtStaysInDoubtWhenTheLeadPassesToAnOlderRelease(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		node := f.node("", func(context.Context, Caller, Request, io.Reader) (Outcome, error) {
			return Outcome{}, malformed(errors.New(`json: unknown field "takes_rebuilt"`))
		})
		client := f.client(time.Minute, node)
		client.inDoubt.Store("id", true)
		outcome, err := client.Publish(t.Context(), Request{ID: "id", TakesRebuilt: true}, func(func(manifest.Change, error) bool) {})
		if !errors.Is(err, fail.ErrUnknownOutcome) {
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
