package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

// bulk is the size of a file that takes a while to copy.
const bulk = 12e6

type disaster struct {
	name      string
	origins   []int // the sizes that the seed chooses from
	retention time.Duration
	script    func(*drill) error
}

var disasters = []disaster{
	{"stores", []int{3, 5}, drillRetention, (*drill).replaceStores},
	{"vouch", []int{3, 5}, drillRetention, (*drill).vouchAfterPowerCut},
	{"vouch-empty", []int{3}, drillRetention, (*drill).vouchForEmptyDisk},
	{"survivors", []int{3}, drillRetention, (*drill).recoverOnLaggard},
	{"backup", []int{1, 3}, drillRetention, (*drill).recoverFromBackup},
	{"backup-alone", []int{1, 3}, drillRetention, (*drill).recoverWithoutMirrors},
	{"backup-expired", []int{1, 3}, shortRetention, (*drill).recoverAfterExpiry},
	{"backup-folder", []int{1, 3}, drillRetention, (*drill).recoverFromFolder},
	{"twice", []int{1, 3}, drillRetention, (*drill).recoverTwice},
	{"unlisted", []int{1, 3}, drillRetention, (*drill).recoverFromUnlisted},
	{"unsaved", []int{1, 3}, drillRetention, (*drill).recoverUnsavedTakedown},
	{"old-disk", []int{1, 3}, drillRetention, (*drill).startOnBackups},
	{"left-behind", []int{3, 5}, drillRetention, (*drill).leaveNodesBehind},
	{"missed-mirror", []int{1, 3}, drillRetention, (*drill).returnFromMirror},
	{"missed-twice", []int{1, 3}, drillRetention, (*drill).returnTwice},
	{"missed-nodes", []int{3, 5}, drillRetention, (*drill).returnFromNodes},
	{"origin-down", []int{3}, drillRetention, (*drill).loseOrigin},
}

// Drills returns the names that [Options.Drill] may have.
func Drills() (names []string) {
	for _, d := range disasters {
		names = append(names, d.name)
	}
	return names
}

// replaceStores gives each node in turn an old, empty or damaged store beside its current
// log, and goes on as soon as the leader calls it healthy. A copy takes several seconds.
func (d *drill) replaceStores() error {
	const downlink, uplink = 20 * roster.Mbit, 1000 * roster.Mbit
	for _, n := range d.members {
		if _, err := d.takeBackup(n); err != nil {
			return err
		}
	}
	d.ledger.AddBulk(d.ctx, bulk)
	d.awaitCatchUp(d.members...)
	for _, n := range d.shuffled(false) {
		n.Kill()
		var err error
		switch d.IntN(3) {
		case 0:
			d.note(n, history.Wipe, onlyStore)
			err = n.restoreStore("")
		case 1:
			d.note(n, history.RollBack, onlyStore)
			err = n.restoreStore(n.backups[0])
		case 2:
			d.note(n, history.Flip, "empty packs")
			err = n.damagePacks(func(pack *os.File, _ int64) error { return pack.Truncate(0) })
		}
		if err := errors.Join(err, n.host.Shape(d.ctx, downlink, uplink), n.Start()); err != nil {
			return err
		}
		d.wait(2 * time.Second) // for the others to notice the restart
		if err := d.expect(n.Name+" to be healthy", settle, d.allHealthy); err != nil {
			return err
		}
	}
	return d.expectPublishing("on the new stores")
}

// vouchAfterPowerCut loses a minority for good, and cuts the power of some or all of the others.
func (d *drill) vouchAfterPowerCut() error {
	nodes := d.shuffled(d.oneIn(2))
	dead := nodes[:d.minority()]
	alive := nodes[d.minority():]
	rebooted := alive[:1+d.IntN(len(alive))]
	if err := d.cutPower(slices.Concat(dead, rebooted)...); err != nil {
		return err
	}
	d.members = alive
	if err := start(rebooted...); err != nil {
		return err
	}
	d.sleep(3 * time.Second)
	for _, n := range rebooted {
		if !d.administer("member", "vouch", address(n)) {
			return errAbandoned
		}
		d.note(n, history.Vouch, "")
	}
	if err := d.expectPublishing("after vouching"); err != nil {
		return err
	}
	for _, n := range dead {
		d.administer("member", "remove", address(n), "--keep-online-key")
	}
	return d.expectPublishing("without the dead")
}

