package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestABackupFromBeforeAnEarlierRecoveryGivesItsStages(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.sh("for job in landed open; do mkdir $job; echo $job >$job/$job; slipway publish $job --stage s; done; slipway backup old")
	d.sh("slipway publish --from-stage s@1; slipway revert 2")
	for _, head := range []int{3, 1000000001} {
		d.awaitLatest(d.mirror, head)
		d.loseDisk()
		d.recover(true, "Stages kept: s@2.", "--backup old --mirror http://"+d.mirror)
		node.Start()
	}
	d.want("2000000002", "slipway stage resume s >&2; slipway publish --from-stage s")
	d.want("open", "slipway ls --version 2000000002 | grep -ow -e open -e landed")
}

func TestAStageWhoseDropWasLostNeitherSpreadsNorLands(t *testing.T) {
	d := newDisaster(t)
	node := d.origin.Nodes[0]
	d.sh("mkdir bad next; echo bad >bad/bad; echo secret >next/secret; slipway publish bad --stage s; slipway stage spread s; slipway backup saved")
	d.stopMirror()
	d.sh("slipway stage drop s")
	d.loseDisk()
	d.recover(true, "Stages kept: s@1.", "--backup saved")
	node.Start()

	d.sh("slipway publish next --stage s") // which its owner takes for a new stage, under embargo
	d.wantExit(1, "slipway stage resume s", "slipway stage spread s")
	d.wantExit(1, "slipway stage resume s", "slipway publish --from-stage s")
	d.want("404", "curl -so /dev/null -w '%{http_code}' "+node.URL+"/objects/$(sha256sum <next/secret | cut -c-64)")
	d.sh("slipway stage | grep suspended; slipway stage drop s; slipway publish next --stage s")
	d.want("A secret\n1000000002", "slipway stage show s; slipway publish --from-stage s")
}

func TestWhenSpreadGoesOnAfterARecovery(t *testing.T) {
	d := newDisaster(t) // whose mirror has no key, and so is waited for in vain
	const untilSpreading = `slipway publish big --when-spread 1 --timeout 2m & waiting=$!
		until slipway status | grep -q 'stage when-spread'; do kill -0 $waiting; sleep 0.1; done
		kill $waiting; wait $waiting || true`
	d.sh("mkdir big; echo big >big/big; " + untilSpreading + "; slipway backup saved")
	d.loseDisk()
	d.recover(true, "Stages kept: when-spread-", "--backup saved")
	d.origin.Nodes[0].Start()
	d.sh(untilSpreading)
}

func TestARecoveredStageUndoesNoRevertThatNoServerKept(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("for job in bad good; do mkdir $job; echo $job >$job/$job; slipway publish $job --stage $job; done; slipway backup old")
	d.sh("mkdir urgent later; cp bad/bad urgent; echo 1 >later/later")
	d.sh("slipway publish urgent --base 1 --allow-staged bad; slipway revert 2; slipway publish later --base 3")
	d.sh("rm -r mirror") // so that it has only the newest
	d.startMirror()
	for _, head := range []int{4, 1000000001} { // the first recovery must pass on what it knows
		d.awaitLatest(d.mirror, head)
		d.loseDisk()
		d.recover(true, "Stages kept: bad@1, good@1.", "--backup old --mirror http://"+d.mirror)
		d.origin.Nodes[0].Start()
	}
	d.wantExit(3, "version 3 has reverted", "slipway stage resume bad; slipway publish --from-stage bad")
	d.want("2000000002", "slipway stage resume good >&2; slipway publish --from-stage good")
}

func TestATakedownThatIsRunAgainAfterARecoverySparesAMendedFile(t *testing.T) {
	for name, steps := range map[string]string{
		"from the backup":        "slipway takedown x --stage s --reason bad; mend; slipway backup saved; rm $SLIPWAY_KEY.notes",
		"from the admin's notes": "slipway backup saved; slipway takedown x --stage s --reason bad",
	} {
		t.Run(name, func(t *testing.T) {
			const mend = "mend() { echo mended >out/x; slipway publish out --stage s --overwrite; }; "
			d := newDisaster(t)
			d.sh(mend+"mkdir out; echo bad >out/x; slipway publish out --stage s; %s", steps)
			d.loseDisk()
			d.recover(true, "Stages kept: s@", "--backup saved --without damaged-files")
			d.origin.Nodes[0].Start()
			d.wantExit(3, "may have a mended file", mend+"mend; slipway takedown x --stage s --reason bad")
		})
	}
}

