package e2e

import "testing"

func TestWhenSpreadCarriesOnPastItsOwnStage(t *testing.T) {
	s := newStagingSite(t)
	const replace = "slipway publish out --base 2 --delete dists --when-spread 0.9"
	s.sh("slipway publish A --base 1 --prefix dists; mkdir out; mv B out/dists")
	s.wantStageToRemain(replace)
	s.addMirror("mirror", "127.0.0.2")
	s.want("3\nB", replace+" --timeout 3m; slipway stage; slipway cat --version 3 dists/conf")
}

func TestWhenSpreadDropsTheStageOfItsTreesEarlierChange(t *testing.T) {
	s := newStagingSite(t)
	s.sh("echo first >tree/image")
	s.wantStageToRemain("slipway publish tree --when-spread 0.9")
	s.addMirror("mirror", "127.0.0.2")
	s.want("2", "echo second >tree/image; slipway publish tree --when-spread 0.9 --timeout 3m; slipway stage")
}

func TestWhenSpreadCarriesOnPastItsOwnStageThatNeverSpread(t *testing.T) {
	s := newStagingSite(t)
	const replace = "slipway publish out --base 2 --delete dists"
	s.sh("slipway publish A --base 1 --prefix dists; mkdir out; mv B out/dists; %s --stage other --state a", replace)
	s.wantExit(3, "under embargo in stage other", replace+" --when-spread 0.9 --state b")
	name := s.sh("{ find b; grep -rha when-spread- b || true; } | grep -m1 -Eo 'when-spread-[0-9a-f]{16}'")
	s.sh("slipway stage drop other; %s --stage %s --state c", replace, name)
	s.wantStageToRemain(replace + " --when-spread 0.9")
}
