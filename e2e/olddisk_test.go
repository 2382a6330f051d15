package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// newUnfounded returns a shell with a new repository's files in keys, and none of its nodes started.
func newUnfounded(t *testing.T, nodes int) (s *site, addrs []string) {
	need(t, "curl")
	s = newShell(t)
	s.env = append(s.env, "SLIPWAY_REPO=keys/repo.toml", "SLIPWAY_KEY=keys/admin.key")
	for range nodes {
		addrs = append(addrs, testport.Addr(t, "127.0.0.1"))
	}
	s.sh("slipway init keys --origin %s; mkdir tree", strings.Join(addrs, " --origin "))
	return s, addrs
}

func (s *site) wantPublishRefused(says, flags string) {
	s.t.Helper()
	out, err := s.tryUntilAnswered("mkdir -p other; date +%%N >other/new; slipway publish other --state $(mktemp -dp .) --timeout 2s %s", flags)
	if err == nil || !strings.Contains(out, says) {
		s.t.Fatalf("a publish gave %v: %s", err, out)
	}
}

func TestAnEmptyFolderIsFoundedOnceAndOnlyOnTheAdminsWord(t *testing.T) {
	s, addrs := newUnfounded(t, 1)
	start := func(data string) (stop func()) {
		return s.serve("env SLIPWAY_MARK_DIR=marks slipway origin --config keys/origin-0.toml --data %s", data)
	}
	s.sh(`cp -r keys backup; sed -i 's/"expires": *"[0-9]*/"expires":"2001/' backup/founding.token`)
	stop := start("volume")
	s.sh("slipway status; test ! -e keys/founding.token; echo 1 >tree/f; slipway publish tree")
	stop()

	s.sh("rm -r marks")
	stop = start("unmounted")
	s.awaitOutput("disks are empty", "curl -s http://%s/status", addrs[0])
	s.wantPublishRefused("disks are empty", "")
	s.wantPublishRefused("disks are empty", "--key backup/admin.key")
	s.sh("slipway cat f --version 1 --state reader --timeout 1s || test $? = 6")
	stop()

	start("volume")
	s.sh("slipway member vouch %s; slipway found; echo 2 >tree/f; test $(slipway publish tree) = 2", addrs[0])
}

func TestNobodyWhoHasSeenAVersionFoundsTheOriginAgain(t *testing.T) {
	s, addrs := newUnfounded(t, 1)
	s.sh("cp -r keys backup")
	stop := s.serve("env SLIPWAY_MARK_DIR=marks slipway origin --config keys/origin-0.toml --data volume")
	s.sh("echo 1 >tree/f; slipway publish tree")
	stop()
	s.rebootUnmounted(addrs[0])
	for _, command := range []string{"grant publisher p -o p.key --key backup/admin.key", "found"} {
		s.sh("if slipway %s --timeout 3s; then exit 1; fi", command)
	}
	s.awaitOutput("disks are empty", "curl -s http://%s/status", addrs[0])
}

func TestAnOriginIsNotFoundedAgainWhileAMirrorInRepoTomlHasAVersion(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]string{"first key": "true", "rotated": "slipway rotate --root-key keys/root.key"} {
		t.Run(name, func(t *testing.T) {
			s, addrs := newUnfounded(t, 1)
			mirror := testport.Addr(t, "127.0.0.1")
			s.sh(`cp -r keys backup; sed -i '/^root_key/i mirrors = ["http://%s"]' backup/repo.toml`, mirror)
			stop := s.serve("env SLIPWAY_MARK_DIR=marks slipway origin --config keys/origin-0.toml --data volume")
			s.serve("env -u SLIPWAY_KEY slipway mirror --data mirror --listen %s", mirror)
			s.sh("slipway found --repo backup/repo.toml; %s; echo 1 >tree/f; slipway publish tree", before)
			s.awaitLatest(mirror, 1)
			stop()
			s.rebootUnmounted(addrs[0])
			for _, command := range []string{"found", "grant publisher p -o p.key --key backup/admin.key"} {
				s.sh("if slipway %s --repo backup/repo.toml --state new-machine --timeout 3s; then exit 1; fi", command)
			}
			s.awaitOutput("disks are empty", "curl -s http://%s/status", addrs[0])
		})
	}
}

func TestKnownAnOriginIsNotFoundedAgainWithNoWitness(t *testing.T) {
	s, addrs := newUnfounded(t, 1)
	stop := s.serve("env SLIPWAY_MARK_DIR=marks slipway origin --config keys/origin-0.toml --data volume")
	s.sh("echo 1 >tree/f; slipway publish tree")
	stop()
	s.rebootUnmounted(addrs[0])
	_, _ = s.try("slipway found --state new-machine")
	var fault error
	if s.sh("mkdir other; echo 2 >other/f; slipway publish other --state new-machine || true") == "1" {
		fault = errors.New("a second version 1 was acknowledged")
	}
	testbug.Known(t, "wrong-word-starts-a-second-history", fault)
}

