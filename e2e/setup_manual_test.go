package e2e

import (
	"path/filepath"
	"testing"
	"time"
)

// byHand replaces what "slipway setup" wrote with what the manual of 0.5.0 had users write.
var byHand = map[string]func(*site){
	"apt": func(s *site) {
		s.sh("slipway setup apt harborline --remove --root root")
		s.write("root/etc/apt/sources.list", "deb [trusted=yes] mirror+file:$W/apt.list stable main\n")
		s.installScript("apt-method")
		s.write("root/etc/apt/apt.conf.d/50slipway", `
			APT::Update::Pre-Invoke { "slipway pin --for apt --path repo --write $W/apt.next"; };
			APT::Update::Post-Invoke { "rm -f $W/apt.next"; };
			Dir::Bin::Methods::mirror+file "$W/apt-method";`)
	},
	"dnf": func(s *site) {
		s.sh("slipway setup dnf harborline --remove --root root; ln -s %s plugins/", must(filepath.Abs("../packaging/dnf/slipway.py")))
		s.write("root/etc/yum.repos.d/harborline.repo", "[harborline]\nname=Harborline\ngpgcheck=0\nslipway_repo="+s.origin.RepoFile+"\nslipway_path=repo\n")
	},
	"pacman": func(s *site) {
		s.sh("slipway setup pacman harborline --remove --root root; rm pacman")
		s.installScript("pacman")
		s.write("pacman.conf", pacmanOptions+"SigLevel = Never\n[harborline]\nInclude = $W/pacman.list\n")
	},
}

// installScript copies one of the scripts of 0.5.0, with the site's paths in place of the system's,
// and a timeout that a busy machine doesn't reach.
func (s *site) installScript(name string) {
	s.sh(`sed -e "s|/var/lib/slipway-pin|$W|g" -e "s|/etc/pacman.conf|$W/pacman.conf|" -e "s|/etc/slipway/repo.toml|$SLIPWAY_REPO|" -e "s|--timeout 3s|--timeout 3m|" %s >%s; chmod +x %[2]s`,
		must(filepath.Abs("testdata/recipes-0.5.0/"+name)), name)
}

func TestAMachineSetUpByHandGoesOnWorking(t *testing.T) {
	t.Parallel()
	for name, replace := range byHand {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			m.setUp = func(s *site) { managers[name].setUp(s); replace(s) }
			s := expiredSite(t, m)
			m.wantInstall(s, 1)
			m.publish(s, 2)
			s.sh("%s", m.update)
			m.wantInstall(s, 2)
		})
	}
}

func TestAptFollowsAHookThatWritesTheListItself(t *testing.T) {
	m := managers["apt"]
	s := m.site(t, time.Hour)
	byHand["apt"](s)
	s.sh("sed -i '/Post-Invoke/d; s/apt.next/apt.list/' root/etc/apt/apt.conf.d/50slipway")
	for _, release := range []int{1, 2} {
		m.publish(s, release)
		s.sh("%s", m.update)
		m.wantInstall(s, release)
	}
}
