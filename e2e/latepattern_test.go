package e2e

import (
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestAnImmutablePatternThatOnlyAMissedMirrorHadComesBack(t *testing.T) {
	d := newDrill(t)
	d.recoverWithoutTheLastActs(func(control.Takedown) { d.sh("slipway immutable add '*.img' '*.iso'") })
	if early := d.sh("slipway immutable"); early != "" {
		t.Fatalf("the recovery knew of %s", early)
	}
	const publish = `mkdir -p discs; echo %s >discs/%s; slipway publish discs --prefix discs --overwrite --state "$(mktemp -dp .)"`
	d.sh(publish, "one", "a.iso")
	d.sh(publish, "one", "a.img")
	d.sh(publish, "two", "a.img") // so that pattern would be untrue

	d.startMirror(1)
	d.awaitOutput("*.iso", "slipway immutable")
	if patterns := d.sh("slipway immutable"); patterns != "*.iso" {
		t.Errorf("the patterns are %s", patterns)
	}
	if out, err := d.try(publish, "two", "a.iso"); err == nil || !strings.Contains(out, "immutable") {
		t.Errorf("other bytes got %v: %s", err, out)
	}
}
