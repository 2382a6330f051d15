package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// newKeys makes an OpenPGP key for each name, and exports it as NAME.gpg.
func (s *site) newKeys(names ...string) {
	s.env = append(s.env, "GNUPGHOME="+s.dir+"/gpg") // all default folders of one user share an agent
	s.prepareAgent("gpg")
	for _, name := range names {
		s.sh("gpg -q --batch --passphrase '' --quick-gen-key %s@example.org rsa2048 sign never; gpg --export %[1]s@ >%[1]s.gpg", name)
	}
}

// prepareAgent makes a folder for gpg, whose agent ends with the test. Its sockets
// are redirected, since their paths can have only about 100 bytes.
func (s *site) prepareAgent(home string) {
	sockets := must(os.MkdirTemp("/tmp", "gpg"))
	s.t.Cleanup(func() { _ = os.RemoveAll(sockets) })
	s.sh("mkdir -p -m 700 %s", home)
	for _, kind := range []string{"", ".extra", ".browser", ".ssh"} {
		s.write(home+"/S.gpg-agent"+kind, "%Assuan%\nsocket="+sockets+"/agent"+kind+"\n")
	}
	s.t.Cleanup(func() { _ = exec.Command("gpgconf", "--homedir", s.dir+"/"+home, "--kill", "all").Run() })
}

func TestSigningKey(t *testing.T) {
	t.Parallel()
	const signRPM = "rpmsign -D '_gpg_name ours@' -D \"__gpg $(command -v gpg)\" --addsign noarch/*.rpm; createrepo_c ."
	for name, sign := range map[string]string{
		"apt":    "cd dists/stable; gpg -u ours@ --clearsign -o InRelease Release",
		"dnf":    signRPM,
		"dnf5":   signRPM + "; gpg -u ours@ -ab repodata/repomd.xml",
		"pacman": "gpg -u ours@ --detach-sign demo-1-1-any.pkg.tar",
	} {
		t.Run(name, func(t *testing.T) {
			m, tool := managers[name], strings.TrimSuffix(name, "5")
			m.programs = append([]string{"gpg", "gpg-agent"}, m.programs...)
			s := m.site(t, time.Hour)
			s.newKeys("ours", "other")
			if tool == "pacman" {
				s.prepareAgent("root/etc/pacman.d/gnupg")
				s.sh("pacman-key --gpgdir $W/root/etc/pacman.d/gnupg --init")
			}
			m.publish(s, 1)
			s.sh("gpg -a --export other@ >tree/keys.asc; gpg -a --export ours@ >>tree/keys.asc; cd tree/repo; %s", sign)
			s.publish()

			// A key that has been replaced counts no more.
			s.setup("%s harborline --path repo --signing-key ours.gpg", tool)
			s.setup("%s harborline --path repo --signing-key other.gpg", tool)
			install := strings.Replace(m.install, "--noconfirm -S demo", "-S demo <answers", 1) // or pacman would ask a key server
			s.write("answers", "y\nn\nn\n")
			if out, err := s.try("%s; %s", m.update, install); err == nil || !strings.Contains(strings.ToLower(out), "key") {
				t.Errorf("with another's key: %v\n%s", err, out)
			}
			s.sh("test ! -e root/payload")

			s.setup("%s harborline --path repo --signing-key-in-tree keys.asc", tool)
			s.sh("%s", m.update)
			m.wantInstall(s, 1)

			s.sh("slipway setup %s harborline --remove --root root", tool)
			if left := s.sh("find root -type f -ipath '*root/*slipway*' ! -path '*/repos/*'"); left != "" {
				t.Errorf("after --remove there is still:\n%s", left)
			}
			if tool == "pacman" && strings.Contains(s.sh("pacman-key --gpgdir root/etc/pacman.d/gnupg --list-keys"), "example.org") {
				t.Error("after --remove pacman still has a key")
			}
		})
	}
}

func TestSetupRefusesBadInputAndChangesNothing(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	for _, suite := range []string{"old", "new"} {
		s.write("tree/debian/dists/"+suite+"/Release", "Components: main\n")
	}
	s.write("tree/odd/dists/x/Release", "Components: main #comment\n")
	s.write("tree/rpm/repodata/repomd.xml", "")
	s.write("tree/arch/core.db", "")
	s.write("tree/arch/ours.db", "")
	s.publish()
	s.write("root/etc/pacman.conf", "[options]\n[core]\n")
	s.write("root/usr/local/bin/pacman", "#!/bin/sh\n")
	s.write("root/etc/yum.repos.d/other.repo", "[taken]\n")
	s.write("root/etc/apt/sources.list.d/slipway-mine.sources", "Types: deb\n")
	s.sh("mkdir root/linked root/outside; ln -s $W/root/outside root/linked/etc")
	const snapshot = "find root -printf '%p %s %T@\n'"
	before := s.sh("%s", snapshot)
	for args, want := range map[string]string{
		"zypper a --path rpm":                     "choose apt, dnf or pacman",
		"apt ../a --path debian":                  "can't be a source's name",
		"apt a":                                   "[path remove] is required",
		"apt a --path ''":                         "the path is empty",
		"apt a --path ../debian":                  "--path",
		"apt a --path typo":                       "typo",
		"apt a --path rpm":                        "no Release file",
		"apt a --path debian":                     `give --suite: the repository has ["new" "old"]`,
		"apt a --path odd":                        "can't be the name of a suite or a component",
		"apt a --path debian --suite sid":         "no Release file",
		"apt a --path debian --offline":           "needs --suite",
		"apt a --path debian --offline --suite a": "any other needs one",
		"apt a --path debian --offline --suite 'a\nTrusted: yes'": "can't be the name of a suite",
		"apt a --path debian --suite new --component games":       "has no component games",
		"apt a --path debian --suite new --https-only":            "HTTPS",
		"apt mine --path debian --suite new":                      "is in the way",
		"apt mine --remove":                                       "has no source",
		"dnf a --path debian":                                     "repomd.xml",
		"dnf a --offline --path 'rpm\ngpgcheck=0'":                "--path",
		"dnf a --path rpm --suite new":                            "are for apt",
		"dnf a --path rpm --mirror ftp://127.0.0.1":               "--mirror",
		"dnf a --path rpm --signing-key ''":                       "is empty",
		"dnf a --path rpm --signing-key /dev/zero":                "larger than",
		"dnf a --path rpm --signing-key $SLIPWAY_REPO":            "no OpenPGP public key",
		"dnf a --path rpm --signing-key-in-tree rpm":              "not a file",
		"dnf a --path rpm --unsigned --signing-key-in-tree rpm":   "none of the others",
		"dnf a --path rpm --root ''":                              "--root is empty",
		"dnf a --path rpm --root root/linked":                     "escapes",
		"dnf taken --path rpm":                                    "already has a repository",
		"pacman a --path arch":                                    "arch/a.db",
		"pacman core --path arch":                                 "already has a repository",
		"pacman options --path arch --offline":                    "keeps the name",
		"pacman ours --path arch":                                 "is in the way",
	} {
		if out, err := s.try("slipway setup --root root %s", args); err == nil || !strings.Contains(out, want) {
			t.Errorf("setup %s: %v: %s", args, err, out)
		}
		if after := s.sh("%s", snapshot); after != before {
			t.Fatalf("setup %s changed the root to:\n%s", args, after)
		}
	}
}
