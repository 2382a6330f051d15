package e2e

import (
	"testing"
	"time"
)

func TestATreeRemembersThePrefixThatItWasStagedUnder(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir -p 43/os 44; echo x | tee 43/os/a 44/a; slipway publish 43 --prefix releases/43 --stage s")
	s.wantExit(2, "lies inside", "slipway publish 43/os")
	s.want("2\n1", "echo x >43/b; slipway publish 43 --stage s; slipway publish --from-stage s")
	s.want("2\nb\nc\nos", "echo x >43/c; slipway publish 43; slipway ls --version 2 releases/43")

	s.sh("slipway publish 44 --prefix releases/44 --base 2 --stage t; slipway publish --from-stage t")
	s.want("4\nreleases", "echo y >44/a; slipway publish 44 --base 3; slipway ls --version 4")

	// A second prefix counts once a stage has taken it.
	s.sh("slipway grant publisher narrow --prefix releases -o narrow.key")
	s.wantExit(1, "", "slipway publish 43 --prefix typo --stage u --key narrow.key")
	s.want("4", "slipway publish 43")
	s.sh("slipway publish 43 --prefix releases/45 --stage u")
	s.wantExit(2, "choose with --prefix", "slipway publish 43")
}

func TestATreeBuildsOnItsOwnStageOnceThatHasLanded(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 | tee tree/index tree/back tree/gone tree/o; slipway publish tree")
	s.sh("echo 2 | tee tree/index tree/new tree/gone; rm tree/back; slipway publish tree --stage s; slipway publish --from-stage s")
	s.sh("slipway publish tree --dry-run; echo 3 | tee tree/index tree/new tree/back; rm tree/gone")
	s.wantExit(3, "nothing shows that its new edits began from them", "slipway publish tree")
	s.want("3\n3\n3\n3\nback\nindex\nnew\no", "slipway publish tree --allow-staged .; for f in index new back; do slipway cat --version 3 $f; done; slipway ls --version 3")

	// With no record, and into the same stage again.
	s.sh("mkdir r; echo 1 >r/f; slipway publish r --prefix r --stage s; slipway publish --from-stage s")
	s.sh("echo 2 >r/f; slipway publish r --stage s; slipway publish --from-stage s")
	s.want("6\n3", "echo 3 >r/f; slipway publish r; slipway cat --version 6 r/f")

	// Someone else's later change is still in the way.
	s.sh("echo 4 >r/f; slipway publish r --stage s; slipway publish --from-stage s")
	s.sh("mkdir other; echo theirs >other/f; slipway publish other --prefix r --base 7; echo 5 >r/f")
	s.wantExit(3, "if that has landed", "slipway publish r")
	s.wantExit(3, "no longer hold", "slipway publish r --allow-staged f")
}

func TestAFolderThatIsOnlyStagedNeverDeletesItsEarlierFiles(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir out; echo x >out/a; slipway publish out --prefix pool --stage s; slipway publish --from-stage s; slipway publish out --dry-run")
	s.want("2\na\nb", "rm out/a; echo x >out/b; slipway publish out --stage s >built; slipway publish --from-stage s; slipway ls --version 2 pool")
}

func TestUndoingWhatATreeHasStagedAndLandedIsRefusedUntilACheckout(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir tree/d; echo 1 | tee tree/index tree/back tree/o tree/d/o; ln -s o tree/link; slipway publish tree")
	s.sh("echo 2 | tee tree/index tree/d/new; rm tree/back; slipway publish tree --stage s; slipway publish --from-stage s")

	// Publishes that leave those paths out go ahead, and don't make the tree forget them.
	s.sh("echo 1 | tee tree/index tree/back; rm tree/d/new")
	s.want("3", "echo fix >tree/o; echo o | slipway publish tree --paths-from -")
	s.want("4", "echo again >tree/o; slipway publish tree --exclude /index --exclude /back --exclude /d")
	s.wantExit(3, `"d/new"`, "echo d | slipway publish tree --paths-from -")
	for _, path := range []string{`"index"`, `"back"`, `"d/new"`} {
		s.wantExit(3, path, "slipway publish tree")
	}
	for _, flags := range []string{"--dry-run", "--overwrite", "--stage s", "--stage t"} {
		s.wantExit(3, "run checkout", "slipway publish tree "+flags)
	}
	s.sh("slipway checkout tree; echo 1 | tee tree/index tree/back; rm tree/d/new")
	s.want("5\n1\n1\no\n5", "slipway publish tree --allow-undo; for f in index back; do slipway cat --version 5 $f; done; slipway ls --version 5 d; slipway publish tree")

	// --base deletes nothing. What it stages unchanged is not undone.
	s.sh("echo 2 >tree/new; slipway publish tree --base 5 --stage s; slipway publish --from-stage s; slipway publish tree --dry-run")
	s.wantExit(3, `"new"`, "rm tree/new; slipway publish tree --base 6; slipway publish tree")

	// With no record.
	s.sh("mkdir r; echo x >r/a; slipway publish r --prefix r --stage r; slipway publish --from-stage r; rm r/a; echo y >r/b")
	s.wantExit(3, `"a"`, "slipway publish r")
}

func TestAnEditDoesNotOverrideTheRevertOfALandedStage(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 | tee tree/f tree/o; slipway publish tree; echo 2 >tree/f; slipway publish tree --stage s; slipway publish --from-stage s")
	s.want("3\n4", "echo fix >tree/o; slipway publish tree --exclude /f; slipway revert 2")
	s.wantExit(3, `"f"`, "echo 3 >>tree/f; slipway publish tree")
	s.want("5", "slipway publish tree --allow-staged f")
}

func TestUndoingALandedChangeIsRefusedAfterStagingUnderTheSameNameAgain(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 | tee tree/index tree/back tree/o; slipway publish tree")
	s.sh("echo 2 | tee tree/index tree/new; rm tree/back; slipway publish tree --stage s; slipway publish --from-stage s")
	s.sh("echo 3 | tee tree/index tree/new tree/back; slipway publish tree --stage s --allow-staged .")
	const undo = "echo 1 | tee tree/index tree/back; rm tree/new"
	s.sh(undo)
	for _, path := range []string{`"index"`, `"back"`, `"new"`} {
		s.wantExit(3, path, "slipway publish tree")
	}
	s.sh("slipway checkout tree; " + undo)
	s.want("3\n1\nback\nindex\no", "slipway publish tree --allow-undo; slipway cat --version 3 index; slipway ls --version 3")
}

func TestAWorkingCopyRemembersAStagedFileThatLeftItBeforeTheLanding(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 >tree/o; slipway publish tree; echo 2 >tree/new; slipway publish tree --stage s")
	s.sh("rm tree/new; echo 2 >tree/o; slipway publish tree --stage s; slipway publish --from-stage s")
	s.wantExit(3, `"new"`, "slipway publish tree")
	s.want("3\no", "slipway checkout tree >/dev/null; rm tree/new; slipway publish tree; slipway ls --version 3")
}
