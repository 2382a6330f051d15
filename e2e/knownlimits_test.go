package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// unless returns what was seen as a fault, unless it is what the promise calls for.
func unless(seen, promised string) error {
	if seen == promised {
		return nil
	}
	return fmt.Errorf("got %q, not %q", seen, promised)
}

func TestKnownTwoConnectionsToAnUnpinnedURLGetOneVersion(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	addr := testport.Addr(t, "127.0.0.1")
	s.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s --unpinned /debian=/", addr)
	seen := ""
	for i, name := range []string{"index", "package"} {
		s.sh("echo %d | tee tree/index >tree/package; slipway publish tree", i+1)
		s.awaitLatest(addr, i+1)
		seen += s.sh("curl -fs http://%s/debian/%s", addr, name)
	}
	testbug.Known(t, "limit-requests-that-name-no-session", unless(seen, "11"))
}

func TestKnownLatestStaysPutForACopierOfAnyName(t *testing.T) {
	s := newMountSite(t)
	s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	resume := s.pausedReader("backup")
	s.sh("echo 2 >tree/f")
	s.publish()
	s.awaitOutput("2", "cat mnt/latest/f")
	testbug.Known(t, "limit-requests-that-name-no-session", unless(resume(), "1 1"))
}

func TestKnownAMirrorOn030StopsGivingATakenDownFile(t *testing.T) {
	need(t, "curl", "git", "tar")
	s := newLoneSite(t, time.Hour)
	if out, err := s.try("mkdir old; git -C %s archive 0c2bcad -o $W/old.tar", must(filepath.Abs(".."))); err != nil {
		t.Skip("this clone lacks release 0.3.0: ", out)
	}
	s.sh("tar -xf old.tar -C old")
	build := exec.Command("go", "build", "-C", s.dir+"/old", "-o", s.dir+"/slipway-0.3.0", "./cmd/slipway")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	addr := testport.Addr(t, "127.0.0.1")
	s.serve("env -u SLIPWAY_KEY ./slipway-0.3.0 mirror --data mirror --listen %s", addr)
	s.sh("echo backdoor >tree/bad; slipway publish tree")
	s.awaitLatest(addr, 1)
	s.sh("slipway takedown bad --reason backdoor; echo 2 >tree/news; slipway publish tree")
	s.awaitLatest(addr, 2)
	testbug.Known(t, "limit-old-mirror-serves", unless(s.sh("curl -so /dev/null -w '%%{http_code}' http://%s/v/1/bad", addr), "451"))
}
