package redirector

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownACrashHoldsNoUnreadSumsBack(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "README", "SHA256SUMS")
		s.wantBody("1", "/README", "User-Agent", wget)
		settle()
		s.stop()
		must(0, os.Remove(must(filepath.Glob(s.config.State + "/redirector/*/visits.whole"))[0])) // which a crash doesn't leave
		s.start()
		s.replace("2", "SHA256SUMS")
		settle()
		var fault error
		if got := s.get("/SHA256SUMS", "User-Agent", wget); got.body != "2" {
			fault = fmt.Errorf("the sums are %q", got.body)
		}
		testbug.Known(s.t, "unread-sums-are-old-after-a-restart-or-17-downloads", fault)
	})
}
