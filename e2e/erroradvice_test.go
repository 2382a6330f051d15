package e2e

import "testing"

func TestARecoveryThatLacksAnErasedFileSuggestsKeepingItsTakedown(t *testing.T) {
	d := newDisaster(t)
	d.sh("echo bad >tree/new; slipway publish tree")
	d.awaitLatest(d.mirror, 2)
	d.sh("slipway takedown new --reason bad")
	d.awaitOutput("451", "curl -so /dev/null -w '%%{http_code}' http://%s/v/2/new", d.mirror)
	d.loseDisk()
	d.sh("rm %s.notes", d.origin.AdminKey)

	flags := "--stolen --up-to 2 --mirror http://" + d.mirror
	d.recover(false, "--keep-takedown", flags+" --drop-takedown others")
	d.recover(true, "content of version 2", flags+" --keep-takedown others")
	d.wantServed("451", "1000000001/new")
}

func TestAnInitThatCannotWriteLeavesNothingInTheWayOfTheNext(t *testing.T) {
	const command = "slipway init fresh --name fresh --origin 127.0.0.1:7000"
	d := newDisaster(t)
	d.sh("if (ulimit -f 1; %s); then exit 1; fi; test -d fresh; %[1]s", command)
}
