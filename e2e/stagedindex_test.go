package e2e

import (
	"testing"
	"time"
)

func TestAnIndexDoesNotLandWithoutAPackageThatWasStagedAfterIt(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir -p i p/pool; echo Filename: pool/a.deb >i/Packages; echo a >p/pool/a.deb; slipway grant publisher b -o b.key")
	s.sh("slipway publish i --prefix r --stage s; slipway publish p --prefix r --stage s --key b.key")
	s.sh("slipway revoke b; slipway stage drop s --revoked")
	s.sh("{ slipway publish --from-stage s 2>&1 || true; } | grep 'names .r/pool/a.deb'")
}

func TestAnIndexDoesNotLandWithoutAPackageOnceItsVersionHasExpired(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Second)
	s.sh("mkdir -p i p/pool; echo Filename: pool/a.deb >i/Packages; echo a >p/pool/a.deb; echo b >p/pool/b.deb")
	s.sh("slipway publish p --prefix r; slipway publish i --prefix r --stage s; mv p/pool/a.deb .; slipway publish p")
	s.sh("while slipway publish --delete none --base 1 --dry-run; do sleep 1; done")
	s.sh("{ slipway publish --from-stage s 2>&1 || true; } | grep 'names .r/pool/a.deb'")
	s.sh("mv a.deb p/pool; slipway publish p; slipway publish --from-stage s")
}
