package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestTheKeysPageWorksAsWritten(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 > tree/f; slipway publish tree")
	s.sh("%s", strings.Join(blocksOf("keys.md"), ""))
	s.sh("slipway verify --data origin-backup; slipway log --all --key nightly.key | grep 'mirror-team  grant'")
	s.wantExit(1, `auditor "nightly" may not grant`, "slipway revoke uni-oslo --key nightly.key")
	s.wantExit(1, "another's name", "slipway revoke nightly --key team.key")
	s.wantExit(2, "use admin.key", "slipway grant publisher p --key team.key -o p.key")
	for _, flags := range []string{"publisher p --ttl 0", "publisher p --ttl 1ms", "publisher p --ttl 9999d", "publisher p --ttl ''", "mirror p --add-only", "auditor p --prefix a"} {
		s.wantExit(2, "", "slipway grant -o p.key "+flags)
	}
	s.sh("test ! -e p.key; slipway revoke mirror-team")

	// The mirror outlasts its registrar.
	addr := testport.Addr(t, "127.0.0.2")
	s.serve("slipway mirror --data m --key uni-oslo.key --listen %s --advertise http://%[1]s", addr)
	s.awaitOutput(addr, "curl -fs %s/mirrors", s.origin.Repo.OriginURLs()[0])

	s.sh("slipway grant publisher job --add-only --ttl 1h -o job.key; slipway grants | grep 'job  (add-only, until 2'")
	s.env = append(s.env, "SLIPWAY_KEY=job.key")
	s.want("2\n3", "mkdir out; echo 2 > out/g; slipway publish out --base 1 --prefix .; slipway cp g h")
	for _, command := range []string{"mv g i", "cp f g --overwrite", "revert 3", "revert --to 1", "publish out --base 3 --sync --prefix . --dry-run", "publish out --base 3 --prefix new --when-spread 0.5"} {
		s.wantExit(1, `add-only publisher "job" may not`, "slipway "+command)
	}
	s.want("3", "slipway stage; slipway pin --origin")
}

func TestOneMirrorKnowsEachKeysLimitsAndEnd(t *testing.T) {
	d := newDrill(t)
	d.sh("slipway grant publisher brief --ttl 1s -o brief.key; slipway grant publisher adder --add-only --ttl 1h -o adder.key")
	d.awaitOutput("expire", "slipway log --all --publisher brief")
	before := d.sh("slipway grants | grep adder")
	d.sh("rm tree/bad; slipway publish tree")
	d.awaitLatest(d.mirrors[0], 4)
	d.destroyOrigin()
	d.recover("--without silent-mirrors --mirror http://" + d.mirrors[0])
	d.startOrigin(0)
	d.wantExit(4, "has a suspended key", "slipway grant resume brief")
	d.sh("slipway grant resume adder; mkdir out; echo other > out/list")
	d.want(before, "slipway grants | grep adder")
	d.wantExit(1, "has expired", "slipway publish out --key brief.key --overwrite")
	d.wantExit(1, "may not change or delete", "slipway publish out --key adder.key --overwrite")
}

func TestAJobsKeyNeedsNoAdminAndEndsWithItsMakers(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 > tree/f; slipway publish tree; mkdir out; echo 2 > out/g; slipway grant publisher ci --prefix pool --ttl 2h -o ci.key")
	s.want("granted publisher ci/job: its key is in job.key", "slipway grant publisher job --key ci.key --ttl 1h -o job.key")
	s.sh("slipway publish out --key job.key --prefix pool/a; slipway log | grep ci/job; slipway grants | grep 'ci/job  (until .*pool'")
	s.wantExit(1, "it is held to", "slipway publish out --key job.key --prefix dists --base 2")
	s.wantExit(1, "it is held to", "slipway grant publisher p --key ci.key --prefix dists --ttl 1h -o p.key")
	s.wantExit(1, "shorter --ttl", "slipway grant publisher p --key ci.key --ttl 3h -o p.key")
	s.wantExit(2, "give --ttl", "slipway grant publisher p --key ci.key -o p.key")
	s.wantExit(2, "no slash", "slipway grant publisher a/b --key ci.key --ttl 1h -o p.key")
	s.wantExit(2, "use admin.key", "slipway grant mirror p --key ci.key --ttl 1h -o p.key")
	s.wantExit(2, "is a job's", "slipway grant publisher p --key job.key --ttl 1m -o p.key")
	s.sh("test ! -e p.key; cp -r out more; slipway publish more --key job.key --prefix pool/b --stage next; slipway revoke ci")
	s.wantExit(1, `"ci" has been revoked`, "slipway cp pool/a pool/c --key job.key")
	s.wantExit(1, `revoked key, of "ci/job"`, "slipway publish --from-stage next")
	s.want("", "slipway grants")
}

// The backup has the jobs' changes but not their keys, and only the mirrors know that one was revoked.
func TestARecoveryEndsJobsKeysAndKeepsTheirRevocations(t *testing.T) {
	d := newDrill(t)
	d.sh(`for job in good bad doubted; do
		slipway grant publisher $job --key builder.key --ttl 1h -o $job.key
		mkdir $job; echo $job > $job/f; slipway publish $job --key $job.key --prefix jobs/$job --stage $job
	done; slipway backup saved; slipway revoke builder/bad`)
	d.awaitCheckpoint(0)
	d.destroyOrigin()
	d.recover("--backup saved --without silent-mirrors --mirror http://" + d.mirrors[0])
	d.startOrigin(0)
	d.sh("for job in good bad doubted; do slipway stage resume $job; done")
	d.wantExit(1, "key is suspended", "slipway publish --from-stage good")
	d.sh("slipway grant resume builder; slipway revoke builder/doubted; slipway publish --from-stage good")
	d.wantExit(1, "revoked key", "slipway publish --from-stage bad")
	d.wantExit(1, "revoked key", "slipway publish --from-stage doubted")
	d.wantExit(1, "a recovery of the origin ends every job's key", "slipway cp jobs/good again --key good.key")
	d.sh("slipway grant publisher good --key builder.key --ttl 1h -o new.key; slipway cp jobs/good again --key new.key")
}
