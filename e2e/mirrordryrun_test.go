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

func TestAMirrorsDryRunPassesALimitThatHoldsTheTreeAsStored(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("head -c 2000000 /dev/urandom >tree/f; for i in 1 2 3 4 5 6 7 8 9; do cp tree/f tree/$i; done; seq -f %%01000g 20000 >tree/text; slipway publish tree")
	s.want("Version 1", "slipway mirror --dry-run --disk-limit 15MB 2>said | cut -c-9; grep -q 'may do' said")
	s.sh("mkdir next; head -c 30000000 /dev/urandom >next/f; slipway publish next --prefix next --stage next") // which swells the origin's store
	s.want("Version 1", "slipway mirror --dry-run --disk-limit 15MB | cut -c-9")
	s.want("1", "slipway mirror --once --data copy --disk-limit 15MB")
}
