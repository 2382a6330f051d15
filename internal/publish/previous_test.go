package publish

import (
	"context"
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
)

func TestALeaderOn060IsSentNoFieldThatItRefuses(t *testing.T) {
	request := control.Request{ID: "id", TakesRebuilt: true, UndoesIn: "a", Intent: &control.Intent{WholeSet: true, SpreadOnly: true}}
	want := control.Request{ID: "id", Intent: &control.Intent{SpreadOnly: true}}
	if got := forPreviousRelease(request); !reflect.DeepEqual(got, want) || !request.Intent.WholeSet {
		t.Errorf("got %+v, and the original has %+v", got, request.Intent)
	}
}

// succeededBy060 is an origin whose lead passes to a node on 0.6.0 after each ticket.
type succeededBy060 struct{ Origin }

func (o succeededBy060) Publish(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	if request.TakesRebuilt {
		return control.Outcome{}, fail.As(fail.ErrUsage, `malformed request: json: unknown field "takes_rebuilt"`)
	}
	return o.Origin.Publish(ctx, request, all)
}

func TestAPublishGoesOnWhenTheLeadPassesTo060(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("f", "content")
	if _, err := u.publish(nil, func(p *Publisher) { p.Origin = succeededBy060{p.Origin} }); err != nil {
		t.Error(err)
	}
}