// fallBehind cuts a follower off while publishes go on. It returns the leader, the
// other follower and that one.
func (d *drill) fallBehind() (nodes []*node, heal func() error, err error) {
	nodes = d.shuffled(true)
	heal, err = d.separate(nodes[2:], slices.Concat(nodes[:2], d.allMirrors()))
	d.publishAWhile()
	return nodes, heal, err
}

// vouchForEmptyDisk has the admin vouch for a laggard and for a node that has lost its disk,
// while the only node with every publish is down. Those two must not go on alone.
func (d *drill) vouchForEmptyDisk() error {
	nodes, heal, err := d.fallBehind()
	if err != nil {
		return err
	}
	if err := errors.Join(d.cutPower(nodes...), heal(), nodes[1].restore(""), start(nodes[1:]...)); err != nil {
		return err
	}
	d.note(nodes[1], history.Wipe, "")
	for _, n := range nodes[1:] {
		_, err := d.cluster.Run(d.ctx, "member", "vouch", address(n))
		d.note(n, history.Vouch, fmt.Sprint(err))
	}
	d.wait(judge.PublishLimit)
	if err := nodes[0].Start(); err != nil {
		return err
	}
	return d.expectPublishing("with every member back")
}

// recoverOnLaggard cuts the power and loses the leader's disk. The admin recovers on the survivor
// that is behind. No mirror has the last versions, but the other survivor has them all.
func (d *drill) recoverOnLaggard() error {
	d.ledger.LogSurvives.Store(true)
	healMirrors, err := d.separate(d.members, d.allMirrors())
	if err != nil {
		return err
	}
	nodes, heal, err := d.fallBehind()
	if err != nil {
		return err
	}
	d.mirrorsCut = true
	d.upsetReleases(nodes[1])
	if err := errors.Join(d.cutPower(nodes...), heal(), healMirrors(), nodes[1].Start()); err != nil {
		return err
	}
	d.note(nodes[0], history.Wipe, "")
	d.takenAway = nodes[:1]
	d.wait(time.Second)
	f, err := d.recoverOn(nodes[2], history.Everything)
	if err != nil {
		return err
	}
	if err := d.finishRecovery(f); err != nil {
		return err
	}
	d.ledger.Revisit(d.ctx, nodes[2].URL, slices.Concat(d.ledger.Offers(nodes[1].URL), d.ledger.Offers(nodes[2].URL)))
	return d.grow()
}

// loseEveryDisk takes a backup of one node, and later leaves it nothing but that.
func (d *drill) loseEveryDisk() (n *node, backedUp uint64, err error) {
	n = pick(d.lane, d.members)
	if backedUp, err = d.takeBackup(n); err != nil {
		return nil, 0, err
	}
	d.publishAWhile()
	d.upsetReleases(d.mirrors...)
	if d.oneIn(2) { // so that mirrors have heard of a version that none has whole
		d.ledger.AddBulk(d.ctx, bulk)
	}
	err = errors.Join(d.cutPower(d.members...), n.restore(n.backups[0]))
	d.note(n, history.RollBack, "")
	d.takenAway = d.members
	d.fromBackup = true
	return n, backedUp, err
}

// recoverFromBackup must keep every version that a mirror has.
func (d *drill) recoverFromBackup() error {
	n, backedUp, err := d.loseEveryDisk()
	if err != nil {
		return err
	}
	named := pick(d.lane, d.mirrors)
	owed := d.ledger.Offers(named.URL)
	f, err := d.recoverOn(n, max(backedUp, d.newestOffered(d.mirrors...)), "--mirror", named.URL)
	if err != nil {
		return err
	}
	if err := d.finishRecovery(f); err != nil {
		return err
	}
	d.ledger.Revisit(d.ctx, n.URL, owed)
	return d.grow()
}

// recoverWithoutMirrors can't reach them, so it loses publishes. For a while, clients
// meet both the recovered origin and honest mirrors that are ahead of its backup.
func (d *drill) recoverWithoutMirrors() error {
	n, backedUp, err := d.loseEveryDisk()
	if err != nil {
		return err
	}
	heal, err := d.separate([]*node{n}, d.allMirrors())
	if err != nil {
		return err
	}
	d.takenAway = slices.Concat(d.takenAway, d.mirrors)
	d.unwitnessed = true
	f, err := d.recoverOn(n, backedUp)
	if err != nil {
		return err
	}
	if err := d.finishRecovery(f); err != nil {
		return err
	}
	d.wait(judge.PublishLimit)
	if err := heal(); err != nil {
		return err
	}
	d.awaitCatchUp(d.mirrors...)
	return d.expectPublishing("with the mirrors back")
}