// rebootUnmounted starts a stopped one-node origin with no mark, on an empty folder.
func (s *site) rebootUnmounted(addr string) {
	s.sh("rm -r marks")
	s.serve("env SLIPWAY_MARK_DIR=marks slipway origin --config keys/origin-0.toml --data unmounted")
	s.awaitOutput("disks are empty", "curl -s http://%s/status", addr)
}

func TestAnOriginIsFoundedByCommandIfTheTokenIsNotAtHand(t *testing.T) {
	s, addrs := newUnfounded(t, 3)
	for i := range addrs {
		s.serve("env SLIPWAY_MARK_DIR=marks slipway origin --config keys/origin-%d.toml --data data%[1]d", i)
	}
	s.sh("slipway init another --origin 127.0.0.1:1; mv another/founding.token keys/")
	for _, addr := range addrs {
		s.awaitOutput("disks are empty", "curl -s http://%s/status", addr)
	}
	s.wantPublishRefused("slipway found", "")
	s.sh("slipway found; echo 1 >tree/f; test $(slipway publish tree) = 1")
}

// Each start has a /dev/shm of its own, as a container's does, with the host's mounted over it as docs/installing.md says.
func TestAContainerWithTheHostsSharedMemoryRestartsBesideADeadNode(t *testing.T) {
	s, addrs := newUnfounded(t, 3)
	if out, err := s.try("unshare -m true"); err != nil {
		testhost.Lacks(t, "no mount namespace can be made: ", out)
	}
	hosts := s.sh("mktemp -dp /dev/shm") // a mark counts only in memory
	t.Cleanup(func() { _ = os.RemoveAll(hosts) })
	start := func(i int) (stop func()) {
		s.sh("mkdir -pm 1777 shm%d %s/%[1]d", i, hosts)
		return s.serve(`unshare -mu sh -ec 'mount --bind %[2]s/%[1]d shm%[1]d; mount -t tmpfs shm /dev/shm; mount --bind shm%[1]d /dev/shm
			echo container-$$ >/proc/sys/kernel/hostname || true
			exec slipway origin --config keys/origin-%[1]d.toml --data data%[1]d'`, i, hosts)
	}
	_, restart, kill := start(0), start(1), start(2)
	s.sh("echo 1 >tree/f; slipway publish tree")
	for _, addr := range addrs {
		s.awaitLatest(addr, 1)
	}
	kill()
	restart()
	start(1)
	s.sh("echo 2 >tree/f; test $(slipway publish tree) = 2")
}

func TestAMirrorCanOnlySpeakAgainstARebootedOneNodeOrigin(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]string{
		"nothing":      "",
		"a version":    "echo 2 >tree/f; slipway publish tree",
		"a revocation": "slipway revoke builder",
		"a rotation":   "slipway rotate",
	} {
		t.Run(name, func(t *testing.T) {
			need(t, "curl")
			s := newLoneSite(t, time.Hour)
			node, mirror := s.origin.Nodes[0], testport.Addr(t, "127.0.0.2")
			startMirror := func() (stop func()) {
				return s.serve("env SLIPWAY_MARK_DIR=marks slipway mirror --data mirror --key mirror.key --listen %s --advertise http://%[1]s", mirror)
			}
			s.sh("slipway grant mirror m -o mirror.key; slipway grant publisher builder -o builder.key; echo 1 >tree/f; slipway publish tree")
			stopMirror := startMirror()
			s.awaitOutput(mirror, "curl -s %s/mirrors", node.URL)
			node.Shutdown()
			s.sh("cp -a %s snapshot", node.Dir)
			if lost != "" {
				node.Start()
				s.sh("%s", lost)
				s.awaitOutput("same", `test "$(curl -fs %s%s)" = "$(curl -s http://%s%[2]s)" && echo same`, node.URL, wire.PathCheckpointNote, mirror)
				node.Wipe()
				s.sh("mv snapshot %s", node.Dir)
				node.PassAsSnapshot()
				node.TrustOwnDisk = false
			}
			stopMirror()
			node.Reboot()
			node.Start()
			s.wantPublishRefused("slipway member vouch", "")
			s.awaitOutput("503", "curl -so /dev/null -w '%%{http_code}' %s/latest", node.URL)

			startMirror()
			if lost == "" {
				s.awaitOutput("1", "curl -s http://%s/v/1/f", mirror)
				for range 3 {
					s.wantPublishRefused("slipway member vouch", "")
				}
				s.sh("slipway member vouch %s; echo 2 >tree/f; test $(slipway publish tree) = 2", node.Address)
				return
			}
			s.awaitOutput("slipway recover", "curl -s %s/status", node.URL)
			s.wantPublishRefused("slipway recover", "")
		})
	}
}
