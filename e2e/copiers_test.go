package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// fill writes a release of a folder with awkward names. Every release has the
// same sizes, so that only times tell them apart.
func (s *site) fill(release int) {
	for _, name := range []string{"index", "pool/g++_1:2~3.deb", "pool/a b/é&#?.txt", "pool/100%.txt", "pool/deep/er/file"} {
		s.write("tree/repo/"+name, fmt.Sprint(name, release))
	}
	must(s, os.WriteFile(s.dir+"/tree/repo/big.iso", []byte(payload(release)), 0o644))
}

func TestCopiersCopyAPinnedFolder(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"wget", "rclone"} {
		t.Run(program, func(t *testing.T) {
			need(t, program)
			s := newSite(t, time.Hour)
			recipe := recipe(program)
			s.fill(1)
			s.write("tree/repo/dropped", "only in the first")
			s.write("tree/repo/index.html", "a file, not a listing")
			s.publish()
			s.sh("cp -r tree/repo first; slipway pin --for urls --path repo --write urls >version")
			s.fill(2)
			s.sh("rm tree/repo/dropped")
			s.publish()
			s.fatal.Store(new("big.iso"))
			if s.sh("%s\ndiff -r first copy", recipe); s.deaths.Load() != 1 {
				t.Error("no mirror died during the copy")
			}
			s.sh("slipway pin --for urls --path repo --write urls >version; %s\ndiff -r tree/repo copy", recipe)
		})
	}
}

func TestCurlResumesOnAnotherMirrorOfTheSameVersion(t *testing.T) {
	need(t, "curl")
	s := newSite(t, time.Hour)
	s.fill(1)
	s.publish()
	s.sh("cp -r tree/repo first; slipway pin --for urls --path repo --write urls >version")
	s.fill(2)
	s.publish()
	s.fatal.Store(new("big.iso"))
	out := s.sh(`n=$(cat version); for url in $(cat urls); do curl -fs -w '%%{http_code} ' -C - -o "big.iso.$n" "${url}big.iso" && mv "big.iso.$n" big.iso && break; done; cmp big.iso first/big.iso`)
	if out != "200 206" {
		t.Errorf("the statuses were %q", out)
	}
}

func TestRsyncDaemonGivesOneVersionPerConnection(t *testing.T) {
	need(t, "rsync")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		testhost.Lacks(t, err)
	}
	device.Close()
	s := newSite(t, time.Hour)
	release := func(n int) {
		s.fill(n)
		// rsync lists folders as it goes, so most of these are opened after the switch.
		for i := range 1500 {
			s.write(fmt.Sprintf("tree/repo/z/%d/%d", i/10, i), fmt.Sprint(n))
		}
		s.sh("ln -sfn index tree/repo/link; chmod +x tree/repo/index")
	}
	release(1)
	s.publish()
	s.sh("cp -a tree first; mkdir mnt")
	release(2)

	port := testport.Reserve(t, 1)
	addr := fmt.Sprint("127.0.0.1:", port)
	s.write("rsyncd.conf", fmt.Sprintf("use chroot = no\nreverse lookup = no\nlog file = $W/rsyncd.log\n[harborline]\npath = $W/mnt/latest\n%s",
		map[bool]string{true: "uid = root\n"}[os.Geteuid() == 0]))
	s.serve("slipway mount --unpinned mnt")
	s.serve("rsync --daemon --no-detach --config rsyncd.conf --address 127.0.0.1 --port %d", port)
	s.eventually("the daemon served", func() bool { _, err := s.try("rsync rsync://%s/harborline/repo", addr); return err == nil })

	// The test carries the connection, and holds it up across the publish, part way into big.iso.
	relay := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer relay.Close()
	must(relay, relay.SetDeadline(time.Now().Add(testcluster.Timeout)))
	copying := s.command(t.Context(), fmt.Sprintf("exec rsync -a --delete rsync://%s/harborline/ copy", relay.Addr()))
	must(copying, copying.Start())
	client, daemon := must(relay.Accept()), must(net.Dial("tcp", addr))
	defer client.Close()
	go pass(daemon, client)
	must(io.CopyN(client, daemon, payloadSize/8))
	s.publish()
	s.eventually("latest moved", func() bool { return must(os.Readlink(s.dir+"/mnt/latest")) == "v/2" })
	go pass(client, daemon)
	must(copying, copying.Wait())
	s.sh("diff -r --no-dereference first copy; test -x copy/repo/index")
	s.sh("rsync -a --delete rsync://%s/harborline/ copy; diff -r -x .slipway-copy --no-dereference tree copy", addr)
}
