package e2e

import (
	"strings"
	"testing"
)

func TestARehearsalLeavesTheRealOriginAlone(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	const sums = "cat copy/backup.toml copy/root.key* copy/backup/log/log | sha256sum"
	before := d.sh("mkdir copy; cp -a backup backup.toml %s copy; "+sums, d.origin.RootKey)
	if out := d.sh("slipway recover --dry-run --data copy/backup --config copy/backup.toml"); !strings.Contains(out, "would keep the content of version 2") {
		t.Errorf("it said %q", out)
	}
	if d.sh(sums) != before {
		t.Error("it changed the log, the config or the root key's lists")
	}
	if out := d.sh("echo 3 >tree/index; slipway publish tree"); out != "3" {
		t.Errorf("the next publish said %q", out)
	}
}

func TestARecoveredIDDoesNotUndoALaterRevert(t *testing.T) {
	d := newDisaster(t)
	const job = `slipway publish out --base "$(slipway pin --origin)" --state "$(mktemp -dp .)" --id build-7`
	d.sh("mkdir out; echo broken >out/pkg; " + job)
	d.awaitLatest(d.mirror, 2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("broken", "1000000001/pkg")
	d.sh(job + "-again") // which changes nothing, and so is no danger
	d.sh("slipway revert 2")
	if out := d.sh(job + " 2>/dev/null"); out != "2" {
		t.Errorf("the same job again said %q", out)
	}
}

func TestARecoveryAsksAboutALiftThatAThiefMayHaveSigned(t *testing.T) {
	t.Parallel()
	for flags, served := range map[string]string{
		"--keep-takedown others":                               "451",
		"--drop-takedown $(sha256sum <tree/again | cut -c-64)": "sound",
	} {
		t.Run(served, func(t *testing.T) {
			d := newDisaster(t)
			node := d.origin.Nodes[0]
			d.sh("slipway takedown file --reason mistaken")
			d.awaitOutput("451", "curl -so /dev/null -w '%%{http_code}' http://%s/v/1/file", d.mirror)
			node.Stop()
			d.sh("rm -r backup; cp -a %s backup", node.Dir)
			node.Start()
			d.sh("slipway takedown --lift 1; mv tree/file tree/again; slipway publish tree")
			d.awaitOutput("sound", "curl -fs http://%s/v/2/again", d.mirror)
			d.loseDisk()
			d.sh("rm %s.notes", d.origin.AdminKey)

			upTo := "--stolen --up-to 2 --mirror http://" + d.mirror + " "
			d.recover(false, `"mistaken" was lifted`, upTo)
			d.recover(false, `"mistaken" was lifted`, upTo+"--drop-takedown others")
			d.recover(true, "content of version 2", upTo+flags)
			d.wantServed(served, "1000000001/again")
		})
	}
}
