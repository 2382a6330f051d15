package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// newTaggedSite has the tag "first" on version 1, whose files no other version has. All from there to the head, 80, have expired.
func newTaggedSite(t *testing.T, nodes int) *site {
	need(t, "curl")
	s := newShell(t)
	s.origin = testcluster.Start(t, testcluster.Options{Nodes: nodes, Retention: shortRetention})
	s.env = append(s.env, "SLIPWAY_REPO="+s.origin.RepoFile, "SLIPWAY_KEY="+s.origin.AdminKey)
	s.write("iso", payload(1))
	s.origin.Publish(map[string]string{"iso": payload(1), "old.deb": "package", "bad": "backdoor", "note": "first"})
	s.want("1", "slipway tag first; date +%s >then; sleep 1")
	s.origin.Publish(nil, "iso", "old.deb", "bad")
	for i := range 78 {
		s.origin.Publish(map[string]string{"note": fmt.Sprint(i)})
	}
	s.awaitExpiry("79")
	return s
}

func (s *site) startKeyless(name, flags string) (addr string) {
	addr = testport.Addr(s.t, "127.0.0.2")
	s.serve("env -u SLIPWAY_KEY slipway mirror --data %s --listen %s %s", name, addr, flags)
	return addr
}

func (s *site) awaitCode(code, url string) {
	s.t.Helper()
	s.awaitOutput(code, "curl -so /dev/null -w '%%{http_code}' %s", url)
}

func (s *site) awaitTagged(server string) {
	s.t.Helper()
	s.awaitOutput("same", "curl -fs %s/v/first/iso | cmp - iso && echo same", server)
}

func TestATagOutlastsExpiryUntilItIsDeleted(t *testing.T) {
	s := newTaggedSite(t, 1)
	origin := s.origin.Nodes[0].URL
	plain := s.startKeyless("plain", "")
	keeper := s.startKeyless("keeper", "--keep-tags --unpinned /pub=/")
	s.awaitTagged(keeper)
	s.awaitLatest(plain, 80)
	s.awaitCode("409", plain+"/v/first/iso")
	s.awaitCode("409", keeper+"/v/other/iso")
	s.awaitCode("404", origin+"/v/other/iso")
	s.awaitCode("404", keeper+"/pub/old.deb")
	s.want("80\n1", "slipway log | cut -d' ' -f1")
	s.want("first  1", "slipway tag | cut -c-8")
	s.wantExit(4, "", "slipway cat --version other note")
	s.wantExit(5, "", "slipway tag late 2")
	s.wantExit(5, "", "slipway cp --version 2 note copy")
	s.wantExit(3, "", "slipway tag first")
	s.want("1", "slipway pin --at @$(cat then)")
	s.wantExit(4, "", "slipway pin --at 2001-01-01")
	s.want("80", "slipway pin --at @$(date +%s)") // though its stamp is a minute ahead

	s.sh("slipway rotate --root-key %s", s.origin.RootKey)
	s.awaitOutput("first", "slipway cat --version first note --mirror http://%s", keeper)
	s.want("81", "slipway cp --version first note copy")

	s.sh("slipway tag --delete first")
	s.wantExit(5, "", "slipway cat --version first note")
	s.wantExit(3, "", "slipway tag first 1")
	s.want("2", "slipway log --all | grep -c 'first of version 1'")
	s.awaitCode("410", keeper+"/v/first/iso")
	s.awaitCode("410", keeper+"/v/1/iso")
	s.awaitExpiry("1")
}

