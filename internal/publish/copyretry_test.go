package publish

import (
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestAnInterruptedCopyIsKnownAgain(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	send := func(c control.Copy, options ...option) (control.Outcome, error) {
		w := control.NewCopyWriter()
		check(t, w.Add(c))
		list, err := w.Finish()
		check(t, err)
		return u.tar(makeTar(t), append(options, func(p *Publisher) { p.Copies = &control.Copies{List: list} })...)
	}
	u.mustTar("a=1", "x=", "y=")
	move := control.Copy{Source: "a", Dest: "b", Move: true}
	_, err := send(move, failing(loseReply))
	wantUnknown(t, err)
	other := control.Copy{Source: "b", Dest: "c"}
	_, err = send(other, failing(loseReply))
	wantUnknown(t, err)
	if outcome, err := send(move); err != nil || outcome.Version != 2 {
		t.Errorf("the move's retry gave version %d: %v", outcome.Version, err)
	}
	u.mustTar("c=2")
	if outcome, err := send(other); err == nil {
		t.Errorf("a copy that has since been replaced gave version %d", outcome.Version)
	}
}

func TestAnInterruptedMovesIDGetsItsVersionThoughItsSourceHasGained(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	w := control.NewCopyWriter()
	check(t, w.Add(control.Copy{Source: "testing", Dest: "stable", Move: true}))
	list, err := w.Finish()
	check(t, err)
	moving := func(p *Publisher) { p.Copies = &control.Copies{List: list} }
	u.mustTar("testing/old=1")
	_, err = u.tar(makeTar(t), moving, named("promote"), failing(loseReply))
	wantUnknown(t, err)
	u.mustTar("testing/new=2")
	if outcome, err := u.tar(makeTar(t), moving, named("promote")); err != nil || !outcome.Repeated || outcome.Version != 2 {
		t.Errorf("got version %d and %v, want the first run's", outcome.Version, err)
	}
}

func TestAnInterruptedBuildersIDIsKnownAfterARevert(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	staging := func(p *Publisher) { p.Request.Stage = "incoming" }
	u.mustTar("a=")
	_, err := u.tar(makeTar(t, "pkg=bad"), staging, named("build"), failing(loseReply))
	wantUnknown(t, err)
	_, err = u.tar(makeTar(t), func(p *Publisher) { p.Request.FromStage.Name = "incoming" })
	check(t, err)
	_, err = u.revert(2)
	check(t, err)
	if outcome, err := u.tar(makeTar(t, "pkg=bad"), staging, named("build")); err != nil || !outcome.Repeated {
		t.Errorf("the rerun got %v, and was taken for a repeat: %v", err, outcome.Repeated)
	}
}

func TestAnInterruptedCopyFromABaseStandsThoughItsSourceHasChanged(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	w := control.NewCopyWriter()
	check(t, w.Add(control.Copy{Source: "b", Dest: "e"}))
	list, err := w.Finish()
	check(t, err)
	copying := func(p *Publisher) {
		p.Copies, p.Request.Base, p.Request.Overwrite = &control.Copies{List: list}, 1, true
	}
	u.mustTar("b/x=1")
	_, err = u.tar(makeTar(t), copying, failing(loseReply))
	wantUnknown(t, err)
	u.mustTar("b/y=2")
	if outcome, err := u.tar(makeTar(t), copying); err != nil || outcome.Version != 2 {
		t.Errorf("got version %d and %v, want the first run's", outcome.Version, err)
	}
}
