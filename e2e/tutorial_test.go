package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestTheTutorialWorksAsWritten(t *testing.T) {
	need(t, "apt-get", "curl", "gpg", "reprepro")
	s, port := newShell(t), testport.Reserve(t, 4)
	ports := strings.NewReplacer(":7000", fmt.Sprint(":", port), ":8080", fmt.Sprint(":", port+2), ":8090", fmt.Sprint(":", port+3))
	s.write("steps", `unset SLIPWAY_PRUNE
trap 'gpgconf --kill all; kill $(jobs -p); wait' EXIT
`+ports.Replace(strings.Join(blocksOf("tutorial.md"), ""))+`
until apt-get update && apt-get download demo=2; do sleep 4; done # a pause ends the visit
`)
	out := s.sh("timeout %.0f bash -e steps", 5*testcluster.Timeout.Seconds())
	if mirror := ports.Replace("http://127.0.0.1:8080/v/1/debian"); !strings.Contains(out, mirror) {
		t.Errorf("apt was never sent to %s:\n%s", mirror, out)
	}
	s.want("1\n2", "dpkg-deb -f demo_1_all.deb Version; dpkg-deb -f demo_2_all.deb Version")
}
