package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// leaveMirrorBehind publishes the tree to a lone site's one listed mirror, which then fetches nothing more.
func (s *site) leaveMirrorBehind() {
	addr := testport.Addr(s.t, "127.0.0.2")
	s.sh("slipway grant mirror behind -o behind.key")
	mirror := "slipway mirror --data behind --key behind.key --listen " + addr + " --advertise http://" + addr
	stop := s.serve("%s", mirror)
	s.mirrors = []string{"http://" + addr}
	s.publish()
	stop()
	later := time.Now().UTC().Add(6 * time.Hour)
	s.serve("env TZ=UTC %s --sync-hours %s-%s", mirror, later.Format("15:00"), later.Add(time.Hour).Format("15:00"))
	s.awaitOutput(addr, "slipway pin --for urls --state publisher")
}

func (s *site) publishToOriginAlone() {
	s.sh("slipway publish tree --state publisher --allow-mass-delete")
}

func TestTheMirrorsVersionIsTakenOnlyIfItSuitsEverySource(t *testing.T) {
	t.Parallel()
	for name, m := range managers {
		t.Run(name, func(t *testing.T) {
			need(t, m.programs...)
			s := newLoneSite(t, time.Hour)
			s.sh("mkdir root")
			m.setUp(s)
			m.publish(s, 1)
			s.leaveMirrorBehind()
			s.sh("rm -rf tree/repo content; mkdir tree/repo content")
			s.write("content/payload", payload(2))
			m.build(s, 2)
			s.sh("cp -r tree/repo tree/later; cd tree/later; [ ! -e harborline.db ] || cp harborline.db later.db")
			s.publishToOriginAlone()
			s.sh("%s", m.update)
			s.wantOffers(name, map[string]int{"harborline": 1})

			tool := strings.TrimSuffix(name, "5")
			s.setup("%s later --unsigned --offline %s", tool,
				map[string]string{"apt": "--path later --suite stable --component main", "dnf": "--path later", "pacman": "--path '$repo'"}[tool])
			s.sh("%s", m.update)
			s.wantOffers(name, map[string]int{"harborline": 2, "later": 2})

			// A container that has kept the tool's indexes, but not the floor.
			s.sh("slipway setup %s later --remove --root root; mkdir fresh", tool)
			if tool != "dnf" {
				s.sh("export SLIPWAY_STATE=$W/fresh; %s", m.update)
				s.wantOffers(name, map[string]int{"harborline": 2})
			}
		})
	}
}

func TestAListWithVariablesHasEveryFolderOfTheNewestVersion(t *testing.T) {
	t.Parallel()
	s := newLoneSite(t, time.Hour)
	s.write("tree/core/os/core.db", "1")
	s.write("tree/fedora/42/repodata/repomd.xml", "1")
	s.leaveMirrorBehind()
	s.write("tree/extra/os/extra.db", "2")
	s.publishToOriginAlone()
	for list, version := range map[string]string{"dnf --path 'fedora/$releasever'": "/v/1/", "pacman --path '$repo/os'": "/v/2/"} {
		if out := s.sh("slipway pin --state $(mktemp -dp .) --for %s 2>/dev/null", list); !strings.Contains(out, version) {
			t.Errorf("the list for %s is:\n%s", list, out)
		}
	}
}

// The test's name is short because gpg's sockets are in its folder.
func TestSetupsKey(t *testing.T) {
	need(t, "gpg", "gpg-agent")
	s := newLoneSite(t, time.Hour)
	s.newKeys("replaced", "current")
	s.write("tree/Release", "")
	s.sh("cp replaced.gpg tree/key")
	s.leaveMirrorBehind()
	for _, step := range []struct{ change, key, floor string }{
		{"touch tree/unrelated", "replaced@", "/v/1/"},
		{"cp current.gpg tree/key", "current@", "/v/3/"},
	} {
		s.sh("%s", step.change)
		s.publishToOriginAlone()
		s.sh("SLIPWAY_STATE=$W/pin slipway setup apt harborline --path . --signing-key-in-tree key --root root")
		s.sh("gpg --show-keys root/etc/apt/keyrings/* | grep %s", step.key)
		s.sh("slipway pin --for apt --state pin | grep %s", step.floor)
	}
}

func TestPacmansServiceRunsWithoutSystemd(t *testing.T) {
	need(t, "unshare", "ip", "curl")
	s := newShell(t)
	if _, err := s.try("unshare --net true"); err != nil {
		testhost.Lacks(t, err)
	}
	s.write("pacman.conf", "[options]\n")
	s.sh(`unshare --net sh -ec 'ip link set lo up; slipway hook libalpm . --listen --config pacman.conf & trap "kill $!" EXIT
		curl -s --retry 60 --retry-delay 1 --retry-connrefused 127.0.0.1:914/none/any/none.db | grep "no such source"'`)
}
