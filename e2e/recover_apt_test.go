package e2e

import (
	"strings"
	"testing"
	"time"
)

func TestAptLeavesTheReleaseOfAVersionThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) { aptLeavesALostRelease(t, "true") })
	t.Run("after a download", func(t *testing.T) { aptLeavesALostRelease(t, "! apt-get download demo") })
	t.Run("with its indexes, in an update that fails", func(t *testing.T) {
		aptLeavesALostRelease(t, "apt-get update --error-on=any -o Acquire::ForceIPv6=1 && exit 1; apt-cache show demo && exit 1")
	})
}

// aptLeavesALostRelease runs a command between the recovery and the next update.
func aptLeavesALostRelease(t *testing.T, meanwhile string) {
	m := managers["apt"]
	need(t, m.programs...)
	d := &disaster{site: newLoneSite(t, time.Hour)}
	node := d.origin.Nodes[0]
	d.sh("mkdir root")
	d.confineApt()
	d.setup("apt Harbor_line --path repo --suite a~b_c --component main --unsigned --offline") // apt escapes both names in its files'.
	publishDated := func(release int, date string) {
		d.sh("rm -rf tree/repo content; mkdir tree/repo content")
		d.write("content/payload", payload(release))
		m.build(d.site, release)
		d.sh("sed -i 's/^Date: .*/Date: %s 12:00:00 UTC/' tree/repo/dists/stable/Release", date)
		d.sh("cd tree/repo/dists; sed -i 's/^Suite: .*/Suite: a~b_c/' stable/Release; mv stable a~b_c")
		d.sh("slipway publish tree --allow-mass-delete --allow-older-index; %s", m.update)
	}
	wantCandidate := func(release string) {
		t.Helper()
		if out := d.sh("apt-cache policy demo"); !strings.Contains(out, "Candidate: "+release) {
			t.Errorf("want release %s:\n%s", release, out)
		}
	}
	publishDated(1, "Tue, 02 Jan 2024")
	publishDated(2, "Wed, 03 Jan 2024")
	wantCandidate("2")
	node.Stop()
	d.recover(true, "content of version 1", "--up-to 1")
	node.Start()
	node.AwaitVersion(1000000001)
	d.sh("%s; %s", meanwhile, m.update)
	wantCandidate("1")

	// From then on, apt's own guard against an older Release holds again.
	d.sh("rm -r tree; slipway checkout tree")
	publishDated(3, "Mon, 01 Jan 2024")
	wantCandidate("1")
}

func TestAptKeepsAReleaseThatARecoveryHasKept(t *testing.T) {
	m := managers["apt"]
	need(t, m.programs...)
	d := &disaster{site: newLoneSite(t, time.Hour)}
	node := d.origin.Nodes[0]
	d.sh("mkdir root content tree/repo")
	m.setUp(d.site)
	m.build(d.site, 1)
	d.sh("slipway publish tree; %s", m.update)
	node.Stop()
	d.recover(true, "content of version 1", "")
	node.Start()
	node.AwaitVersion(1000000001)
	d.sh("mkdir -p other/partial; %s -o Dir::State::lists=$W/other", m.update)
	d.sh("ls root/var/lib/apt/lists/*_Release")
}
