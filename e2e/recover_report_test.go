package e2e

import (
	"strings"
	"testing"
)

func TestTheRecordKeepsThePathsOfVersionsThatWereGivenUp(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("echo 2 >tree/second; slipway publish tree; echo 3 >tree/third; slipway publish tree; slipway backup saved")
	node := d.origin.Nodes[0]
	node.Wipe()
	d.recover(true, "content of version 1", "--backup saved --up-to 1")
	d.wantServed("1", "1000000001/index")
	if got := d.sh("slipway log --all"); !strings.Contains(got, "version 2  second") || !strings.Contains(got, "version 3  third") {
		t.Errorf("the record says:\n%s", got)
	}
}

func TestTheRerunOfAnInterruptedRecoveryNamesItsLosses(t *testing.T) {
	const lostTag = "can't be used again: release."
	d := newDisaster(t)
	d.publishUpTo(2)
	d.sh("slipway tag release")
	node := d.origin.Nodes[0]
	node.Stop()
	// With --repo, the one beside the config is first read once the log has been replaced.
	d.sh("mv %s elsewhere.toml; echo broken >%[1]s", d.origin.RepoFile)
	d.recover(false, "run the recovery again", "--up-to 1 --repo elsewhere.toml")
	d.sh("mv elsewhere.toml %s", d.origin.RepoFile)
	d.recover(true, lostTag, "--up-to 1")
	if out := d.sh("slipway recover --watch 0 --data %s --config %s", node.Dir, node.ConfigFile); strings.Contains(out, lostTag) {
		t.Errorf("a later recovery says:\n%s", out)
	}
}

func TestARecoveryAsksAboutALogThatLostItsEnd(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir out; echo 1 >out/pkg; slipway publish out --base 1 --stage cut-here")
	node := d.origin.Nodes[0]
	node.Stop()
	log := node.Dir + "/log/log"
	d.sh("echo torn >>%s", log)
	d.recover(true, "Stages kept: cut-here", "--dry-run")
	d.sh("truncate -s $(grep -abo cut-here %s | head -1 | cut -d: -f1) %[1]s", log)
	d.recover(false, "the best log is damaged", "")
	d.recover(true, "Staged revisions that are lost", "--without damaged-files")
}
