package redirector

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownEveryAnswerOfAnUpdateNamesOneVersion(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.start()
		first := s.get("/a/InRelease", as(1)...).Get("Slipway-Version")
		s.Publish(testrepo.Files{"unrelated": "1"}, s.a, s.b)
		time.Sleep(moment)
		if next := s.get("/b/InRelease", as(1)...).Get("Slipway-Version"); next != first {
			fault = fmt.Errorf("it names versions %s and %s", first, next)
		}
	})
	testbug.Known(t, "one-apt-update-names-two-versions", fault)
}
