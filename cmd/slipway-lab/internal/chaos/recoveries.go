package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
)

// This file has the drills that recover from what the backup command wrote.

func (r *run) backupFolder() string { return filepath.Join(r.Scratch, "backup-folder") }

// fillBackupFolder runs the command twice, so that the second adds to the first.
func (d *drill) fillBackupFolder() (err error) {
	for range 2 {
		if d.backedUp, err = d.cluster.Version(d.ctx, "backup", d.backupFolder()); err != nil {
			return err
		}
		d.publishAWhile()
	}
	return nil
}

// recoverOnEmptyDisk loses every disk, and the admin's notes. What the witnesses offer must survive.
func (d *drill) recoverOnEmptyDisk(witnesses []*node, flags ...string) error {
	n := pick(d.lane, d.members)
	if err := errors.Join(d.cutPower(d.members...), n.restore(""), os.RemoveAll(d.cluster.Key+".notes")); err != nil {
		return err
	}
	d.note(n, history.Wipe, "")
	d.takenAway = slices.Concat(d.takenAway, d.members)
	d.fromBackup = true
	kept := max(d.backedUp, d.newestOffered(witnesses...))
	for _, witness := range witnesses { // the ledger doesn't watch them all
		offered, _ := cluster.Latest(d.ctx, http.DefaultClient, witness.URL) // or none
		kept = max(kept, offered)
	}
	f, err := d.recoverOn(n, kept, flags...)
	if err != nil {
		return err
	}
	return d.finishRecovery(f)
}

func (d *drill) recoverFromFolder() error {
	if err := d.fillBackupFolder(); err != nil {
		return err
	}
	d.upsetReleases(d.mirrors...)
	if err := d.recoverOnEmptyDisk(d.mirrors, "--backup", d.backupFolder()); err != nil {
		return err
	}
	return d.grow()
}

// recoverTwice has only the backup from before the first recovery for the second. The first may have done without it.
func (d *drill) recoverTwice() error {
	if err := d.fillBackupFolder(); err != nil {
		return err
	}
	d.upsetReleases(d.mirrors...)
	withBackup := []string{"--backup", d.backupFolder()}
	if err := d.recoverOnEmptyDisk(d.mirrors, pick(d.lane, [][]string{withBackup, {"--mirror", d.mirrors[0].URL}})...); err != nil {
		return err
	}
	d.awaitCatchUp(d.mirrors...)
	if err := d.recoverOnEmptyDisk(d.mirrors, withBackup...); err != nil {
		return err
	}
	return d.grow()
}

// recoverFromUnlisted leaves all that follows the backup on one mirror, which has a key and advertises no address.
func (d *drill) recoverFromUnlisted() (err error) {
	hidden := &node{host: d.spare.host}
	if hidden.Server, err = d.cluster.AddMirror(d.ctx, "unlisted", fmt.Sprint(hidden.host.Addr, ":", port+2), nil, "--keep-tags"); err != nil {
		return err
	}
	advertise := slices.Index(hidden.Args, "--advertise")
	hidden.Args = slices.Delete(hidden.Args, advertise, advertise+2)
	if err := errors.Join(hidden.equip(), hidden.Start(), d.fillBackupFolder()); err != nil {
		return err
	}
	heal, err := d.separate(d.allMirrors(), append(slices.Clone(d.members), hidden))
	if err != nil {
		return err
	}
	d.unlisted = []*node{hidden}
	d.publishAWhile()
	d.awaitCatchUp(hidden)
	d.mirrorsCut = true
	d.upsetReleases(hidden)
	d.holdLedger(hidden)
	d.wait(2 * judge.CatchUpLimit) // for the tagger to reach the head, and the mirror to fetch the tagged versions that it skipped
	if err := errors.Join(d.cutPower(d.members...), heal()); err != nil {
		return err
	}
	d.ledger.Hold(false)
	return d.recoverOnEmptyDisk(d.unlisted, "--backup", d.backupFolder())
}

// recoverUnsavedTakedown loses the origin during a takedown. The mirrors can write nothing until after the recovery, so they have it only in memory.
func (d *drill) recoverUnsavedTakedown() error {
	r, err := d.newRelease(mishap{name: "unsaved"})
	if err != nil {
		return err
	}
	r.stage()
	version := r.land()
	if err := d.fillBackupFolder(); err != nil {
		return err
	}
	d.upsetReleases(d.mirrors...)
	d.holdLedger(d.mirrors...)

	limitWrites := func(bytes uint64) (err error) {
		for _, m := range d.allMirrors() {
			err = errors.Join(err, m.LimitFileSize(bytes))
		}
		return err
	}
	if err := limitWrites(0); err != nil {
		return err
	}
	if err := r.beginTakedown(pick(d.lane, d.mirrors)); err != nil {
		return err
	}
	err = d.cutPower(d.members...)
	d.ledger.Hold(false)
	if err := errors.Join(err, d.recoverOnEmptyDisk(d.mirrors, "--backup", d.backupFolder()), limitWrites(unix.RLIM_INFINITY)); err != nil {
		return err
	}
	r.want([]int{exitTakenDown}, "cat", r.path(), "--version", version, "--mirror", d.members[0].URL)
	d.load.NoteWithdrawn(r.path(), r.content)
	return nil
}

// beginTakedown kills the command once one mirror refuses the file.
func (r *release) beginTakedown(witness *node) error {
	version, err := cluster.Latest(r.ctx, http.DefaultClient, witness.URL) // it may have skipped the one that added the file
	if err != nil {
		return err
	}
	ctx, kill := context.WithCancel(r.ctx)
	var command sync.WaitGroup
	command.Go(func() { _, _ = r.cluster.Run(ctx, "takedown", r.path(), "--reason", "a drill") })
	defer command.Wait()
	defer kill()
	return r.expect(witness.Name+" to refuse the file", resumeLimit, func() bool {
		_, err := cluster.Get(r.ctx, http.DefaultClient, fmt.Sprintf("%s/v/%d/%s", witness.URL, version, r.path()))
		return err != nil && strings.Contains(err.Error(), http.StatusText(http.StatusUnavailableForLegalReasons))
	})
}

// keepBackingUp runs the backup command during random faults, where a run may fail.
func (l *lane) keepBackingUp() {
	for l.next(4 * time.Second) {
		_, _ = l.cluster.Run(l.ctx, "backup", l.backupFolder(), "--timeout", "3s")
	}
}

// checkBackup wants one more run to leave a whole backup, without what was taken down.
func (l *lane) checkBackup() {
	if !l.administer("backup", l.backupFolder()) || !l.administer("verify", "--data", l.backupFolder()) {
		return
	}
	if found := l.findWithdrawn(l.backupFolder()); found != "" {
		l.recorder.Incident("the backup still has %s", found)
	}
}
