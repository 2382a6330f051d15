package chaos

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// oldMirrors is how many mirrors are never upgraded: a relay, and the leaf.
const oldMirrors = 2

// usersProgram is a symlink to the release that most publishers and readers run.
func (r *run) usersProgram() string { return filepath.Join(r.Scratch, "users-slipway") }

func (r *run) installForUsers(binary string) error {
	next := r.usersProgram() + ".new"
	if err := os.Symlink(binary, next); err != nil {
		return err
	}
	return os.Rename(next, r.usersProgram())
}

// firstBinary is the release that every server starts on.
func (r *run) firstBinary() string { return cmp.Or(r.UpgradeFrom, r.Binary) }

// upgrade takes the origin, the mirrors and the users to the new release, in an order that the seed chooses.
func (l *lane) upgrade() {
	steps := []func(){l.upgradeOrigin, l.upgradeMirrors, l.upgradeUsers}
	for _, i := range l.Perm(len(steps)) {
		l.sleep(4 * time.Second)
		steps[i]()
	}
}

// upgradeOrigin takes the leader first or last. After some nodes it kills the
// leader too, so that each release leads the other.
func (l *lane) upgradeOrigin() {
	leaderFirst := l.Seed/2%2 == 0
	waiting := slices.Clone(l.members)
	l.spare.Path = l.Binary // the earlier release can't join afterwards
	for len(waiting) > 0 {
		nodes := slices.DeleteFunc(l.shuffled(true), func(n *node) bool { return !slices.Contains(waiting, n) })
		if !leaderFirst {
			slices.Reverse(nodes)
		}
		waiting = nodes[1:]
		l.upgradeServer(nodes[0])
		if len(waiting) == 0 {
			l.recorder.Fault(history.Fault{Span: history.Span{End: l.recorder.Now()}, Kind: history.Upgrade})
		}
		l.awaitHealth("the upgrade of " + nodes[0].Name)
		l.sleep(2 * time.Second)
		if l.oneIn(3) {
			l.strike(l.shuffled(true)[0], history.Kill)()
			l.awaitHealth("a crash among mixed releases")
		}
	}
}

func (l *lane) awaitHealth(after string) {
	l.awaitPublishing()
	if !l.awaitCatchUp(l.members...) || !l.await(settle, l.allHealthy) {
		l.recorder.Incident("the members weren't all healthy %v after %s", settle, after)
	}
}

func (l *lane) upgradeMirrors() {
	for _, n := range l.mirrors[:mirrors-oldMirrors] {
		l.upgradeServer(n)
		l.awaitCatchUp(n)
		l.sleep(time.Second)
	}
}

func (l *lane) upgradeServer(n *node) {
	restart := l.strike(n, history.Stop)
	n.Path = l.Binary
	restart()
}

func (l *lane) upgradeUsers() {
	if err := l.installForUsers(l.Binary); err != nil {
		l.recorder.Incident("the lab failed to upgrade the users: %v", err)
	}
	l.cluster.Binary = l.Binary
}
