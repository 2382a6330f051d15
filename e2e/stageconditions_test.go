package e2e

import "testing"

// These tests are of what a request relies on beyond the paths that it names.

func TestAStagedSyncDoesNotLandBesideALaterFile(t *testing.T) {
	s := newStagingSite(t)
	const sync = "slipway publish B --prefix iso --sync --overwrite --exclude '*.log' --stage s --base "
	s.sh("slipway publish A --prefix iso --base 1; " + sync + "2; slipway cp o iso/x.log; slipway publish --from-stage s --dry-run; slipway cp o iso/sig")
	s.wantExit(3, `"iso/sig"`, "slipway publish --from-stage s")
	s.wantExit(3, "newest --base", "slipway publish --from-stage s --overwrite")
	s.want("2\n5\nconf\nx.log", sync+"4; slipway publish --from-stage s; slipway ls --version 5 iso")
}

func TestAStagedPromotionDoesNotLandAWithdrawnPackage(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish --copy o=stable/o --copy p=stable/p --delete o --base 1 --stage s; slipway publish --delete o --base 1")
	s.wantExit(3, `"o"`, "slipway publish --from-stage s --overwrite")
	s.want("2\n3\np", "slipway stage remove s stable/o; slipway publish --from-stage s; slipway ls --version 3 stable")
}

func TestANarrowKeysStagedCopyTakesNoReplacedFile(t *testing.T) {
	s := newStagingSite(t)
	const promote = "slipway publish --key a.key --stage s --copy conf=stable/conf --base "
	s.sh("slipway grant publisher a --prefix stable -o a.key; slipway publish B --base 1")
	s.wantExit(3, `"conf"`, promote+"1")
	s.want("1", promote+"2")
}

func TestAStagedCheckHoldsUntilItsLanding(t *testing.T) {
	s := newStagingSite(t)
	const stage = "slipway publish tree --check true --stage s"
	s.sh("echo index >tree/conf; " + stage + "; slipway publish --delete o --base 1")
	s.wantExit(3, `"o"`, "slipway publish --from-stage s")
	s.want("2\n3", "slipway checkout tree >&2; "+stage+"; slipway publish --from-stage s")
}

func TestALandingsOverwriteMixesNoWorkingCopyWithAnotherSet(t *testing.T) {
	s := newStagingSite(t)
	s.sh("echo index >tree/conf; slipway publish tree --stage s; slipway publish B --base 1; slipway publish --from-stage s --overwrite --dry-run")
	s.wantExit(3, `"o"`, "slipway publish --delete o --base 1; slipway publish --from-stage s --overwrite")
	s.sh("slipway checkout tree --discard conf; echo next >tree/conf; slipway publish tree --stage s --overwrite")
	s.want("4\nnext", "slipway publish --from-stage s; slipway cat --version 4 conf")
}

func TestAWorkingCopyLandsAStageWithOverwrite(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish A --prefix dists; echo next >A/conf; slipway publish B --base 1 --stage s; slipway publish C --base 1")
	s.want("4\nB", "slipway publish A --from-stage s --overwrite; slipway cat --version 4 conf")
}

func TestALandingNeitherCopiesNorChecksWithoutItsStage(t *testing.T) {
	s := newStagingSite(t)
	s.sh("slipway publish B --base 1 --stage s; echo next >tree/o")
	s.wantExit(3, `the stage changes "conf"`, "slipway publish --from-stage s --copy conf=stable/conf")
	s.wantExit(3, `the stage changes "conf"`, "slipway publish tree --from-stage s --check true")
	s.want("1\n2", "slipway publish tree --stage own; slipway publish tree --from-stage own --check true")
}

func TestADeletionDoesNotMissAMovedFolder(t *testing.T) {
	s := newStagingSite(t)
	s.sh("mkdir tree/stable link; echo x | tee tree/stable/a tree/stable/b tree/stable/c; slipway publish tree; rm tree/stable/b")
	s.sh("slipway publish --delete stable/a --base 2 --stage s; ln -s v1 link/stable; slipway publish link --copy stable=v1 --base 2")
	s.wantExit(3, `delete "v1/a"`, "slipway publish --from-stage s --overwrite")
	s.wantExit(3, `delete "v1/b"`, "slipway publish tree")
	s.sh("slipway publish --delete v1/a --delete v1/b --base 3; slipway publish --from-stage s; slipway publish tree")
}

func TestALandingTakesNoDateBackPastItsStage(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`echo "Date: Fri, 02 Jan 2026 00:00:00 UTC" >A/Release; echo "Date: Thu, 01 Jan 2026 00:00:00 UTC" >B/Release
		slipway publish A --prefix dists --base 1; slipway publish --delete dists --base 2 --stage s`)
	s.wantExit(1, "would go back", "tar -cC B . | slipway publish --tar - --prefix dists --from-stage s")
}

func TestAnIncrementalTarsListingsHoldUntilItLands(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`echo x | tee A/a A/b A/c; sleep 1.1; tar -g snapshot -C A -cf 0.tar .; slipway publish --tar 0.tar --prefix r
		echo next >A/conf; tar -g snapshot -C A -cf 1.tar .`)
	const next = "slipway publish --tar 1.tar --prefix r --base 2"
	s.wantExit(3, `"a"`, "slipway publish --delete r/a --base 2 --stage deletes; "+next+" --stage deletes")
	s.sh(next + " --stage s; slipway publish --copy o=r/c --base 2; slipway publish --from-stage s --dry-run")
	s.wantExit(3, `"b"`, next+" --allow-staged . --check 'slipway publish --delete r/b --base 2 --state other'")
	s.wantExit(3, `"r/b"`, "slipway publish --from-stage s")
}
