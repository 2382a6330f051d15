package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func newMountSite(t *testing.T, programs ...string) *site {
	need(t, append(programs, "curl")...)
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		testhost.Lacks(t, err)
	}
	device.Close()
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir mnt; echo 1 >tree/f")
	s.publish()
	return s
}

// Some releases of rsync open the module's path again for each file. A shell
// under rsync's name plays one, whichever is installed.
func TestLatestStaysPutForRsyncButNotForAServer(t *testing.T) {
	s := newMountSite(t)
	s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	rsync, server := s.pausedReader("rsync"), s.pausedReader("server")
	s.sh("echo 2 >tree/f")
	s.publish()
	s.awaitOutput("2", "./rsync -c 'read f <mnt/latest/f; echo $f'")
	if got := rsync() + ", " + server(); got != "1 1, 1 2" {
		t.Errorf("rsync and then another program said: %s", got)
	}
}

func TestAMountOfAMirrorThatIsBehindShowsWhatItsUserHasSeen(t *testing.T) {
	s := newMountSite(t)
	addr := testport.Addr(t, "127.0.0.1")
	s.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s --download-limit 100kbit", addr)
	s.awaitLatest(addr, 1)
	s.sh("head -c 20000000 /dev/urandom >tree/big; slipway publish tree --state publisher")
	if seen := s.sh("slipway pin"); seen != "2" {
		t.Fatalf("the user saw %s", seen)
	}
	s.serve("slipway mount --unpinned mnt --mirror http://%s", addr)
	s.awaitOutput("v/2", "cat mnt/latest/f && readlink mnt/latest")
}

func TestAMountOutlivesAHangupAndStartsAgainAfterAKill(t *testing.T) {
	s := newMountSite(t)
	killed := s.command(t.Context(), "exec slipway mount --unpinned mnt")
	must(killed, killed.Start())
	s.awaitOutput("1", "cat mnt/latest/f")
	must(killed, killed.Process.Signal(syscall.SIGHUP))
	s.sh("cat mnt/latest/f")
	must(killed, killed.Process.Kill())
	if err := killed.Wait(); err.Error() != "signal: killed" {
		t.Errorf("it ended with %v", err)
	}

	stop := s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	stop()
	s.sh("rmdir mnt") // nothing is left mounted
}

// pausedReader starts a shell under a program's name, which reads latest/f now and again on resume.
func (s *site) pausedReader(name string) (resume func() string) {
	s.sh("cp /bin/sh %s", name)
	cmd := s.command(s.t.Context(), fmt.Sprintf(`exec ./%s -c 'for step in 1 2; do read f <mnt/latest/f || f=failed; echo "$f"; read _; done; true' >%[1]s.out`, name))
	input := must(cmd.StdinPipe())
	must(cmd, cmd.Start())
	s.awaitOutput("1", "cat %s.out", name)
	return func() string {
		must(io.WriteString(input, "\n\n"))
		must(cmd, cmd.Wait())
		return s.sh("echo $(cat %s.out)", name)
	}
}

func TestLatestStaysPutForOtherCopiers(t *testing.T) {
	s := newMountSite(t)
	s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	resume := s.pausedReader("cp")
	s.sh("echo 2 >tree/f")
	s.publish()
	s.awaitOutput("2", "cat mnt/latest/f")
	if got := resume(); got != "1 1" {
		t.Errorf("it read %s", got)
	}
}

func TestACopyKeepsItsVersionThroughARestartOfTheMount(t *testing.T) {
	s := newMountSite(t)
	stop := s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	resume := s.pausedReader("rsync")
	s.sh("echo 2 >tree/f")
	s.publish()
	stop()
	s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("2", "./rsync -c 'read f <mnt/latest/f; echo $f'")
	if got := resume(); got != "1 1" {
		t.Errorf("it read %s", got)
	}
}

func TestACopierIsNotToldBetweenTwoMountsThatItsFilesHaveGone(t *testing.T) {
	s := newMountSite(t)
	stop := s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	resume := s.pausedReader("rsync")
	stop()
	if _, err := os.Stat(s.dir + "/mnt/latest/f"); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("with no mount, a file gives %v", err)
	}
	stop = s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	resume()
	stop()
	s.sh("rmdir mnt")
}

func TestCopiersOutlastTheDeletionOfTheirRecord(t *testing.T) {
	s := newMountSite(t)
	s.serve("slipway mount --unpinned mnt --state mount-state")
	s.awaitOutput("1", "cat mnt/latest/f")
	s.sh("rm -r mount-state/mounts; cp mnt/latest/f copy")
}

