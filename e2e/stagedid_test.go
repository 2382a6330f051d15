package e2e

import "testing"

// newRevertedLanding has three jobs' additions: one has landed, one was also reverted, and one is still staged.
func newRevertedLanding(t *testing.T) *disaster {
	d := newDisaster(t)
	d.sh("for job in kept undone open; do mkdir $job; echo $job >$job/$job; " + namedJob + "$job $job --stage s; done")
	d.sh("slipway publish --from-stage s@1; slipway publish --from-stage s@2; slipway revert 3")
	d.awaitLatest(d.mirror, 4)
	return d
}

func TestARecoveryKeepsTheIDsOfAStageThatHasLanded(t *testing.T) {
	d := newRevertedLanding(t)
	wantNothingStagedAgain := func() {
		t.Helper()
		d.wantServed("404", "4/undone")
		d.wantJob("1", "kept kept --stage s")
		d.want("2", namedJob+"undone undone --stage s")
		d.want("0", "slipway stage show s 2>&1 | grep -cw -e undone -e kept || true")
		d.wantExit(2, "was used for another change", namedJob+"undone undone")
	}
	d.origin.Nodes[0].Stop()
	d.recover(true, "Stages kept: s@3.", "")
	wantNothingStagedAgain()

	d.awaitLatest(d.mirror, 1000000001)
	d.loseDisk()
	d.recover(true, "content of version 1000000001", "--mirror http://"+d.mirror)
	wantNothingStagedAgain()
}

func TestAMirrorTellsLandedAdditionsFromLostOnes(t *testing.T) {
	d := newRevertedLanding(t)
	d.loseDisk()
	d.recover(true, "content of version 4", "--mirror http://"+d.mirror)
	d.wantServed("404", "4/undone")
	d.want("2", namedJob+"undone undone --stage s")
	d.wantJob("1000000002", "open open --stage s")
	d.want("A open", "slipway stage show s")
}

func TestAnUnknownIDStagesNothingAfterARecoveryThatLostIDs(t *testing.T) {
	d := newRevertedLanding(t)
	d.loseDisk()
	d.recover(true, "End each new job's id in @1000000001.", "--mirror "+d.withoutCheckpoint("http://"+d.mirror))
	d.wantServed("404", "4/undone")
	d.wantExit(1, "a recovery lost ids", namedJob+"undone undone --stage s")
	d.wantJob("1000000002", "open@1000000001 open --stage s")
}

func TestABackupsStagesLoseWhatHasSinceLandedOrBeenDropped(t *testing.T) {
	d := newDisaster(t)
	d.sh("for job in undone open; do mkdir $job; echo $job >$job/$job; slipway publish $job --stage s; done")
	d.sh("mkdir bad; echo bad >bad/bad; slipway publish bad --stage dropped; slipway backup old")
	node := d.origin.Nodes[0]
	node.Stop()
	d.sh("cp -a %s old-disk", node.Dir)
	node.Start()
	d.sh("slipway stage drop dropped; slipway publish --from-stage s@1; slipway revert 2")
	for _, head := range []int{3, 1000000001} { // the first recovery must pass on what it knows
		d.awaitLatest(d.mirror, head)
		d.loseDisk()
		d.recover(true, "Stages kept: s@2.", "--backup old --mirror http://"+d.mirror)
		node.Start()
		d.want("A open", "slipway stage show s")
		d.sh("rm -r backup; cp -a old-disk backup")
	}
	d.want("2000000002", "slipway stage resume s >&2; slipway publish --from-stage s")
	d.awaitLatest(d.mirror, 2000000002)
	d.want("open", "slipway ls | grep -ow -e open -e undone")
}

func TestABackupsRevisionsKeepTheirIDs(t *testing.T) {
	d := newDisaster(t)
	d.sh("for job in undone dropped; do mkdir $job; echo $job >$job/$job; " + namedJob + "$job $job --stage $job; done; slipway backup saved")
	d.loseDisk()
	d.recover(true, "Stages kept: dropped@1, undone@1.", "--backup saved --mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.wantJob("1", "undone undone --stage undone")

	d.sh("slipway stage resume undone; slipway revert $(slipway publish --from-stage undone); slipway stage drop dropped")
	d.want("1", namedJob+"undone undone --stage undone")
	d.wantExit(4, "undone", "slipway stage show undone")
	d.wantExit(2, "was used for undone@1", namedJob+"undone dropped --stage undone")
	d.wantJob("1000000002", "dropped dropped --stage dropped")
}
