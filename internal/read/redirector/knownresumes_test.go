package redirector

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func (s *site) unlessResumeGets(want int, path string) error {
	if status, _, _ := s.get(path, "Range", "bytes=1-"); status != want {
		return fmt.Errorf("the resume gets %d", status)
	}
	return nil
}

func TestKnownAChangeBehindSeveralSymlinksIsRemembered(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"r1/net.iso": "1", "r2/net.iso": "2", "stable": "-> r1", "current": "-> stable"}, s.a, s.b)
		s.start()
		settle()
		s.Publish(testrepo.Files{"stable": "-> r2"}, s.a, s.b)
		settle()
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(1)
			server.Expire(2)
		}
		s.wantStatus(http.StatusPreconditionFailed, "/stable/net.iso", "Range", "bytes=1-")
		fault = s.unlessResumeGets(http.StatusPreconditionFailed, "/current/net.iso")
	})
	testbug.Known(t, "new-redirector-misses-an-old-change", fault)
}

func TestKnownADownloadThatBeganAfterAChangeCanResume(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a, s.b)
		settle()
		s.wantStatus(http.StatusFound, "/iso/x.iso")
		fault = s.unlessResumeGets(http.StatusFound, "/iso/x.iso")
	})
	testbug.Known(t, "wget-resume-splices-through-redirector", fault)
}
