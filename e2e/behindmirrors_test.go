package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestOnlyAStockToolsListTakesTheVersionOfAMirrorThatIsBehind(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	addr := testport.Addr(t, "127.0.0.2")
	s.sh("echo 1 >tree/f; slipway publish tree --state publisher; slipway grant mirror full -o full.key")
	s.serve("slipway mirror --data full --key full.key --listen %s --advertise http://%[1]s --disk-limit 15MB", addr)
	s.awaitOutput(addr+"/v/1/", "slipway pin --for urls --state publisher")
	s.sh("head -c 20000000 /dev/urandom >tree/large; echo 2 >tree/f; slipway publish tree --state publisher")

	const newClient = "rm -rf new; slipway %s --state new"
	s.awaitOutput(addr+"/v/1/", newClient, "pin --for urls")
	s.awaitOutput("version=1 newest=2", newClient, "pin --for urls")
	for _, command := range []string{"pin", "cat f", "pin --for urls --write list --origin", "pin --for urls --write list"} {
		if out := s.sh(newClient, command); strings.TrimSpace(out) != "2" {
			t.Errorf("%s printed %q", command, out)
		}
	}
}
