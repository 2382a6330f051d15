package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAnIndexDoesNotLandWithoutAPackageThatWasStagedAfterIt(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir -p i p/pool; echo Filename: pool/a.deb >i/Packages; echo a >p/pool/a.deb; slipway grant publisher b -o b.key")
	s.sh("slipway publish i --prefix r --stage s; slipway publish p --prefix r --stage s --key b.key")
	s.sh("slipway revoke b; slipway stage drop s --revoked")
	var fault error
	if _, err := s.try("slipway publish --from-stage s"); err == nil {
		fault = errors.New("the index landed without its package")
	}
	testbug.Known(t, "staged-index-outlives-a-later-package", fault)
}
