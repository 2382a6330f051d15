package publish

import (
	"errors"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

// interruptedDeletion has a working copy whose publish of a list deleted a, as version 2, and never heard so.
func interruptedDeletion(t *testing.T, list []string) *user {
	u := newRig(t).user(t)
	u.mustTar("a=", "b=", "c=")
	check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("a"))))
	_, err := u.publish(list, failing(loseReply))
	wantUnknown(t, err)
	return u
}

// mustDryRun also settles an interrupted publish, which the rig's checkout can't.
func (u *user) mustDryRun() {
	_, err := u.publish(nil, func(p *Publisher) {
		p.Request.DryRun = true
		p.Preview = func(changes) error { return nil }
	})
	check(u.t, err)
}

func TestAListIsNoRetryOfAWholeTree(t *testing.T) {
	t.Parallel()
	u := interruptedDeletion(t, nil)
	u.mustTar("a=2")
	if _, err := u.publish([]string{"a"}, overwriting); err != nil || u.head()["a"] != "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestAListedDeletionThatMayBeARetryOrANewJobIsRefused(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(*user){
		"a checkout": func(u *user) {
			u.mustDryRun()
			check(u.t, u.checkout(steady()))
		},
		"another list": func(u *user) {
			u.write("c", "2")
			_, err := u.publish([]string{"c"})
			check(u.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			list := []string{"a"}
			u := interruptedDeletion(t, list)
			between(u)
			u.mustRevert(2)
			if _, err := u.publish(list, overwriting); !errors.Is(err, fail.ErrConflict) || u.head()["a"] == "" {
				t.Fatalf("got %v, and the head holds %q", err, u.head())
			}
			if _, err := u.publish(list, overwriting, named("new")); err != nil || u.head()["a"] != "" {
				t.Errorf("with an id: got %v, and the head holds %q", err, u.head())
			}
		})
	}
}

func TestARetryGivesItsVersionUntilThatIsReported(t *testing.T) {
	t.Parallel()
	u := interruptedDeletion(t, nil)
	u.mustTar("unrelated=")
	u.mustDryRun()
	_, err := u.publish(nil, func(p *Publisher) { p.Report = func(control.Outcome) error { return errInterrupted } })
	wantUnknown(t, err)
	if got, err := u.publish([]string{"b"}); err != nil || got.Made {
		t.Errorf("another job got %+v, %v", got, err)
	}
	for _, want := range []uint64{2, 3} {
		if got := u.mustPublish(); got != want {
			t.Errorf("got version %d, not %d", got, want)
		}
	}
}

func TestAnInterruptedRunsVersionIsNotGivenForALaterTree(t *testing.T) {
	t.Parallel()
	u := interruptedDeletion(t, nil)
	u.mustRevert(2)
	u.mustDryRun()
	check(t, u.checkout(steady()))
	if got := u.mustPublish(); got != 3 {
		t.Errorf("got version %d", got)
	}
}

func TestTheRetryOfAListedDeletionIsNoMisspelling(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("a=", " a=", "b=")
	check(t, errors.Join(u.checkout(steady()), os.Remove(u.at(" a"))))
	_, err := u.publish([]string{" a"}, failing(loseReply))
	wantUnknown(t, err)
	if got, err := u.publish([]string{" a"}); err != nil || got.Version != 2 {
		t.Errorf("got version %d, %v", got.Version, err)
	}
}
