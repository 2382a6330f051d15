package e2e

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

// A checkoutStep is the one system call by which a checkout of version 2 changes the file f.
type checkoutStep struct {
	call         string
	before, edit string // make versions 1 and 2 in the folder tree
	taken, undo  string
}

var checkoutSteps = map[string]checkoutStep{
	"added":    {"renameat", ":", "echo 2 >tree/f", "test -e copy/f", "rm copy/f"},
	"replaced": {"renameat", "echo 1 >tree/f", "echo 2 >tree/f", "grep -q 2 copy/f", "echo 1 >copy/f"},
	"removed":  {"unlinkat", "echo 1 >tree/f", "rm tree/f", "test ! -e copy/f", "echo 1 >copy/f"},
}

// start begins a checkout that strace tampers with at the step, and returns a function that kills it.
func (step checkoutStep) start(t *testing.T, tamper string) (_ *site, kill func()) {
	need(t, "strace")
	s := newLoneSite(t, time.Hour)
	if out, err := s.try("strace -o /dev/null true"); err != nil {
		testhost.Lacks(t, "strace can't trace here: ", out)
	}
	s.sh("touch tree/a tree/b; %s; slipway publish tree --state publisher; slipway checkout copy", step.before)
	s.sh("%s; slipway publish tree --state publisher", step.edit)
	stop := s.serve(`strace -I 1 -f -o trace -P $W/copy -e trace=%s -e inject=%[1]s:%s sh -c 'echo $$ >pid; exec slipway checkout copy'`, step.call, tamper)
	return s, func() {
		s.sh("kill -KILL $(cat pid)")
		stop()
	}
}

func TestUndoingTheStepThatACheckoutWasKilledInIsAConflict(t *testing.T) {
	t.Parallel()
	for name, step := range checkoutSteps {
		t.Run(name, func(t *testing.T) {
			s, kill := step.start(t, "delay_exit=600s")
			s.awaitOutput("taken", "%s && echo taken", step.taken)
			kill()
			if got := s.sh("%s; slipway publish copy >/dev/null 2>&1 || echo $?", step.undo); got != "3" {
				t.Errorf("the publish gave %q, not a conflict", got)
			}
		})
	}
}

func TestACheckoutThatIsKilledJustBeforeAStepResumes(t *testing.T) {
	t.Parallel()
	for name, step := range checkoutSteps {
		t.Run(name, func(t *testing.T) {
			s, kill := step.start(t, "delay_enter=600s")
			s.awaitOutput(step.call, "cat trace")
			kill()
			s.sh("if %s; then exit 1; fi; slipway checkout copy; diff -r -x .slipway-copy tree copy", step.taken)
		})
	}
}

func TestACheckoutWhoseStepFailsResumes(t *testing.T) {
	t.Parallel()
	for name, step := range checkoutSteps {
		t.Run(name, func(t *testing.T) {
			s, _ := step.start(t, "error=EACCES:when=1")
			s.awaitOutput("exited with 1", "cat trace")
			s.sh("chmod -R u+w copy; slipway checkout copy; diff -r -x .slipway-copy tree copy")
		})
	}
}