// rerunScripts define two jobs: one with its own key and an id, and one with neither.
const rerunScripts = `named() { rm -rf out job.key; mkdir out; echo bad >out/named-$3; echo log >out/log-$1; slipway grant publisher job-$1 --key ci.key --ttl 1h -o job.key
			slipway publish out --base $2 --id $3 --key job.key --state state-$1; }
		plain() { rm -rf out; mkdir out; echo bad >out/$1; slipway publish out --base $2 --key ci.key --state state-$1-$2; }
		`

func TestAJobThatIsRunAgainAfterARecoveryUndoesNoRevert(t *testing.T) {
	d := newDisaster(t)
	d.sh(rerunScripts + "slipway grant publisher ci -o ci.key; named 1 1 saved; plain saved 2; named 2 3 mirrored; plain mirrored 4; plain late 5")
	d.sh("slipway revert 2; slipway revert 3; slipway backup saved; slipway revert 4; slipway revert 5")
	d.awaitLatest(d.mirror, 10)
	d.loseDisk()
	d.recover(true, "holds the content of version 10", "--backup saved --mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.sh("slipway grant resume ci; slipway revert 6")
	for _, job := range []string{"3 1000000002 saved", "4 1000000002 mirrored"} {
		d.wantExit(2, "which was reverted", rerunScripts+"named "+job)
	}
	for _, job := range []string{"saved", "mirrored", "late"} {
		d.wantExit(1, "which was reverted", rerunScripts+"plain "+job+" 1000000002")
	}
}

func TestAJobThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain(t *testing.T) {
	d := newDisaster(t)
	for i, step := range []string{"slipway grant publisher ci -o ci.key; named 1 1 job", "slipway revert 2", "plain job 3", "slipway revert 4"} {
		d.sh(rerunScripts+"%s", step)
		d.awaitLatest(d.mirror, i+2)
	}
	d.loseDisk()
	d.recover(true, "holds the content of version 5", "--mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.sh("slipway grant resume ci")
	d.wantExit(2, "would undo the revert", rerunScripts+"named 2 1000000001 job")
	d.wantExit(2, "would undo the revert", strings.Replace(rerunScripts, "echo bad", "echo rebuilt", 1)+"named 3 1000000001 job")
	d.wantExit(2, "would undo the revert", rerunScripts+"plain job 1000000001")
	d.sh("echo mended >out/job; slipway publish out --base 1000000001 --key ci.key --state mended")
}

// recoverOldRevert recovers from a mirror that has a job and its revert, as release 0.8.0 left that: with nothing but its message.
func recoverOldRevert(t *testing.T, message string) *disaster {
	d := newDisaster(t)
	for i, step := range []string{"slipway grant publisher ci -o ci.key; named 1 1 job", "slipway publish --delete named-job --overwrite -m '" + message + "'"} {
		d.sh(rerunScripts+"%s", step)
		d.awaitLatest(d.mirror, i+2)
	}
	d.loseDisk()
	d.recover(true, "holds the content of version 3", "--mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.sh("slipway grant resume ci")
	return d
}

func TestARevertThatNoCheckpointListsIsNotUndoneAfterARecovery(t *testing.T) {
	d := recoverOldRevert(t, "revert 2")
	d.wantExit(2, "would undo the revert", rerunScripts+"named 2 1000000001 job")
	d.sh(rerunScripts + "plain other 1000000001")
}

func TestKnownARevertWithItsOwnMessageThatNoCheckpointListsIsNotUndone(t *testing.T) {
	rerun := recoverOldRevert(t, "it was bad").sh(rerunScripts + "named 2 1000000001 job >/dev/null && echo landed || echo refused")
	testbug.Known(t, "recovery-lets-a-rerun-undo-a-revert-made-on-0.8", unless(rerun, "refused"))
}

func TestADeletionThatOnlyAMirrorKnowsOfUndoesNoRevertWhenItIsRunAgain(t *testing.T) {
	const recovered = "--base 1000000001 --state other"
	d := newDisaster(t)
	for i, step := range []string{"mkdir out; touch out/old out/older out/oldest out/SHA256SUMS out/kept out/more; slipway publish out --base 1", "slipway publish --delete old --delete older --delete SHA256SUMS --base 2", "slipway revert 3"} {
		d.sh("%s", step)
		d.awaitLatest(d.mirror, i+2)
	}
	d.loseDisk()
	d.recover(true, "holds the content of version 4", "--mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.wantExit(2, "would undo the revert", "slipway publish --delete old "+recovered)
	d.wantExit(2, "would undo the revert", "mkdir logs; touch logs/2.log; slipway publish logs --delete old "+recovered)
	d.wantExit(2, "would undo the revert", "slipway publish --delete SHA256SUMS "+recovered)
	d.sh("mkdir next; touch next/new; slipway publish next --delete old " + recovered)
	d.sh("slipway publish --delete older --allow-undo " + recovered)
	d.sh("slipway revert $(slipway publish --delete oldest --delete new --base 1000000003); slipway publish --delete new --base 1000000005; slipway publish --delete oldest --base 1000000005")
}

func TestAJobWhoseVersionNoServerHasUndoesNoRevertWhenItIsRunAgain(t *testing.T) {
	const put = "put() { mkdir $1; echo $2 >$1/$3; slipway publish $1 --overwrite --state $1.state $4; }; "
	d := newDisaster(t)
	d.stopMirror()
	d.sh(rerunScripts + put + "slipway grant publisher ci -o ci.key; named 1 1 job; plain job 2; put a bad SHA256SUMS; put a2 bad iso; slipway revert --to 1")
	d.sh(put + "for n in $(seq 9); do put build$n $n iso; done") // so its stamp is at least 8 s past the revert's
	d.sh("rm -r mirror")                                         // so that it has only the newest
	d.startMirror()
	d.awaitLatest(d.mirror, 15)
	d.loseDisk()
	d.recover(true, "holds the content of version 15", "--mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.sh("slipway grant resume ci")
	d.wantExit(2, "would undo the revert", rerunScripts+"named 2 1000000001 job")
	d.wantExit(2, "would undo the revert", rerunScripts+"plain job 1000000001")
	d.sh(put + "put build10 10 iso; put b new SHA256SUMS; put c new other; put d mended job --allow-undo; put e later job")
}

func TestARevertThatCameInABurstIsHeldAgainstARerunAfterARecovery(t *testing.T) {
	const put = "put() { mkdir $1; for file in $3; do echo $2 >$1/$file; done; slipway publish $1 --overwrite --allow-missing --state $1.state; }; "
	const pacmans = "'core.db core.db.tar.gz'"
	d := newDisaster(t)
	d.stopMirror()
	d.sh(put + "for n in $(seq 12); do put burst$n $n hot; done; put a good " + pacmans + "; put b good page; put c bad page; put d bad " + pacmans)
	d.sh(put + "slipway revert --to 15; put e later hot; rm -r mirror; sleep 2") // or the mirror may first be offered an earlier step
	d.startMirror()
	d.awaitLatest(d.mirror, 19)
	d.loseDisk()
	d.recover(true, "holds the content of version 19", "--mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.wantExit(2, "would undo the revert", put+"put f bad page")
	d.sh(put + "put g next " + pacmans)
}

func TestAJobFromBeforeARecoveryUndoesNoLaterRevert(t *testing.T) {
	const staged = "staged() { mkdir -p $1; echo bad >$1/staged; slipway publish $1 --stage s --key ci.key --state $1.state; }; "
	d := newDisaster(t)
	d.sh(rerunScripts + staged + "slipway grant publisher ci -o ci.key; slipway stage open s; staged first; slipway backup saved; plain job 1")
	recoverAt := func(head int, backup string) {
		d.awaitLatest(d.mirror, head)
		d.loseDisk()
		d.recover(true, "holds the content of version", "--backup "+backup+" --mirror http://"+d.mirror)
		d.origin.Nodes[0].Start()
		d.sh("slipway grant resume ci")
	}
	recoverAt(2, "saved")
	d.sh(rerunScripts + "plain other 1000000001; slipway revert 2; slipway stage resume s; slipway revert $(slipway publish --from-stage s)")
	d.wantExit(2, "would undo the revert", rerunScripts+"plain job 1000000005")
	d.wantExit(1, "which was reverted", staged+"staged second")
	d.sh("slipway backup again")
	recoverAt(1000000005, "again")
	d.wantExit(2, "would undo the revert", rerunScripts+"plain job 2000000001")
}

func TestARecoveryHoldsALargeRevertAgainstItsOwnJobAlone(t *testing.T) {
	const flip = "flip() { mkdir $1; echo $2 >$1/status; slipway publish $1 --overwrite --state $1.state; }; "
	const prune = "slipway publish --delete many --base %d --allow-mass-delete --state pruner-%[1]d"
	d := newDisaster(t)
	d.sh(flip + "flip a closed; flip b open; mkdir many; touch $(seq -f many/%%g 101); slipway publish many --prefix many --base 3")
	d.sh(prune+"; slipway backup saved", 4)
	d.sh("slipway revert 5")
	d.awaitLatest(d.mirror, 6)
	d.loseDisk()
	d.recover(true, "holds the content of version 6", "--backup saved --mirror http://"+d.mirror)
	d.origin.Nodes[0].Start()
	d.wantExit(1, "which was reverted", fmt.Sprintf(prune, 1000000001))
	d.want("1000000002", flip+"flip c closed")
}
