package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

// outdatedPacmanSite has the database of release 1, which release 2 has replaced.
func outdatedPacmanSite(t *testing.T) (manager, *site) {
	m := managers["pacman"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	return m, s
}

func (s *site) needOwnMounts() {
	if out, err := s.try("unshare -m true"); err != nil {
		testhost.Lacks(s.t, "the machine's folders can't be hidden: ", out)
	}
}

func TestPacmanInstallsFromItsDatabasesVersionAfterAFailedRefresh(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.setup("pacman harborline --path 're$arch' --unsigned")
	s.sh("sed -i '1a Architecture = po' pacman.conf")
	for release := range 2 {
		m.publish(s, 3+release)
		s.sh("touch root/var/lib/pacman/db.lck; %s && exit 1; rm root/var/lib/pacman/db.lck", m.update)
	}
	m.wantInstall(s, 1)
}

func TestPacmanTellsAFlattenedPinFromAChosenVersion(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.needOwnMounts()
	s.sh("pacman-conf --config pacman.conf >flattened")
	s.sh("{ grep -v ^Server flattened; slipway pin --version 1 --for pacman --path repo; } >chosen")
	for config, want := range map[string]string{"flattened": "demo 2-1", "chosen": "demo 1-1"} {
		got := s.sh(`mkdir %s.db
			unshare -m sh -ec 'mount --bind root/etc /etc; sh pacman --config %[1]s -Syb %[1]s.db; sh pacman --config %[1]s -Slb %[1]s.db'`, config)
		if !strings.Contains(got, want) {
			t.Errorf("the %s config gives:\n%s", config, got)
		}
	}
	m.wantInstall(s, 1)
}

func TestPacmanLeavesTheDatabaseOfItsFormerFolder(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.sh("cp -r tree/repo tree/old")
	s.publish()
	m.publish(s, 3)
	s.sh("%s", m.update)
	s.setup("pacman harborline --path old --unsigned --mirror %s", s.mirrors[0])
	s.sh("%s && exit 1; %s", m.install, m.update)
	m.wantInstall(s, 2)
}

func TestPacmanSaysEachTimeThatItsDatabaseHasExpired(t *testing.T) {
	m := managers["pacman"]
	s := m.site(t, shortRetention)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.awaitExpiry("1")
	for range 2 {
		if out, err := s.try("%s", m.install); err == nil || strings.Count(out, "run: pacman -Syu") != 1 {
			t.Errorf("%v:\n%s", err, out)
		}
	}
}

func TestPacmanMovesThePinOfASysroot(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.write("guest/etc/pacman.conf", "[options]\n")
	s.sh("slipway setup pacman harborline --path repo --unsigned --timeout 1m --root guest")
	const pacman = "sh pacman --sysroot guest --noconfirm"
	s.sh("%s -Sy", pacman)
	m.publish(s, 3)
	s.sh("touch guest/var/lib/pacman/db.lck; %s -Sy && exit 1; rm guest/var/lib/pacman/db.lck", pacman)
	s.sh("%s -S demo; %[1]s -Q | grep 'demo 2-1'; %[1]s -Syu; cmp guest/payload content/payload", pacman)
	m.wantInstall(s, 1)
}

func TestPacmanPinsWhereRootsStateIsOutOfReach(t *testing.T) {
	_, s := outdatedPacmanSite(t)
	s.needOwnMounts()
	// User 0 of a user namespace can't write there either.
	got := s.sh(`unset SLIPWAY_STATE; mkdir db lib
		unshare -m sh -ec 'mount -o bind,ro lib /var/lib; sh pacman --config pacman.conf -Syb $W/db; sh pacman --config pacman.conf -Slb $W/db'`)
	if !strings.Contains(got, "demo 2-1") {
		t.Errorf("that database has %q", got)
	}
}

// The test's name is short because gpg's sockets are in its folder.
func TestPriorKeyStays(t *testing.T) {
	m := managers["pacman"]
	m.programs = append([]string{"gpg", "gpg-agent"}, m.programs...)
	s := m.site(t, time.Hour)
	s.newKeys("ours")
	s.prepareAgent("root/etc/pacman.d/gnupg")
	const keyring = "pacman-key --gpgdir $W/root/etc/pacman.d/gnupg"
	s.sh("%s --init; %[1]s --add ours.gpg", keyring)
	for range 2 {
		s.setup("pacman harborline --path repo --offline --signing-key ours.gpg")
	}
	s.sh("slipway setup pacman harborline --remove --root root; %s --list-keys ours@", keyring)
}

func TestPacmanPrintsAnyUserTheURLsOfItsDatabase(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.sh("touch root/var/lib/pacman/db.lck; %s && exit 1; rm root/var/lib/pacman/db.lck", m.update)
	got := s.sh(`chmod 755 .. .; mkdir -m 777 home; cp $(command -v slipway) home; unset SLIPWAY_STATE
		HOME=$W/home PATH=$W/home:$PATH setpriv --reuid 65534 --regid 65534 --clear-groups sh pacman --config pacman.conf -S --print demo`)
	if !strings.Contains(got, "/v/1/") {
		t.Errorf("it printed %s", got)
	}
}

// A package that was made without --offline owns the pin, and so its upgrade empties that.
func TestPacmanFindsItsDatabasesVersionAfterThePinIsEmptied(t *testing.T) {
	m, s := outdatedPacmanSite(t)
	s.sh("truncate -s 0 root/var/lib/pacman/*.list")
	m.wantInstall(s, 1)
}

func TestPacmanNeedsNoAllowedServerForACachedPackage(t *testing.T) {
	_, s := outdatedPacmanSite(t)
	const download = "sh pacman --config pacman.conf --noconfirm -Sw demo"
	s.sh(download)
	s.setup("pacman harborline --path repo --unsigned --offline --https-only")
	s.sh(download)
}
