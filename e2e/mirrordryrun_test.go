package e2e

import (
	"testing"
	"time"
)

func TestAMirrorsDryRunChecksTheDiskLimit(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("head -c 3000000 /dev/urandom >tree/f; slipway publish tree")
	s.wantExit(2, "raise --disk-limit", "slipway mirror --dry-run --disk-limit 2MB")
	s.want("Version 1", "slipway mirror --dry-run --disk-limit 10GB | cut -c-9")
}
