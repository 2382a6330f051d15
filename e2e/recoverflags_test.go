package e2e

import (
	"strings"
	"testing"
)

func TestAKeptTakedownIsInForceThoughAThiefLiftedIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, adminsCopy, flags, says, served string }{
		{"doubtful", "rm", "--keep-takedown $(sha256sum <tree/again | cut -c-64)", `and stands: "illegal"`, "451"},
		{"trusted", "ls", "", `and was lifted: "illegal"`, "sound"},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := newDisaster(t)
			d.sh("slipway takedown file --reason illegal")
			d.sh("slipway takedown --lift 1; mv tree/file tree/again; slipway publish tree")
			d.awaitOutput("sound", "curl -fs http://%s/v/2/again", d.mirror)
			d.loseDisk()
			d.sh("%s %s.notes", c.adminsCopy, d.origin.AdminKey)

			upTo := "--stolen --up-to 2 --mirror http://" + d.mirror + " "
			if c.flags != "" {
				d.recover(false, `"illegal" was given and then lifted`, upTo)
			}
			d.recover(true, c.says, upTo+c.flags)
			d.wantServed(c.served, "1000000001/again")
		})
	}
}

func TestARecoveryReadsTheStateFolderWithoutBeingGivenRepo(t *testing.T) {
	d := newDisaster(t)
	d.stopMirror()
	d.sh("mkdir out; touch out/new; slipway publish out --state job")
	d.loseDisk()
	node := d.origin.Nodes[0]
	recoverWith := func(flags string) string {
		return d.sh("env -u SLIPWAY_REPO slipway recover --watch 0 --state job --data %s --config %s %s || true", node.Dir, node.ConfigFile, flags)
	}
	if out := recoverWith(""); !strings.Contains(out, "has seen version 2") {
		t.Fatalf("it said %q", out)
	}
	d.sh("for root in job/repos/*/roots/*; do rm $root; mkdir $root; done")
	if out := recoverWith(""); !strings.Contains(out, "state folder can't be read") {
		t.Fatalf("with a damaged state folder it said %q", out)
	}
	if out := recoverWith("--without acknowledged-versions"); !strings.Contains(out, "holds the content of version 1") {
		t.Errorf("in the end it said %q", out)
	}
}

func TestARevertAfterARecoveryMayHaveAnID(t *testing.T) {
	d := newDisaster(t)
	d.publishUpTo(2)
	d.loseDisk()
	d.recover(true, "content of version 2", "--mirror http://"+d.mirror)
	d.wantServed("2", "1000000001/index")
	const spoil = `mkdir -p out; echo bad >out/index; bad=$(slipway publish out --allow-undo --base "$(slipway pin --origin)" --state "$(mktemp -dp .)"); `
	for _, revert := range []string{"$bad --id plain", "--to 1000000001 --id since", "--to 2 --id older"} {
		if out := d.sh(spoil+"slipway revert %s >/dev/null; slipway cat index", revert); out != "2" {
			t.Errorf("revert %s left %q", revert, out)
		}
	}
}

func TestARehearsalRefusesARootKeyOnAReadOnlyMedium(t *testing.T) {
	d := newDisaster(t)
	d.loseDisk()
	// Not even root can make a file in /dev/fd, and a here-document is no link to a file elsewhere.
	for _, flag := range []string{"--dry-run", ""} {
		d.recover(false, "/dev/fd/3.lists must be written", flag+" --root-key /dev/fd/3 3<<END\n$(cat "+d.origin.RootKey+")\nEND")
	}
}
