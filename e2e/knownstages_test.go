package e2e

import (
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownASecondIncrementalTarCanBeStaged(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`tar -g snapshot -C A -cf 0.tar .; slipway publish --tar 0.tar --prefix r
		echo b >A/b; sleep 1.1; tar -g snapshot -C A -cf 1.tar .; slipway publish --tar 1.tar --prefix r --base 2 --stage s
		echo c >A/c; tar -g snapshot -C A -cf 2.tar .`)
	status := s.sh("slipway publish --tar 2.tar --prefix r --base 2 --stage s || echo refused")
	testbug.Known(t, "second-staged-incremental-tar-is-refused", unless(status, "2"))
}

func TestKnownALandingsOwnListThatCannotBeSearchedIsRefused(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir p i; echo a | tee p/a.deb p/b.deb; slipway publish p --prefix pool; slipway publish --delete pool/a.deb --base 2 --stage s
		echo Filename: pool/a.deb | xz --x86 --lzma2 >i/Packages.xz`)
	status := s.sh("slipway publish i --base 2 --from-stage s || echo refused")
	testbug.Known(t, "landings-own-index-names-what-its-stage-deletes", unless(status, "refused"))
}

func TestATakeOutThatFollowsTheLandingDeletesNothing(t *testing.T) {
	s := newStagingSite(t)
	const takeOut = "slipway stage remove s conf; slipway publish --from-stage s"
	s.sh("tar -cC B conf | slipway publish --tar - --stage s --overwrite; " + takeOut)
	s.want("A", "slipway cat conf")
	s.wantExit(4, "stage", "slipway stage remove s conf")
	s.wantExit(2, "stage remove s", "slipway publish --stage s --delete conf --overwrite")
	s.sh("echo x >next; tar -c next | slipway publish --tar - --stage s; " + takeOut)
	s.want("A", "slipway cat conf")
}

func TestKnownAnIndexDoesNotLandWithoutItsPoolsLink(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir tree/real i; echo a >tree/real/a.deb; ln -s real tree/pool; slipway publish tree
		slipway publish --delete pool --base 2; echo Filename: pool/a.deb >i/Packages`)
	testbug.Known(t, "index-guard-misses-a-changed-folder-link", unless(s.sh("slipway publish i --base 2 || echo refused"), "refused"))
}

func TestKnownARetainedListThatIsCurrentAgainIsChecked(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`echo a >tree/a.rpm; slipway publish tree; mkdir repodata
		stage() { echo $1-primary.xml >repodata/repomd.xml; tar -c repodata | slipway publish --tar - --stage s --overwrite; }
		echo '<location href="a.rpm"/>' >repodata/1-primary.xml; stage 1
		echo none >repodata/2-primary.xml; stage 2; stage 1
		slipway publish --delete a.rpm --base 2`)
	testbug.Known(t, "respin-then-any-revision-is-refused", unless(s.sh("slipway publish --from-stage s || echo refused"), "refused"))
}
