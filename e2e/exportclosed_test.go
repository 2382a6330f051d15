package e2e

import "testing"

func TestAClosedFileHoldsUpNoTakedownInAnExport(t *testing.T) {
	s := newExportSite(t)
	export := s.user("slipway export /srv/site")
	s.sh("echo bad >tree/f; slipway publish tree; %s", export)
	s.sh("echo fix >tree/f; slipway publish tree; %s", export)
	s.sh("chmod 0 srv/site/trees/*/f") // as the scrub closes damaged files
	s.sh("slipway takedown f --version 1 --reason malware; %s", export)
	s.sh("test ! -e srv/site/trees/v1-*/f; test -e srv/site/current/f")
}
