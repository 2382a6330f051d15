package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// An exportSite has an ordinary user with no key, whose /srv is $W/srv.
type exportSite struct {
	*site
	scripts int
}

func newExportSite(t *testing.T, programs ...string) *exportSite {
	need(t, append(programs, "setpriv")...)
	s := &exportSite{site: newLoneSite(t, time.Hour)}
	s.sh(`chmod 755 .. .; mkdir -m 777 srv home; cp $(command -v slipway) home; install -m 644 $SLIPWAY_REPO home/repo.toml`)
	return s
}

// user returns a command that runs a script as that user.
func (s *exportSite) user(format string, args ...any) string {
	s.scripts++
	name := fmt.Sprint("script-", s.scripts)
	s.write(name, "cd $W/home; unset SLIPWAY_KEY; export HOME=$PWD TMPDIR=$PWD PATH=$PWD:$PATH SLIPWAY_REPO=$PWD/repo.toml\n"+
		strings.ReplaceAll(fmt.Sprintf(format, args...), "/srv/", "$W/srv/"))
	if os.Geteuid() != 0 {
		return "sh -e " + name
	}
	return "setpriv --reuid 65534 --regid 65534 --clear-groups sh -e " + name
}

// serveRsync starts a daemon with a manual page's module, and returns its address.
func (s *exportSite) serveRsync(page string) string {
	module := regexp.MustCompile("(?s)```ini\n(.*?)```").FindSubmatch(must(os.ReadFile("../docs/" + page)))[1]
	s.write("rsyncd.conf", "reverse lookup = no\nlog file = /dev/null\n"+strings.ReplaceAll(string(module), "/srv/", "$W/srv/"))
	port := testport.Reserve(s.t, 1)
	s.serve("%s", s.user("exec %s --daemon --no-detach --config $W/rsyncd.conf --address 127.0.0.1 --port %d", newerTool("RSYNCD", "rsync"), port))
	addr := fmt.Sprint("127.0.0.1:", port)
	s.awaitOutput("harborline", "rsync rsync://%s/", addr)
	return addr
}

// serveNginx serves a folder as /harborline/, and returns that URL.
func (s *exportSite) serveNginx(dir string) string {
	addr := testport.Addr(s.t, "127.0.0.2")
	s.write("nginx.conf", fmt.Sprintf(`daemon off; master_process off; pid $W/home/nginx.pid; events {}
		http {
			access_log off; client_body_temp_path $W/home/nginx; proxy_temp_path $W/home/nginx;
			fastcgi_temp_path $W/home/nginx; scgi_temp_path $W/home/nginx; uwsgi_temp_path $W/home/nginx;
			server { listen %s; location /harborline/ { alias %s/; autoindex on; } }
		}`, addr, dir))
	s.serve("%s", s.user("exec nginx -e stderr -c $W/nginx.conf"))
	url := "http://" + addr + "/harborline"
	s.awaitOutput("Index of", "curl -fs %s/", url)
	return url
}

func TestTheManualMovesASiteFromRsync(t *testing.T) {
	apt := managers["apt"]
	s := newExportSite(t, append(apt.programs, "nginx", "curl", "rsync")...)
	page := blocksOf("moving-from-rsync.md")
	prepare, adopt, setAside, follow, clean, leave := page[0], page[1], page[2], page[3], page[4], page[5]
	s.write("tree/other/demo_s390x.deb", "left out")
	s.write("tree/README", "always there")
	apt.publish(s.site, 1)
	s.sh("%s", s.user(`mkdir /srv/pub; rsync -r --exclude '*_s390x.deb' $W/tree/ /srv/pub/harborline
		mkdir -p /srv/pub/harborline/project/trace; echo ours >/srv/pub/harborline/project/trace/site`))
	const inode = "stat -c %%i srv/pub/harborline/repo/pool/demo_1_all.deb"
	before := s.sh(inode)

	s.sh("%s", s.user("%s", prepare))
	url, rsyncd := s.serveNginx("$W/srv/pub/harborline"), s.serveRsync("moving-from-rsync.md")
	s.write("readers", fmt.Sprintf(`while [ ! -e done ]; do
		curl -fsS -o /dev/null %s/README && rsync rsync://%s/harborline/README got || exit; touch reading; done`, url, rsyncd))
	readers := s.command(t.Context(), "exec sh readers")
	readers.Stderr = t.Output()
	must(readers, readers.Start())
	s.awaitOutput("reading", "ls")

	s.wantExit(3, `"project/trace/site"`, s.user("%s", adopt))
	s.want("1", s.user("%s", setAside))
	if after := s.sh(inode); after != before {
		t.Error("the package was copied")
	}
	s.want("ours\nours", "cat srv/site/trace/site srv/export/adopted/project/trace/site")

	s.confineApt()
	s.write("root/etc/apt/sources.list", "deb [trusted=yes] "+url+"/repo stable main\n")
	s.sh("%s", apt.update)
	apt.wantInstall(s.site, 1)

	stop := s.serve("%s", s.user("umask 077; exec %s", follow))
	apt.publish(s.site, 2)
	s.awaitOutput("Version: 2", "curl -fs %s/repo/dists/stable/main/binary-amd64/Packages", url)
	s.sh("%s", apt.update)
	apt.wantInstall(s.site, 2)
	s.want("", "find srv/export/current/ ! -perm -o+r")
	s.sh("%s", s.user("%s", clean))
	s.sh("touch done")
	if err := readers.Wait(); err != nil {
		t.Errorf("there was a gap in service: %v", err)
	}

	stop()
	s.sh("%s", s.user("%s", leave))
	s.sh("diff -r -x .slipway-copy -x '*_s390x.deb' tree srv/pub/harborline; test ! -L srv/pub/harborline")
}

