package redirector

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// loseTheListOfHashes has curl read one, and then expires that version. app_3.deb has been deleted since, and is retained.
func (s *site) loseTheListOfHashes() {
	s.Retention = 10 * time.Second
	s.Publish(testrepo.Files{"iso/SHA256SUMS": "hashes", "tool-2.x.tar.gz": "old"}, s.a, s.b)
	s.start()
	s.wantBody("hashes", "/iso/SHA256SUMS")
	s.release(s.a, s.b)
	s.release(s.a, s.b)
	s.replace("new", "tool-2.x.tar.gz")
	for _, server := range s.servers() {
		server.Expire(2)
	}
}

func TestAWriteOncePackageOutlastsTheVisitThatReadAListOfHashes(t *testing.T) {
	simulate(t, func(s *site) {
		s.loseTheListOfHashes()
		s.ShowImmutable("*.deb")
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_4.deb")
		s.wantStatus(http.StatusFound, "/pool/app_3.deb")
		s.wantStatus(http.StatusGone, "/tool-2.x.tar.gz")
		s.wantStatus(http.StatusGone, "/pool/app_2.deb")
	})
}

func TestAPackageIsNotCalledGoneWhileTheCheckpointIsBehind(t *testing.T) {
	simulate(t, func(s *site) {
		s.loseTheListOfHashes()
		settle()
		s.wantStatus(http.StatusServiceUnavailable, "/pool/app_4.deb")
		s.ShowImmutable("*.deb")
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_4.deb")
	})
}
