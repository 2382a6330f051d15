package e2e

import "github.com/harborline/slipway/internal/testutil/testport"

// Since 0.8.0 an archive also has a write-once path, an open stage, a job's key, and the origin's records of mirrors.

const printRecords = `slipway status --key admin.key --json | grep -oE '"sponsor":"[^"]*"|admin has unlisted' | sort`

const records = `"sponsor":"A sponsor"
admin has unlisted`

// recordDeclarations makes no version.
func (a archive) recordDeclarations() {
	a.sh("slipway immutable add /bin/run --key admin.key; slipway stage open farm --key admin.key")
	a.sh("slipway grant publisher job --prefix built --ttl 3650d -o job.key --key builder.key")
	a.sh("mkdir built; echo built >built/package; slipway publish built --prefix built --stage farm --key job.key")
	a.sh("slipway grant mirror two -o two.key --key admin.key; slipway unlist two --key admin.key")
	stop := a.serve("slipway mirror --data two --key two.key --listen %s --no-relay --sponsor 'A sponsor'", testport.Addr(a.t, "127.0.0.3"))
	a.awaitOutput(records, printRecords)
	stop()
	a.sh("rm -r two") // so only the origin knows its sponsor
}

func (a archive) wantDeclarations() {
	a.awaitOutput(records, printRecords) // a new leader first waits for check-ins
	a.want("exit 2", "mkdir other; echo other >other/run; slipway publish other --prefix bin --overwrite --key builder.key")
}

func (a archive) carryOnWithDeclarations() {
	a.sh("slipway publish built --prefix early --key builder.key --state early-state") // which an embargo would refuse
	a.sh("slipway publish --from-stage farm --key admin.key")
	a.want("built", "slipway cat built/package")
	a.sh("slipway revoke builder --key admin.key")
	a.want("exit 1", "echo more >built/more; slipway publish built --prefix built --key job.key")
}
