package e2e

import (
	"testing"
	"time"
)

func TestAMoveWithWhenSpreadCanBeRunAgain(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir tree/testing; echo one >tree/testing/p; slipway publish tree")
	const promote = "slipway publish --copy testing=stable --delete testing --allow-mass-delete --when-spread 0.9"
	s.wantStageToRemain(promote + " --base 1")
	s.want("2", "echo two >tree/testing/p; slipway publish tree")
	s.wantExit(3, "testing/p", promote+" --base 1") // with no mirror, so before it waits

	s.addMirror("mirror", "127.0.0.2")
	s.want("3\nstable\ntwo", promote+" --base 2 --timeout 3m; slipway stage; slipway ls --version 3; slipway cat --version 3 stable/p")
}

func TestARefusalTellsNothingOfAStageOutsideTheGrant(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir -p tree/pool fix/pool; echo old >tree/pool/ssl; slipway publish tree; slipway grant publisher a --prefix mine -o a.key")
	probe := func() string {
		return s.sh(`slipway publish --key a.key --stage s --dry-run --copy pool=mine 2>&1 || true
			echo 'pool/new ' | slipway publish --key a.key --stage s --dry-run --overwrite --base 1 --delete-from - 2>&1 || true`)
	}
	before := probe()
	s.sh("echo fix | tee fix/pool/ssl fix/pool/new; slipway publish fix --stage s --base 1")
	if after := probe(); after != before {
		t.Errorf("it said\n%s\nand once the fix was staged\n%s", before, after)
	}
	s.want("2\nold", "slipway publish --key a.key --stage s --copy pool=mine; slipway cat --stage s mine/ssl")
}

func TestALandingsOwnChangesMeetTheStages(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo old >tree/old; slipway publish tree; mkdir -p new/43 own/current; echo x | tee new/43/a new/43/b own/current/index; ln -s 43 new/current")
	s.sh("slipway publish new --stage s --base 1")
	s.wantExit(2, "is a symlink", "slipway publish own --from-stage s --base 1 --overwrite")
	s.wantExit(2, "is a folder", "slipway publish --copy old=43 --from-stage s --overwrite")
	s.want("2\na", "slipway publish --from-stage s --delete 43/b --overwrite 2>&1; slipway ls --version 2 43")
}

func TestAFixFromAWorkingCopyLeavesWhatThatHasStagedUnderEmbargo(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo old >tree/f; slipway publish tree; mkdir tree/43; echo secret >tree/43/iso; slipway publish tree --stage f43; echo fix >tree/f")
	for _, flags := range []string{"", "--overwrite", "--base 1", "--stage fixes", "--when-spread 0.9"} {
		s.wantExit(3, "43/iso", "slipway publish tree "+flags)
	}
	s.wantExit(3, "43/iso", "echo respin >tree/43/iso; slipway publish tree")
	s.want("2\nf", "slipway publish tree --exclude /43; slipway ls --version 2")
	s.want("2\n3", "slipway publish tree --stage f43 --overwrite; slipway publish --from-stage f43")
	s.want("4\nrespin", "echo next >tree/f; slipway publish tree; slipway cat --version 4 43/iso")
}

func TestABackupsStageUnderEmbargoCountsOverAnOlderLog(t *testing.T) {
	d := newDisaster(t)
	d.sh("mkdir secret; echo secret >secret/secret; slipway publish secret --stage secret; slipway backup saved")
	d.loseDisk()
	d.recover(true, "Stages kept: secret@1.", "--backup saved")
	d.origin.Nodes[0].Start()
	d.want("1000000002\nsecret", "slipway stage resume secret >&2; slipway publish --from-stage secret; slipway cat secret")
}

func TestARecoveryKeepsTheStagesOfBothHistories(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir a b; echo a >a/a; echo b >b/b; slipway publish a --stage a; slipway backup saved")
	d.startOnBackup()
	d.sh("slipway publish b --stage b")
	d.wantExit(1, "changes that the origin has lost", "slipway backup saved")
	d.origin.Nodes[0].Stop()
	d.recover(true, "Stages kept: a@1, b@1.", "--backup saved")
	d.origin.Nodes[0].Start()
	d.want("a\nb", "for s in a b; do slipway stage resume $s; slipway publish --from-stage $s; done >&2; slipway cat a; slipway cat b")
}

func TestARecoveryRenamesTheStageThatLosesItsNameToAnother(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir a b; echo a >a/a; echo b >b/b; slipway publish a --stage s; slipway backup saved")
	d.startOnBackup()
	d.sh("slipway publish b --stage s")
	d.origin.Nodes[0].Stop()
	d.recover(true, "Stages kept: s@1, s.recovered-1@1.", "--backup saved")
	d.origin.Nodes[0].Start()
	d.want("A b\nA a", "slipway stage show s; slipway stage show s.recovered-1")
}

func TestASymlinkTellsNothingOfAStageOutsideTheGrant(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh(`mkdir -p tree/mine tree/a/b tree/a/secret fix/secret own/direct back/round; echo x | tee tree/a/secret/f fix/secret/f own/direct/f back/round/f
		ln -s ../secret tree/mine/direct; ln -s ../secret/../mine tree/mine/round; ln -s ../secret/f tree/a/b/link
		slipway publish tree; slipway grant publisher a --prefix mine -o a.key`)
	probes := []string{"own --prefix mine", "back --prefix mine", "--copy a/b/link=mine/link"}
	probe := func(args string) string {
		return s.sh("slipway publish --key a.key --stage s --dry-run --overwrite %s 2>&1 || true", args)
	}
	before := map[string]string{}
	for _, args := range probes {
		before[args] = probe(args)
	}
	s.sh("slipway publish fix --stage s")
	for _, args := range probes {
		if after := probe(args); after != before[args] {
			t.Errorf("%s said\n%s\nand once the folder was staged\n%s", args, before[args], after)
		}
	}
}

func TestAStagedFileThatTheHeadHadAlreadyIsNotLost(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir r; echo x | tee tree/lib tree/o tree/p r/lib r/app; slipway publish tree")
	const stage = "tar -cC r . | slipway publish --tar - --stage s"
	s.sh(stage + "; slipway publish --delete lib --base 1")
	s.wantExit(3, "lib", "slipway publish --from-stage s")
	s.want("app\nlib\no\np", "slipway publish --from-stage s --overwrite >&2; slipway ls --version 3")

	s.sh(stage + "; mkdir fix; echo fix >fix/lib; slipway publish fix --base 3")
	s.wantExit(3, "lib", "slipway publish --from-stage s")
}
