package e2e

import (
	"testing"
	"time"
)

// These tests move the head while a stage waits.

// newStagingSite has conf = A in version 1, and the folders A, B and C with a conf each.
func newStagingSite(t *testing.T) *site {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("for v in A B C; do mkdir $v; echo $v >$v/conf; done; echo A | tee tree/conf tree/o tree/p; slipway publish tree")
	return s
}

func TestAStagedRollbackOfAFixThatWentPastTheStageLands(t *testing.T) {
	s := newStagingSite(t)
	s.sh("echo fix >B/fix; slipway publish B --base 1 --stage s; slipway publish B --base 1 --allow-staged .")
	s.want("2\nM conf\nD fix", "slipway publish A --base 2 --delete fix --stage s; slipway stage show s")
	s.want("3\nA\nconf\no\np", "slipway publish --from-stage s; slipway cat --version 3 conf; slipway ls --version 3")
}

func TestALandingUndoesNoRevertOfTheFileThatItKept(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish B --base 1 --stage s; slipway publish C --base 1; slipway publish C --base 2 --stage s --overwrite")
	s.sh("slipway publish --from-stage s --dry-run; slipway revert 2")
	s.wantExit(3, `"conf"`, "slipway publish --from-stage s")
}

func TestALandingDoesNotRedoARevertedFix(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish B --base 1 --stage s; slipway publish B --base 1 --allow-staged .; slipway revert 2")
	s.wantExit(3, `"conf"`, "slipway publish --from-stage s")
	s.want("2\n4", "slipway publish B --base 3 --stage s; slipway publish --from-stage s")
}

func TestTheRestOfAStageSeesWhatFollowedItsFirstLanding(t *testing.T) {
	s := newStagingSite(t)
	s.sh("echo new | tee B/new C/new; slipway publish B --base 1 --stage s; slipway publish C --base 1 --stage s --overwrite")
	s.sh("slipway publish --from-stage s@1; slipway publish --from-stage s --dry-run; slipway publish A --base 2; slipway revert 3")
	s.wantExit(3, `"conf"`, "slipway publish --from-stage s")
	s.wantExit(3, `"new"`, "slipway publish --delete new --base 4; slipway publish --from-stage s")
}

func TestARespinBringsNoDeletedFileBack(t *testing.T) {
	s := newStagingSite(t)
	s.want("1\nM conf\nK o\nK p", "cp tree/o tree/p B; slipway publish B --stage s --sync --overwrite --base 1; slipway stage show s")
	s.wantExit(3, `"o"`, "slipway publish --delete o --base 1; slipway publish --from-stage s")
}

func TestTakingAFileOutOfAStageLeavesThePublishedOne(t *testing.T) {
	s := newStagingSite(t)
	s.sh("echo app >A/app; tar -cC A . | slipway publish --tar - --stage s; slipway stage remove s conf")
	s.want("A app", "slipway stage show s")
	s.wantExit(3, `"conf"`, "tar -cC B . | slipway publish --tar - --stage s")
	s.want("2\nA", "slipway publish --from-stage s; slipway cat --version 2 conf")
}

func TestALandingsOverwriteDeletesNothingThatItsStageDoesNotName(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish A --base 1 --prefix old; slipway publish --delete old --base 2 --stage s; slipway publish B --base 2 --prefix old/theirs")
	s.wantExit(3, `"old"`, "slipway publish --from-stage s")
	s.want("4\ntheirs", "slipway publish --from-stage s --overwrite; slipway ls --version 4 old")
}

func TestALandingsOverwriteReplacesNoSymlinkedFolder(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish C --base 1 --prefix current/c --stage makes; slipway publish A --base 1 --prefix current; slipway publish B --base 2 --prefix current/b --stage fills")
	s.sh("mkdir link; ln -s v1 link/current; slipway publish link --copy current=v1 --base 2")
	s.wantExit(2, "is a symlink", "slipway publish --from-stage makes --overwrite")
	s.wantExit(3, `"current"`, "slipway publish --from-stage fills --overwrite")
	s.sh("slipway stage remove fills current/b; slipway publish B --base 3 --prefix v1/b --stage fills")
	s.want("4\nb\nconf", "slipway publish --from-stage fills; slipway ls --version 4 v1")
}