// A process that is killed while it waits for its own answer never ends.
func TestAMountOpensNothingInItself(t *testing.T) {
	s := newMountSite(t)
	if out, err := s.try("strace -o /dev/null true"); err != nil {
		testhost.Lacks(t, out)
	}
	s.serve("strace -f -e trace=open,openat -o trace slipway mount --unpinned $W/mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	s.sh("umount -l mnt")
	s.awaitOutput("exited with 0", "cat trace")
	if opened := s.sh("grep -F $W/mnt/ trace || true"); opened != "" {
		t.Errorf("it opened %s", opened)
	}
}

// The server holds back the sixteenth file, whose read also makes the mount fetch its neighbours and it.
func TestAMountThatIsKilledDuringACopyEnds(t *testing.T) {
	s := newMountSite(t)
	for i := range 2000 {
		s.write(fmt.Sprintf("tree/pool/%d/%d", i/200, i), fmt.Sprint("package ", i))
	}
	s.publish()
	var requests atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(s.origin.Repo.OriginURLs()[0])))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	var holding atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		if holding.Load() && r.Method == http.MethodPost && len(body) == sha256.Size && requests.Add(1) >= 16 {
			<-r.Context().Done()
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	mount := s.command(t.Context(), "exec slipway mount --unpinned mnt --mirror "+front.URL)
	must(mount, mount.Start())
	defer func() { _, _ = s.try("umount -f mnt || fusermount3 -uz mnt") }() // which frees a mount that is stuck
	s.awaitOutput("1", "cat mnt/latest/f")
	s.sh("ls -lR mnt/v/2/")
	holding.Store(true)
	copying := s.command(t.Context(), "exec cat mnt/v/2/pool/*/*")
	must(copying, copying.Start())
	copied := make(chan error, 1)
	go func() { copied <- copying.Wait() }()
	s.eventually("a read was held back", func() bool { return requests.Load() >= 16 || len(copied) > 0 })
	time.Sleep(300 * time.Millisecond) // for the mount's own fetches to come in

	must(mount, mount.Process.Kill())
	ended := make(chan error, 1)
	go func() { ended <- mount.Wait() }()
	s.eventually("the mount and the copy ended", func() bool { return len(ended) > 0 && len(copied) > 0 })
}

func TestAShellThatIsOlderThanTheMountCanBecomeACopier(t *testing.T) {
	s := newMountSite(t)
	shell := s.command(t.Context(), "read _; exec cp mnt/latest/f copy")
	input := must(shell.StdinPipe())
	must(shell, shell.Start())
	time.Sleep(20 * time.Millisecond) // /proc counts in hundredths
	s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1", "cat mnt/latest/f")
	must(io.WriteString(input, "\n"))
	if err := shell.Wait(); err != nil {
		t.Errorf("cp: %v", err)
	}
}

func TestACopierKeepsItsVersionWithTheStateDiskFull(t *testing.T) {
	s := newMountSite(t)
	if out, err := s.try("mkdir state; mount -t tmpfs -o size=1m tmpfs state"); err != nil {
		testhost.Lacks(t, out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "-l", s.dir+"/state").Run() })
	stop := s.serve("slipway mount --unpinned mnt --state state")
	s.awaitOutput("1", "cat mnt/latest/f")
	s.sh("cat /dev/zero >state/filler || true; cp mnt/latest/f copy")
	resume := s.pausedReader("rsync")
	stop()
	s.sh("rm state/filler; echo 2 >tree/f")
	s.publish()
	s.serve("slipway mount --unpinned mnt --state state")
	s.awaitOutput("2", "cat mnt/latest/f")
	if got := resume(); got != "1 1" {
		t.Errorf("it read %s", got)
	}
}

func TestRsyncThroughARepointedSymlinkGetsTheNewFolder(t *testing.T) {
	s := newMountSite(t, "rsync")
	s.write("tree/r1/VERSION", "1.0")
	s.write("tree/r2/VERSION", "2.0")
	s.sh("ln -s r1 tree/current")
	s.publish()
	s.serve("slipway mount --unpinned mnt")
	s.awaitOutput("1.0", "cat mnt/latest/current/VERSION")
	s.sh("rsync -a mnt/latest/current/ copy; ln -sfn r2 tree/current")
	s.publish()
	s.awaitOutput("2.0", "cat mnt/latest/current/VERSION")
	if got := s.sh("rsync -a mnt/latest/current/ copy; cat copy/VERSION"); got != "2.0" {
		t.Errorf("the copy has %s", got)
	}
}

func TestAMountsLatestIsANumberByDefault(t *testing.T) {
	s := newMountSite(t)
	s.serve("slipway mount mnt")
	s.awaitOutput("1", "cat mnt/latest")
	s.sh("echo second >tree/f")
	s.publish()
	s.awaitOutput("second", "cat mnt/v/$(cat mnt/latest)/f")
	if out, err := s.try("cat mnt/latest/f"); err == nil {
		t.Errorf("a path with no version gave %s", out)
	}
}
