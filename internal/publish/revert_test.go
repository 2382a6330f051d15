package publish

import (
	"context"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

func TestARetriedRevertUndoesNothingMore(t *testing.T) {
	t.Parallel()
	for name, reversal := range map[string]Reversal{
		"plain":   {Version: 2},
		"to":      {Version: 1, Since: true},
		"amended": {Version: 2, Amend: func(context.Context, string) error { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			u, other := r.user(t), r.user(t)
			publish := func(member string) {
				_, err := other.tar(makeTar(t, member), func(p *Publisher) { p.Request.Overwrite = true })
				check(t, err)
			}
			revert := func(options ...option) (control.Outcome, error) {
				return u.run(options, func(p *Publisher) error { return p.Revert(t.Context(), reversal) })
			}
			publish("f=1")
			publish("f=2")
			if _, err := revert(failing(loseReply)); !errors.Is(err, fail.ErrUnknownOutcome) {
				t.Fatal(err)
			}
			publish("f=4")
			got, err := revert()
			answered := err == nil && got.Version == 3
			if reversal.Since { // which may be meant anew, so it must not succeed either
				answered = err != nil && strings.Contains(err.Error(), "as version 3")
			}
			if !answered || !maps.Equal(u.head(), tree{"f": file("4")}) {
				t.Errorf("the retry gave version %d, %v, and left %q", got.Version, err, u.head())
			}
		})
	}
}

// overtaken lets another publish land just before a publisher's second request.
type overtaken struct {
	Origin
	requests int
	overtake func()
}

func (o *overtaken) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	if request.DryRun {
		return o.Origin.Publish(ctx, request, changes)
	}
	o.requests++
	if o.requests == 2 {
		o.overtake()
	}
	return o.Origin.Publish(ctx, request, changes)
}

func TestAnOverwriteWinsOnlyOverWhatItHasCompared(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	u.write("index", "a")
	u.write("a", "a")
	_, err := u.publish(nil)
	check(t, err)
	overwrite := func(p *Publisher) { p.Request.Overwrite = true }
	_, err = other.tar(makeTar(t, "index=theirs"), overwrite)
	check(t, err)

	u.write("index", "a, again")
	_, err = u.publish(nil, overwrite, func(p *Publisher) {
		p.Origin = &overtaken{Origin: p.Origin, overtake: func() {
			_, err := other.tar(makeTar(t, "index=nothing"), overwrite, func(p *Publisher) { p.Delete = []string{"a"} })
			check(t, err)
		}}
	})
	if !errors.Is(err, fail.ErrConflict) || !maps.Equal(u.head(), tree{"index": file("nothing")}) {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestAJobThatRevertsItsIDAgainSparesALaterVersion(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	job, maintainer := r.user(t), r.user(t)
	job.mustTar("other=1")
	_, err := job.tar(makeTar(t, "conf=new"), named("build-7"))
	check(t, err)
	undo := func() (control.Outcome, error) {
		return job.run(nil, func(p *Publisher) error { return p.RevertNamed(t.Context(), "build-7", Reversal{}) })
	}
	undone, err := undo()
	check(t, err)
	if again, err := undo(); err != nil || again.Made {
		t.Errorf("while the revert stood, its repeat gave %+v, %v", again, err)
	}
	_, err = maintainer.revert(undone.Version)
	check(t, err)
	if _, err := undo(); err == nil || job.head()["conf"] != file("new") {
		t.Errorf("got %v, and the head holds %q", err, job.head())
	}
}

// renumbering answers as an origin does whose recovery has merged a request into its own version.
type renumbering struct{ Origin }

func (o renumbering) BeginNamed(ctx context.Context, name string) (control.Ticket, error) {
	ticket, err := o.Origin.BeginNamed(ctx, name)
	ticket.NameUsed, ticket.Named = true, &control.Outcome{Version: trust.EpochSize + 1, Made: true}
	return ticket, err
}

func TestAnIDThatARecoveryRenumberedIsNotReverted(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("f=1")
	_, err := u.run(nil, func(p *Publisher) error {
		p.Origin = renumbering{p.Origin}
		return p.RevertNamed(t.Context(), "job", Reversal{})
	})
	if !errors.Is(err, fail.ErrNotFound) || !strings.Contains(err.Error(), "a recovery has merged") {
		t.Errorf("got %v", err)
	}
}
