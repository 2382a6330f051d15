package chaos

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// This file has the drills in which a recovery misses versions, and a server brings them back.

// returnLimit is how soon a server that is in reach again must have brought them back.
const returnLimit = 90 * time.Second

var returnedStage = regexp.MustCompile(`\breturned-[\w-]+`)

// A gap is a folder whose last changes a recovery misses: an addition, a deletion and a revert.
type gap struct {
	*release
	changed string // the version that is to be reverted
}

// openGap publishes what the recovery will have. It holds the ledger, so that the gap is all that is missed.
func (d *drill) openGap(witnesses ...*node) (*gap, error) {
	r, err := d.newRelease(mishap{name: "gap"})
	if err != nil {
		return nil, err
	}
	g := &gap{release: r}
	d.upsetReleases(witnesses...)
	d.holdLedger(witnesses...)
	_, err1 := g.put("deleted", "deleted")
	_, err2 := g.put("reverted", "first")
	g.changed, err = g.put("reverted", "second")
	return g, errors.Join(err, err1, err2, g.spread(witnesses...))
}

func (g *gap) file(name string) string { return path.Join(path.Dir(g.path()), name) }

func (g *gap) publish() (version string) {
	return g.must("publish", g.dir(), "--prefix", path.Dir(g.path()), "--base", g.must("pin", "--origin"), "--sync", "--allow-mass-delete")
}

func (g *gap) put(name, content string) (version string, _ error) {
	if err := os.WriteFile(filepath.Join(g.dir(), name), []byte(content), 0o644); err != nil {
		return "", err
	}
	return g.publish(), nil
}

// spread returns once the witnesses offer the head.
func (g *gap) spread(witnesses ...*node) error {
	head, err := g.cluster.Version(g.ctx, "pin", "--origin")
	ctx, cancel := context.WithTimeout(g.ctx, resumeLimit)
	defer cancel()
	for _, n := range witnesses {
		err = errors.Join(err, n.Await(ctx, head))
	}
	return err
}

// widen makes the changes that only the witnesses get.
func (g *gap) widen(witnesses ...*node) error {
	if err := os.Remove(filepath.Join(g.dir(), "deleted")); err != nil {
		return err
	}
	_, err := g.put("added", "added")
	g.must("revert", g.changed)
	return errors.Join(err, g.spread(witnesses...))
}

func (g *gap) returned() []string {
	list, _ := g.cluster.Run(g.ctx, "stage") // a failure lists nothing
	return slices.Compact(returnedStage.FindAllString(list, -1))
}

func (g *gap) expectReturn() error {
	return g.expect("the missed versions to return", returnLimit, func() bool { return len(g.returned()) > 0 })
}

// close lands what has returned, which must leave the folder as the last missed version had it.
func (g *gap) close() error {
	if err := g.expectReturn(); err != nil {
		return err
	}
	for _, name := range g.returned() {
		g.must("stage", "resume", name)
		g.must("publish", "--from-stage", name)
	}
	head := g.must("pin", "--origin")
	g.want([]int{exitNotFound}, "cat", g.file("deleted"), "--version", head)
	for name, content := range map[string]string{"added": "added", "reverted": "first"} {
		if got := g.must("cat", g.file(name), "--version", head); got != content {
			g.recorder.Incident("after the return, %s holds %q, and not %q", g.file(name), got, content)
		}
	}
	return g.expectPublishing("after the return")
}

// missMirror recovers from a backup, out of reach of the one mirror that has more. It returns once that is in reach again.
func (d *drill) missMirror() (*gap, error) {
	g, err := d.openGap(d.mirrors...)
	if err != nil {
		return nil, err
	}
	if d.backedUp, err = d.cluster.Version(d.ctx, "backup", d.backupFolder()); err != nil {
		return nil, err
	}
	missed := d.mirrors[:1]
	others := d.allMirrors()[1:]
	healOthers, err := d.separate(others, slices.Concat(d.members, missed))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(g.widen(missed...), d.cutPower(d.members...)); err != nil {
		return nil, err
	}
	heal, err := d.separate(missed, slices.Concat(d.members, others))
	if err := errors.Join(err, healOthers()); err != nil {
		return nil, err
	}
	d.takenAway = missed
	d.ledger.Hold(false)
	if err := d.recoverOnEmptyDisk(d.mirrors[1:], "--backup", d.backupFolder()); err != nil {
		return nil, err
	}
	return g, heal()
}

func (d *drill) returnFromMirror() error {
	g, err := d.missMirror()
	if err != nil {
		return err
	}
	return g.close()
}

// returnTwice loses the origin again while the returned stage is open. The backup doesn't have that stage.
func (d *drill) returnTwice() error {
	g, err := d.missMirror()
	if err != nil {
		return err
	}
	if err := g.expectReturn(); err != nil {
		return err
	}
	d.publishAWhile()
	d.awaitCatchUp(d.mirrors...)
	if err := d.recoverOnEmptyDisk(d.mirrors, "--backup", d.backupFolder()); err != nil {
		return err
	}
	return g.close()
}

// returnFromNodes recovers on a follower that was cut off, with the mirrors, from a majority that went on.
func (d *drill) returnFromNodes() error {
	g, err := d.openGap(slices.Concat(d.members, d.mirrors)...)
	if err != nil {
		return err
	}
	nodes := d.shuffled(true)
	behind, survivor := nodes[:len(nodes)-1], nodes[len(nodes)-1]
	kept := d.newestOffered(survivor)
	heal, err := d.separate(behind, append(d.allMirrors(), survivor))
	if err != nil {
		return err
	}
	d.stop(survivor)
	if err := g.widen(behind...); err != nil {
		return err
	}
	for _, n := range behind {
		n.Kill()
	}
	d.takenAway = behind
	d.ledger.Hold(false)
	f, err := d.recoverOn(survivor, kept)
	if err != nil {
		return err
	}
	if err := errors.Join(d.finishRecovery(f), heal(), start(behind...)); err != nil {
		return err
	}
	return g.close()
}
