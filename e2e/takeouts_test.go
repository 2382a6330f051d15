package e2e

import (
	"fmt"
	"testing"
)

// statusByHash returns a script that prints what a server answers for a file's hash.
func statusByHash(server, file string) string {
	return fmt.Sprintf("curl -so /dev/null -w '%%{http_code}' %s/objects/$(sha256sum <%s | cut -c-64)", server, file)
}

// wantOnlyOneSpread spreads a stage, and wants the origin and a mirror to have disclosed one file and not the other.
func (s *site) wantOnlyOneSpread(spread, stage, public, private string) {
	s.t.Helper()
	s.addMirror("mirror", "127.0.0.2")
	s.sh("%s; slipway status --wait-stage %s", spread, stage)
	for _, server := range []string{s.origin.Nodes[0].URL, s.mirrors[0]} {
		s.want("200", statusByHash(server, public))
		s.want("404", statusByHash(server, private))
	}
	s.sh("grep -rqaFf %s mirror; ! grep -rqaFf %s mirror", public, private)
}

// markedFiles makes files of one line that doesn't compress, so that a search of a disk finds them.
const markedFiles = `for f in %s; do mkdir -p "$(dirname $f)"; head -c 24 /dev/urandom | base64 >$f; done`

func TestASpreadLeavesOutAFileThatWasTakenOut(t *testing.T) {
	s := newStagingSite(t)
	s.sh(markedFiles, "out/pkg out/notes")
	s.want("A r\nA r/pkg", "(slipway publish out --prefix r --stage s; slipway stage remove s r/notes) >&2; slipway stage show s | sed 's|/$||'")
	s.wantOnlyOneSpread("slipway stage spread s", "s", "out/pkg", "out/notes")
}

func TestANarrowKeySpreadsNoFileThatWasTakenOutOfLandedRevisions(t *testing.T) {
	s := newStagingSite(t)
	s.sh(markedFiles, "fix/fix fix/exploit build/package")
	const builder = "slipway --key builder.key --state builder-state "
	s.sh(`slipway grant publisher builder --prefix contrib -o builder.key
		slipway publish fix --prefix security --stage incoming --base 1
		revision=$(slipway stage remove incoming security/exploit)
		%s publish build --prefix contrib --stage incoming --base 1
		slipway publish --from-stage incoming@$revision`, builder)
	s.wantOnlyOneSpread(builder+"stage spread incoming", "incoming", "build/package", "fix/exploit")
}

func TestTakingOutAFileThatWasPublishedFirstLeavesIt(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir amd64 arm64; echo doc | tee amd64/doc_all.deb arm64/doc_all.deb; echo 2 >arm64/app_arm64.deb
		slipway publish amd64 --prefix pool
		tar -cC arm64 . | slipway publish --tar - --prefix pool --stage next
		slipway stage remove next pool/doc_all.deb; slipway publish --from-stage next`)
	s.want("doc\n2", "slipway cat pool/doc_all.deb; slipway cat pool/app_arm64.deb")
}

func TestATakeOutAroundAnIndexersRunLeavesAWholeIndex(t *testing.T) {
	s := newFarm(t)
	const takeOut = "slipway stage remove incoming debian/pool/main/p/%s/%[1]s_1_all.deb --key builder.key"
	s.sh("sh build pa 1; sh build poops 1; sh indexer")
	s.wantExit(4, "no stage", fmt.Sprintf(takeOut, "poops"))
	s.sh("sh build pb 1; "+takeOut+"; sh indexer", "poops")
	s.wantIndexed("pa_1 pb_1 poops_1")

	s.sh("sh build pc 1; sh build pd 1")
	s.wantExit(3, "pd_1_all.deb", s.intercept("reprepro", "[ $n != 1 ] || "+fmt.Sprintf(takeOut, "pd")+" >&2")+"sh indexer")
	s.sh("sh indexer")
	s.wantIndexed("pa_1 pb_1 pc_1 poops_1")
}

func TestTheIndexerGoesOnOnceARefusedPackageIsTakenOut(t *testing.T) {
	s := newFarm(t)
	s.sh("sh build pa 1; sh indexer; sh build pfix 1; sh build podd 1 incoming arm64")
	s.sh("if sh indexer; then exit 1; fi; slipway stage remove incoming debian/pool/main/p/podd/podd_1_arm64.deb; sh indexer")
	s.wantIndexed("pa_1 pfix_1")
}
