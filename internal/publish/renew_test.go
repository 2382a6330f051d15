package publish

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// A busyOrigin has forgotten the first request by the time that it is sent.
type busyOrigin struct {
	Origin
	forgotten string
}

func (o *busyOrigin) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	if o.forgotten == "" || o.forgotten == request.ID {
		o.forgotten = request.ID
		return control.Outcome{}, control.ErrForgotten
	}
	return o.Origin.Publish(ctx, request, changes)
}

func TestAnUploadThatOutlastsTheOriginsMemoryLandsUnderANewID(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("f", "one")
	outcome, err := u.publish(nil, func(p *Publisher) { p.Origin = &busyOrigin{Origin: p.Origin} })
	if err != nil || !outcome.Made {
		t.Errorf("got %+v, %v", outcome, err)
	}
}

func TestAnUploadWithAnIDThatOutlastsTheOriginsMemoryLandsOnce(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	for _, made := range []bool{true, false} {
		outcome, err := u.tar(makeTar(t, "f=1"), func(p *Publisher) {
			p.Request.Name = "job-1"
			p.Origin = &busyOrigin{Origin: p.Origin}
		})
		if err != nil || outcome.Version != 1 || outcome.Repeated == made {
			t.Errorf("got %+v, %v", outcome, err)
		}
	}
}

// A renewedOrigin forgets every request that is not being kept open.
type renewedOrigin struct {
	Origin
	kept chan keptRequest
}

type keptRequest struct {
	id    string
	until context.Context
}

func (o renewedOrigin) KeepOpen(ctx context.Context, request string) {
	o.kept <- keptRequest{request, ctx}
}

func (o renewedOrigin) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	select {
	case kept := <-o.kept:
		if kept.id == request.ID && kept.until.Err() == nil {
			return o.Origin.Publish(ctx, request, changes)
		}
	case <-time.After(testcluster.Timeout):
	}
	return control.Outcome{}, errors.New("the request was left to be forgotten")
}

func TestAPublisherKeepsItsRequestOpen(t *testing.T) {
	t.Parallel()
	_, err := newRig(t).user(t).tar(makeTar(t, "f=1"), func(p *Publisher) { p.Origin = renewedOrigin{p.Origin, make(chan keptRequest, maxAttempts)} })
	check(t, err)
}
