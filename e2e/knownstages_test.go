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
