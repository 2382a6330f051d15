package e2e

import (
	"net"
	"strings"
	"testing"
	"time"
)

// barePacman goes round the wrapper, as a program that uses libalpm does.
const barePacman = "/usr/bin/pacman --config pacman.conf --noconfirm "

// serveLibalpm does as systemd, but on a free port, for the sources that have been set up.
func (s *site) serveLibalpm() {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	socket := must(listener.File())
	defer socket.Close()
	s.sh("sed -i s/127.0.0.1:914/%s/ root/etc/slipway/pacman/*/section.conf", listener.Addr())
	cmd := s.command(s.t.Context(), "exec "+s.sh("sed -n s/^ExecStart=//p root/etc/systemd/system/slipway-pacman.service")+" --config pacman.conf")
	cmd.ExtraFiles, cmd.Stderr = append(cmd.ExtraFiles, socket), s.t.Output()
	must(cmd, cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() })
}

func TestPacmanWithoutItsWrapperSeesANewVersion(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.serveLibalpm()
	m.update, m.install = barePacman+"-Sy", barePacman+"-S demo"
	s.sh("%s", m.update)

	// A check for updates moves the pin, but not the system's database.
	m.publish(s, 3)
	s.sh("mkdir check; %s -Syb check; %[1]s -Swb check demo; ls root/cache/demo-3-*; rm root/cache/*", barePacman)
	m.wantInstall(s, 2)
	s.sh("rm root/cache/* root/payload")
	managers["pacman"].wantInstall(s, 2)

	s.sh("%s; %s -Fy", m.update, barePacman)
	m.wantInstall(s, 3)
}

func TestPacmanWithoutItsWrapperTakesNothingForged(t *testing.T) {
	t.Parallel()
	t.Run("from the service", func(t *testing.T) {
		m := managers["pacman"]
		s := m.site(t, time.Hour)
		s.setup("pacman harborline --path repo --unsigned --service --mirror %s", newForger(s, m).URL)
		s.serveLibalpm()
		m.install = barePacman + "-Sy demo"
		m.wantInstall(s, 1)
	})
	t.Run("with no service", func(t *testing.T) {
		m := managers["pacman"]
		s := m.site(t, time.Hour)
		s.setup("pacman harborline --path repo --unsigned --service=false --mirror %s", newForger(s, m).URL)
		if out, err := s.try("%s; %s -Syy demo", m.update, barePacman); err == nil || !strings.Contains(out, "corrupted") {
			t.Errorf("%v:\n%s", err, out)
		}
		s.setup("pacman harborline --path repo --unsigned --service=false --mirror %s", s.mirrors[0])
		s.sh("rm -f root/cache/*; %s", m.update)
		m.install = barePacman + "-S demo"
		m.wantInstall(s, 1)
	})
}

func TestPacmansWrapperKeepsTheUsersLimitsOnASource(t *testing.T) {
	_, s := outdatedPacmanSite(t)
	s.sh("echo Usage = Sync Search >>pacman.conf")
	if out := s.sh("sh pacman --config pacman.conf -Sys demo"); !strings.Contains(out, "demo 2-1") {
		t.Errorf("the search gave:\n%s", out)
	}
	if out, err := s.try("sh pacman --config pacman.conf --noconfirm -S demo"); err == nil {
		t.Errorf("the install succeeded:\n%s", out)
	}
}
