package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestAPlainAptLineInstallsWhatItsIndexNames(t *testing.T) {
	apt := managers["apt"]
	need(t, append(apt.programs, "curl", "wget")...)
	s := newLoneSite(t, time.Hour)
	addr := testport.Addr(t, "127.0.0.2")
	s.write("mirror.toml", fmt.Sprintf("data = \"copy\"\nlisten = %q\nunpinned = [\"/debian=repo\"]\n", addr))
	s.serve("env -u SLIPWAY_KEY slipway mirror --config mirror.toml")
	s.sh("mkdir root")
	s.confineApt()
	s.sh("echo 'deb [trusted=yes] http://%s/debian stable main' >root/etc/apt/sources.list", addr)

	apt.publish(s, 1)
	s.awaitLatest(addr, 1)
	s.sh("%s", apt.update)
	apt.publish(s, 2) // which deletes release 1
	s.awaitLatest(addr, 2)
	apt.wantInstall(s, 1)
	s.sh("%s", apt.update)
	apt.wantInstall(s, 2)

	// wget obeys robots.txt, which must keep out crawlers and not it.
	s.sh("curl -fsS http://%s/robots.txt | grep -x 'Disallow: /'", addr)
	s.sh("wget -q -r -l inf -np -nH --cut-dirs=2 -R 'index.html*' -P walked http://%s/v/2/; diff -r -x .slipway-copy tree walked; test ! -e walked/.slipway-copy", addr)
}
