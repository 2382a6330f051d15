package e2e

import (
	"testing"
)

func TestASecondIncrementalTarCanBeStaged(t *testing.T) {
	s := newStagingSite(t)
	const stage = "slipway publish --prefix r --base 2 --stage s --tar "
	s.sh(`echo gone >A/gone; tar -g snapshot -C A -cf 0.tar .; slipway publish --tar 0.tar --prefix r
		mkdir A/new; echo b >A/new/b; rm A/gone; sleep 1.1; tar -g snapshot -C A -cf 1.tar .
		echo c >A/c; tar -g snapshot -C A -cf 2.tar .`)
	s.wantExit(3, "gone", stage+"2.tar")
	s.sh(stage + "1.tar --delete gone; " + stage + "2.tar")

	// What the stage has added counts as much as the head's.
	s.sh("rm A/c; tar -g snapshot -C A -cf 3.tar .")
	s.wantExit(3, "deletes or renames", stage+"3.tar")
	s.sh("slipway publish --from-stage s")
	s.want("b\nc", "slipway cat r/new/b; slipway cat r/c")
	s.wantExit(4, "gone", "slipway cat r/gone")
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