func TestATagReachesEmptyDisksAndObeysTakedowns(t *testing.T) {
	s := newTaggedSite(t, 3)
	s.sh("slipway takedown bad --version first --reason bad")
	s.wantExit(9, "", "slipway cat --version first bad")
	s.sh("slipway takedown --lift 1")
	for _, node := range s.origin.Nodes {
		node.Stop()
		node.Wipe()
		node.Start()
		node.AwaitVersion(80)
		s.awaitTagged(node.URL)
	}
	s.sh("env -u SLIPWAY_KEY slipway mirror --data once --once --keep-tags; slipway verify --data once")
	for _, node := range s.origin.Nodes {
		node.Stop()
	}
	keeper := s.startKeyless("once", "--keep-tags")
	s.awaitTagged(keeper)
	s.awaitCode("451", keeper+"/v/first/bad")
}

func TestATaggedVersionIsRepaired(t *testing.T) {
	s := newTaggedSite(t, 3)
	node := s.origin.Nodes[0]
	node.Stop()
	s.sh(`pack=$(find %s -path '*pack*' -type f -size +1000k); truncate -s 500K $pack`, node.Dir)
	node.Start()
	s.awaitTagged(node.URL)
}

func TestAMirrorWithNoRoomForATagFollowsTheHead(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.sh("head -c 60M /dev/urandom >tree/iso; slipway publish tree; slipway tag big; echo small >tree/iso; slipway publish tree")
	mirror := s.startKeyless("mirror", "--keep-tags --disk-limit 40MB")
	s.awaitOutput("tag big", "curl -fs %s/status", mirror)
	s.sh("head -c 10M /dev/urandom >tree/fix; slipway publish tree")
	s.awaitLatest(mirror, 3)
	s.awaitCode("409", mirror+"/v/big/iso")
}

func TestRecoveryKeepsTagsOrNamesThem(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"a backup", "a mirror that keeps tags", "another mirror"} {
		t.Run(source, func(t *testing.T) {
			s := newTaggedSite(t, 1)
			node := s.origin.Nodes[0]
			command := fmt.Sprintf("slipway recover --watch 0 --data %s --config %s ", node.Dir, node.ConfigFile)
			switch source {
			case "a backup":
				s.sh("slipway backup backup")
				command += "--backup backup"
			case "a mirror that keeps tags":
				mirror := s.startKeyless("mirror", "--keep-tags")
				s.awaitTagged(mirror)
				command += "--mirror http://" + mirror
			default:
				mirror := s.startKeyless("mirror", "")
				s.awaitLatest(mirror, 80)
				command += "--mirror http://" + mirror
			}
			node.Stop()
			s.sh("rm -r %s", node.Dir)
			if source != "another mirror" {
				s.sh("%s", command)
				node.Start()
				s.awaitExpiry("80")
				s.awaitTagged(node.URL)
				s.want("1", "slipway pin --at @$(cat then)")
			} else {
				s.wantExit(6, "", command)
				if said := s.sh("%s --without tagged-versions", command); !strings.Contains(said, "can't be used again: first.") {
					t.Errorf("recover said:\n%s", said)
				}
				node.Start()
				s.wantExit(5, "", "slipway cat --version first note")
			}
			s.wantExit(3, "", "slipway tag first")
		})
	}
}

func TestATagOnTheFirstVersionHidesNoHistory(t *testing.T) {
	s := newTaggedSite(t, 1)
	s.origin.Publish(map[string]string{"gone/file": "newer"})
	s.origin.Publish(nil, "gone")
	s.awaitExpiry("81")
	s.sh("mkdir -p old/gone; touch -d 2001-01-01 old/gone/file; slipway publish old --base 82 --keep-times")
	s.want("1", "curl -fsI "+s.origin.Nodes[0].URL+"/v/83/gone/file | grep Modified | grep -vc 2001")
}

func TestADryRunCountsWhatOnlyATagKeeps(t *testing.T) {
	s := newTaggedSite(t, 1)
	s.sh("mkdir again; slipway cat --version first iso >again/old")
	for _, command := range []string{"revert --to first", "cp --version first iso old", "publish again --base 80"} {
		s.sh("slipway %s --dry-run 2>&1 | grep 'would fetch up to .* MB'", command)
	}
}
