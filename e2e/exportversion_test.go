package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyTheFlagTakesAnExportBack(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.sh("for n in 1 2; do echo $n >tree/a; SLIPWAY_VERSION=$(slipway publish tree) slipway export site; done")
	if out, err := s.try("SLIPWAY_VERSION=1 slipway export site"); err == nil || !strings.Contains(out, "--version 1") {
		t.Errorf("with a variable that was left over: %v\n%s", err, out)
	}
	s.want("2\n2", "SLIPWAY_VERSION=2 slipway export site; cat site/current/a")
	s.want("1\n1", "slipway export site --version 1; cat site/current/a")
}
