package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestDnfKeepsASourcesCacheWhenAnotherComesAndGoes(t *testing.T) {
	m := managers["dnf"]
	s := m.site(t, time.Hour)
	m.publishTwice(s, 1)
	s.sh("%s", m.update)
	s.setup("dnf extra --path extra --unsigned")
	m.publishTwice(s, 2)
	s.sh("%s; slipway setup dnf extra --remove --root root", m.update)
	if out := s.sh("%s", dnf+"-C repoquery demo"); !strings.Contains(out, "demo-0:2-1") {
		t.Errorf("dnf went back to an older index:\n%s", out)
	}
}

// The test's name is short because gpg's sockets are in its folder.
func TestNewestPlugin(t *testing.T) {
	m := managers["dnf"]
	m.programs = append([]string{"gpg", "gpg-agent"}, m.programs...)
	s := m.site(t, time.Hour)
	s.newKeys("ours")
	m.publish(s, 1)
	s.sh("gpg -a --detach-sign tree/repo/repodata/repomd.xml")
	s.publish()
	s.setup("dnf harborline --path repo --signing-key ours.gpg")
	s.sh("install -Dt old %s", must(filepath.Abs("testdata/setup-0.6.0/slipway.py")))
	for _, order := range []string{"$W/old,$W/plugins", "$W/plugins,$W/old"} {
		s.sh("rm -rf root/var/cache; %s -q repoquery demo | grep demo", strings.Replace(dnf, "$W/plugins", order, 1))
	}
}

// The test's name is short because gpg's sockets are in its folder.
func TestDnfsFormerKey(t *testing.T) {
	m := managers["dnf"]
	m.programs = append([]string{"gpg", "gpg-agent"}, m.programs...)
	s := m.site(t, time.Hour)
	s.newKeys("former", "current")
	for release, key := range []string{"former", "current"} {
		m.publish(s, release+1)
		s.sh("gpg -u former@ -a --detach-sign tree/repo/repodata/repomd.xml")
		s.publish()
		s.setup("dnf harborline --path repo --signing-key %s.gpg", key)
		if out, err := s.try("%s", m.update); (err == nil) != (key == "former") {
			t.Errorf("with the %s key: %v\n%s", key, err, out)
		}
	}
}

func TestDnf4KeepsItsCachedIndexsVersionAfterAFailedRefresh(t *testing.T) {
	m := managers["dnf"]
	s := m.site(t, time.Hour)
	m.publish(s, 1)
	s.sh("%s", m.update)
	m.publish(s, 2)
	s.write("tree/repo/repodata/repomd.xml", "spoilt")
	s.publish("--allow-missing")
	if out, err := s.try("%s --setopt skip_if_unavailable=0", m.update); err == nil {
		t.Fatalf("the refresh succeeded:\n%s", out)
	}
	s.sh("%s -Cq repoquery --location demo | grep /v/1/", dnf)
}

// A collection's own package may bring this plugin to a machine whose slipway is of 0.8.0.
func TestThePluginGivesOnlyFlagsThatReleaseEightKnows(t *testing.T) {
	m := managers["dnf"]
	s := m.site(t, time.Hour)
	m.publishTwice(s, 1)
	s.write("older/slipway", `#!/bin/sh
for word; do
  case $word in
    --repo|--downloads|--downloads-per-mirror|--path|--state|--version|--timeout|--timeout=*) ;;
    --*) echo "unknown flag: $word" >&2; exit 2 ;;
  esac
done
echo "$SLIPWAY_DNF_FOLDERS" >$W/folders
PATH=${PATH#*:} exec slipway "$@"
`)
	s.sh("chmod +x older/slipway; export PATH=$W/older:$PATH; %s; grep -x repo folders", m.update)
}