func TestAnRsyncTransferHoldsItsTree(t *testing.T) {
	s := newExportSite(t, "rsync", "flock", "tar")
	release := func(n int) {
		s.fill(n)
		// rsync lists folders as it goes, so most of these are opened after the switches.
		for i := range 1200 {
			s.write(fmt.Sprintf("tree/repo/z/%d/%d", i/10, i), fmt.Sprint(n))
		}
		s.write("tree/repo/big.iso", testrepo.Binary(byte(n), 24<<20)) // more than the sockets hold
		s.publish()
	}
	export := s.user("slipway export /srv/export --trees 2 --grace 0s --json")
	release(1)
	s.want(`{"version":1}`, export)
	s.sh("cp -a tree first")
	addr := s.serveRsync("export.md")

	// The test carries the connection, and holds it up part way into big.iso.
	relay := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer relay.Close()
	must(relay, relay.SetDeadline(time.Now().Add(testcluster.Timeout)))
	copying := s.command(t.Context(), fmt.Sprintf("exec rsync -a --delete rsync://%s/harborline/ copy", relay.Addr()))
	copying.Stderr = t.Output()
	must(copying, copying.Start())
	client, daemon := must(relay.Accept()), must(net.Dial("tcp", addr))
	defer client.Close()
	go pass(daemon, client)
	must(io.CopyN(client, daemon, 1<<20))

	release(2)
	s.want(`{"version":2}`, export)
	s.sh("rsync -a rsync://%s/harborline/ second; diff -r -x .slipway-copy tree second", addr)
	s.fill(3)
	s.publish()
	s.want(`{"version":2,"skipped":3}`, export)
	s.wantExit(6, "version 2 stays", s.user("slipway export /srv/export --trees 2 --grace 0s --version 3"))

	go pass(client, daemon)
	must(copying, copying.Wait())
	s.sh("diff -r first copy")
	s.awaitOutput(`{"version":3}`, "%s", export)
	s.sh("rsync -a --delete rsync://%s/harborline/ copy; diff -r -x .slipway-copy tree copy", addr)
	s.sh("%s", s.user("%s", blocksOf("export.md")[1]))
}

func TestAnExportOnAFullDisk(t *testing.T) {
	s := newExportSite(t)
	if out, err := s.try("mount -t tmpfs -o size=5m,mode=777 none srv"); err != nil {
		testhost.Lacks(t, out)
	}
	t.Cleanup(func() { _ = s.command(context.Background(), "umount srv").Run() })
	release := func(n int) {
		s.write("tree/big", testrepo.Binary(byte(n), 2<<20))
		s.publish()
	}
	export := func(grace string) string {
		return s.user("slipway export /srv/export --state /srv/state --grace %s", grace)
	}
	s.write("tree/bad", "malware")
	for n := range 2 {
		release(n)
		s.want(fmt.Sprint(n+1), export("1h"))
	}
	s.sh("cp -a tree second")
	release(3)
	s.wantExit(1, "no space left", export("1h"))
	s.sh("diff -r -x .slipway-copy second srv/export/current")

	s.sh("cat /dev/zero >srv/filler 2>/dev/null || true; slipway takedown bad --reason test")
	_, _ = s.try("%s", export("1h")) // whatever else it can't do
	s.want("", "find srv/export -name bad")

	// Once the first tree is free, its space is used.
	s.sh("rm srv/filler")
	s.want("3", export("0s"))
	s.sh("diff -r -x .slipway-copy -x bad tree srv/export/current")
}

// The disk is a file, and a copy of that is what a power cut would leave.
func TestAnExportAfterAPowerCut(t *testing.T) {
	s := newExportSite(t, "mkfs.ext4")
	if out, err := s.try("truncate -s 64M disk; mkfs.ext4 -q disk; mkdir after; mount -o loop,commit=600,noauto_da_alloc disk srv"); err != nil {
		testhost.Lacks(t, out)
	}
	t.Cleanup(func() { _ = s.command(context.Background(), "umount after || true; umount srv").Run() })
	for version, files := range []int{600, 3, 3, 600} { // few are synced one by one, and many all at once
		for i := range files {
			s.write(fmt.Sprintf("tree/%d/%d", i%10, i), fmt.Sprint(version, " ", i))
		}
		s.publish()
		// Each cut has its own image, since another test's mount namespace may keep the last one mounted.
		s.sh("slipway export srv/export --grace 0s; cp disk cut%d; mount -o loop cut%[1]d after; diff -r -x .slipway-copy tree after/export/current", version)
		s.want(fmt.Sprint(version+1), "slipway export after/export; umount after")
	}
}
