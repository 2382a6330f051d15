package publish

import (
	"testing"

	"github.com/harborline/slipway/internal/control"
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
