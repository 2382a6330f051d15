package visit

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// pollSlowly runs three commands that take a second between two requests. The third must be fresh, and the second should be.
func pollSlowly(t *testing.T, role Role) (fault error) {
	c := newClient(t, false)
	var got [3]uint64
	for i := range got {
		got[i] = c.ask(2*Pause, Request{Path: "a/entry", Role: role})
		c.want(got[i], c.ask(second, Request{Path: "b/entry", Role: role}))
		c.newest = 2
	}
	if c.want(2, got[2]); got[1] != 2 {
		fault = fmt.Errorf("its commands get versions %v", got)
	}
	return fault
}

func TestKnownZypperWithALargeRepositoryGetsTheNewestVersionAtOnce(t *testing.T) {
	testbug.Known(t, "zypper-with-a-large-repository-is-a-command-behind", pollSlowly(t, Entry))
}

func TestKnownPipWithALargeWheelGetsTheNewestVersionAtOnce(t *testing.T) {
	testbug.Known(t, "pip-with-a-large-wheel-is-a-command-behind", pollSlowly(t, Index))
}

func TestKnownASignedDnfsFirstCommandAfterARecoverySucceeds(t *testing.T) {
	c := newClient(t, true)
	entry := func(repository string) Request {
		return Request{Path: repository + "/repomd.xml"}.From("GET", "", filename.EntryPoint, false)
	}
	for _, repository := range []string{"a", "b"} {
		c.ask(0, entry(repository))
		c.ask(0, Request{Path: repository + "/repomd.xml.asc"})
	}
	c.newest++
	c.ask(2*Pause, entry("a"))
	var fault error
	if v := c.Lost(entry("a"), c.offer(), c.now); v.Version != 2 {
		fault = fmt.Errorf("it is refused version %d", v.Version)
	}
	testbug.Known(t, "signed-dnf4-fails-once-after-a-recovery", fault)
}

// Behind a proxy no connection shows that the child, which has spent 3 s on a tool, is not the next command.
func TestKnownPipsSlowBuildBehindAProxyKeepsItsVersion(t *testing.T) {
	c := newClient(t, false)
	c.ask(0, Request{Path: "app/", Builds: true})
	c.Visit = c.Building()
	c.ask(second, Request{Path: "same/entry", Builds: true})
	c.newest++
	var fault error
	if got := c.ask(Pause, Request{Path: "app/", Builds: true}); got != 1 {
		fault = fmt.Errorf("it moves to version %d", got)
	}
	testbug.Known(t, "pip-that-builds-source-packages-is-mixed", fault)
}

func TestAMissingPageBeginsNoCommandOnceAnotherHasBeenGiven(t *testing.T) {
	c := newClient(t, false)
	missing := Request{Path: "new/", Opens: true}
	c.ask(0, Request{Path: "app/"})
	c.newest++
	if c.ask(Pause, missing); !c.Rounds.BeginWithMissing(missing) {
		t.Error("alone it begins none")
	}
	if c.ask(0, Request{Path: "lib/", Opens: true}); c.Rounds.BeginWithMissing(missing) {
		t.Error("it begins one after another page")
	}
}
