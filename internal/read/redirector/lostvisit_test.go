package redirector

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownAWriteOncePackageOutlastsTheVisitThatReadAListOfHashes(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		withHashes, without := []string{"User-Agent", "curl/8.1"}, []string{"User-Agent", "curl/8.2"}
		s.Retention = 10 * time.Second
		s.Publish(testrepo.Files{"iso/SHA256SUMS": "hashes"}, s.a, s.b)
		s.start()
		s.wantBody("hashes", "/iso/SHA256SUMS", withHashes...)
		s.wantStatus(http.StatusFound, "/iso/x.iso", without...)
		s.release(s.a, s.b)
		s.release(s.a, s.b) // which deletes app_3.deb
		s.ShowImmutable("*.deb")
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(2)
		}
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_3.deb", without...)
		s.wantStatus(http.StatusFound, "/pool/app_4.deb", withHashes...)
		if got := s.get("/pool/app_3.deb", withHashes...); got.status != http.StatusFound {
			fault = fmt.Errorf("it gives %d, %q", got.status, got.body)
		}
	})
	testbug.Known(t, "redirector-gives-410-for-a-retained-package", fault)
}
