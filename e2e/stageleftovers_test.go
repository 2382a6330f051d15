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
