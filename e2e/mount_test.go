package e2e

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testport"
)

func newMountSite(t *testing.T) *site {
	need(t, "curl")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	device.Close()
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir mnt; echo 1 >tree/f")
	s.publish()
	return s
}

// Some releases of rsync open the module's path again for each file. A shell
// under rsync's name plays one, whichever is installed.
func TestLatestStaysPutForAnRsyncProcessOnly(t *testing.T) {
	s := newMountSite(t)
	s.serve("slipway mount mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	s.sh("cp /bin/sh rsync; cp /bin/sh server")
	var resume []func()
	for _, name := range []string{"rsync", "server"} {
		cmd := s.command(t.Context(), fmt.Sprintf(`exec ./%s -c 'for step in 1 2; do read f <mnt/latest/f; echo "read $f"; read _; done; true' >%[1]s.out`, name))
		input := must(cmd.StdinPipe())
		must(cmd, cmd.Start())
		s.awaitOutput("read 1", "cat %s.out", name)
		resume = append(resume, func() {
			must(io.WriteString(input, "\n\n"))
			must(cmd, cmd.Wait())
		})
	}
	s.sh("echo 2 >tree/f")
	s.publish()
	s.awaitOutput("2", "./rsync -c 'read f <mnt/latest/f; echo $f'")
	for _, r := range resume {
		r()
	}
	if got := s.sh("echo $(cat rsync.out server.out)"); got != "read 1 read 1 read 1 read 2" {
		t.Errorf("rsync and then another program said: %s", got)
	}
}

func TestAMountKeepsToItsMirrorWhenItsUserHasSeenMore(t *testing.T) {
	s := newMountSite(t)
	addr := testport.Addr(t, "127.0.0.1")
	s.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s --download-limit 100kbit", addr)
	s.awaitLatest(addr, 1)
	s.sh("head -c 20000000 /dev/urandom >tree/big; slipway publish tree --state publisher")
	if seen := s.sh("slipway pin"); seen != "2" {
		t.Fatalf("the user saw %s", seen)
	}
	s.serve("slipway mount mnt --mirror http://%s", addr)
	s.awaitOutput("v/1", "cat mnt/latest/f && readlink mnt/latest")
}

func TestAMountOutlivesAHangupAndStartsAgainAfterAKill(t *testing.T) {
	s := newMountSite(t)
	killed := s.command(t.Context(), "exec slipway mount mnt")
	must(killed, killed.Start())
	s.awaitOutput("1", "cat mnt/latest/f")
	must(killed, killed.Process.Signal(syscall.SIGHUP))
	s.sh("cat mnt/latest/f")
	must(killed, killed.Process.Kill())
	if err := killed.Wait(); err.Error() != "signal: killed" {
		t.Errorf("it ended with %v", err)
	}

	stop := s.serve("slipway mount mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	stop()
	s.sh("rmdir mnt") // nothing is left mounted
}