// startOnBackups starts every node on a backup with no reboot, so that each can tell that
// its disk is old. They must sign no number again. The admin then recovers.
func (d *drill) startOnBackups() error {
	for _, n := range d.members {
		if _, err := d.takeBackup(n); err != nil {
			return err
		}
	}
	d.publishAWhile()
	d.upsetReleases(d.mirrors...)
	for _, n := range d.members {
		n.Kill()
	}
	// A mirror would show the origin a root that it lacks, and so stop it by other means.
	heal, err := d.separate(d.members, d.allMirrors())
	for _, n := range d.members {
		d.note(n, history.RollBack, "")
		err = errors.Join(err, n.restore(n.backups[0]), n.Start())
	}
	if err != nil {
		return err
	}
	d.wait(judge.PublishLimit)
	n := pick(d.lane, d.members)
	d.stop(n)
	if err := heal(); err != nil {
		return err
	}
	d.fromBackup = true
	f, err := d.recoverOn(n, d.newestOffered(d.mirrors...), "--mirror", d.mirrors[0].URL)
	if err != nil {
		return err
	}
	return d.finishRecovery(f)
}

// leaveNodesBehind recovers on one node while a majority is out of its reach, frozen or
// still publishing. Publishers keep the old repo.toml.
func (d *drill) leaveNodesBehind() error {
	nodes := d.shuffled(d.oneIn(2))
	survivor := nodes[0]
	behind := nodes[1:]
	d.upsetReleases(survivor)
	kept := d.newestOffered(survivor)
	heal, err := d.separate(behind, append(d.allMirrors(), survivor))
	if err != nil {
		return err
	}
	if d.oneIn(2) {
		for _, n := range behind {
			n.Pause()
			d.note(n, history.Pause, "")
		}
	}
	d.stop(survivor)
	d.takenAway = behind
	f, err := d.recoverOn(survivor, kept)
	for _, n := range behind {
		n.Resume()
	}
	if err != nil {
		return err
	}
	// With the cut left in place, only publishers can reach both sides.
	if d.oneIn(2) {
		if err := heal(); err != nil {
			return err
		}
	}
	if err := d.finishRecovery(f); err != nil {
		return err
	}
	d.wait(2 * judge.PublishLimit)
	return d.expectPublishing("beside the nodes that were left behind")
}

// loseOrigin has a mirror restored from a backup after an election, and another with the origin
// down. Neither may offer less than it had. Meanwhile new clients have only repo.toml.
func (d *drill) loseOrigin() error {
	restored := []*node{d.mirrors[0], d.mirrors[1]}
	for _, m := range restored {
		if _, err := d.takeBackup(m); err != nil {
			return err
		}
	}
	if err := d.expect("the mirrors to be listed", settle, d.allListed); err != nil {
		return err
	}
	// A release that lacks the command is judged by what its clients get.
	_, _ = d.cluster.Run(d.ctx, "repo", "refresh")
	if err := d.handOut(); err != nil {
		return err
	}
	d.holdLedger(d.mirrors...)
	d.wait(judge.CatchUpLimit) // for each to tell the origin

	rollBack := func(m *node) error {
		d.note(m, history.Restore, "")
		err := errors.Join(m.restore(m.backups[0]), m.host.Shape(d.ctx, roster.Mbit/10, 1000*roster.Mbit), m.Start())
		d.wait(judge.PublishLimit)
		return errors.Join(err, m.host.Shape(d.ctx, 1000*roster.Mbit, 1000*roster.Mbit))
	}
	restored[0].Kill()
	heal := d.strike(d.shuffled(true)[0], history.Kill)
	d.wait(judge.PublishLimit)
	heal()
	if err := rollBack(restored[0]); err != nil {
		return err
	}

	for _, n := range d.members {
		n.Kill()
	}
	blackout := history.Fault{Span: history.Span{Start: d.recorder.Now()}, Kind: history.Blackout}
	restored[1].Kill()
	err := rollBack(restored[1])
	blackout.End = d.recorder.Now()
	d.recorder.Fault(blackout)
	d.ledger.Hold(false)
	if err := errors.Join(err, start(d.members...)); err != nil {
		return err
	}
	return d.expectPublishing("with the origin back")
}

// allListed reports whether the signed list has every honest mirror.
func (d *drill) allListed() bool {
	list, _ := cluster.Get(d.ctx, http.DefaultClient, d.members[0].URL+"/mirrors") // no list has nobody
	return !slices.ContainsFunc(d.mirrors, func(m *node) bool { return !bytes.Contains(list, []byte(m.URL)) })
}
