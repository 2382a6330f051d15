package publish

import (
	"context"
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

func allowingUndo(p *Publisher) { p.Request.AllowUndo = true }

func toStage(name string) option { return func(p *Publisher) { p.Request.Stage = name } }

func landingStage(name string) option { return func(p *Publisher) { p.Request.FromStage.Name = name } }

// overtakenOrigin lets something else happen just before a request arrives.
type overtakenOrigin struct {
	Origin
	first func()
}

func (o overtakenOrigin) Publish(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	o.first()
	return o.Origin.Publish(ctx, request, all)
}

func TestAFixDoesNotRepublishALandingThatIsRevertedMeanwhile(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, admin := r.user(t), r.user(t)
	u.write("old", "old")
	_, err := u.publish(nil)
	check(t, err)
	u.write("release", "bad")
	_, err = u.publish(nil, toStage("next"))
	check(t, err)
	landed, err := admin.tar(makeTar(t), landingStage("next"))
	check(t, err)

	u.write("fix", "fix")
	_, err = u.publish(nil, func(p *Publisher) {
		p.Origin = overtakenOrigin{p.Origin, func() {
			_, err := admin.revert(landed.Version)
			check(t, err)
		}}
	})
	if !errors.Is(err, fail.ErrConflict) || u.head()["release"] != "" {
		t.Fatalf("got %v, and the head holds %q", err, u.head())
	}
}

func TestALandingIsNoRetryOfAnInterruptedPublish(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u := r.user(t)
	u.write("index", "1")
	_, err := u.publish(nil, failing(loseReply))
	wantUnknown(t, err)
	_, err = r.user(t).tar(makeTar(t, "new=1"), toStage("incoming"))
	check(t, err)
	_, err = u.publish(nil, landingStage("incoming"))
	if err != nil || u.head()["new"] == "" {
		t.Fatalf("got %v, and the head holds %q", err, u.head())
	}
}

func TestAnInterruptedJobIsStagedAgainAfterADrop(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	_, err := u.tar(makeTar(t, "a=1"), toStage("incoming"), named("a"), failing(loseReply))
	wantUnknown(t, err)
	_, err = u.tar(makeTar(t, "b=1"), toStage("incoming"))
	check(t, err)
	_, err = control.DropStage.Do(t.Context(), u.origin, control.StageDrop{Name: "incoming", Through: 2})
	check(t, err)
	again, err := u.tar(makeTar(t, "a=1"), toStage("incoming"), named("a"))
	if err != nil || again.Staged.Revision != 3 {
		t.Fatalf("got %+v, %v", again, err)
	}
}

type forgetfulOrigin struct{ Origin }

func (forgetfulOrigin) Settle(context.Context, string) (control.Outcome, bool, error) {
	return control.Outcome{}, false, control.ErrForgotten
}

func TestAForgottenRequestKeepsItsReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, admin := r.user(t), r.user(t)
	admin.mustTar("index=1")
	_, err := u.tar(makeTar(t, "bad=1"), failing(loseReply))
	wantUnknown(t, err)
	_, err = admin.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"bad"} })
	check(t, err)

	forgotten := func(p *Publisher) { p.Origin = forgetfulOrigin{p.Origin} }
	_, err = u.tar(makeTar(t, "other=1"), forgotten)
	check(t, err)
	if _, err := u.tar(makeTar(t, "bad=1"), forgotten); err == nil || u.head()["bad"] != "" {
		t.Fatalf("got %v, and the head holds %q", err, u.head())
	}
	_, err = u.tar(makeTar(t, "bad=1"), forgotten, named("anew"))
	check(t, err)
}
