package workload

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A ledger's folder has the files that were added one by one, a working copy, and bulk.
const (
	addedDir   = "added"
	copyDir    = "copy"
	firstEntry = addedDir + "/first"
	ledgerBulk = "bulk"

	addEvery = 300 * time.Millisecond
)

// Ledger is a workload that adds files, each under a name of its own, and deletes some for good.
// So what a version must hold is known without the chain of roots, which a recovery breaks.
type Ledger struct {
	*Workload
	held atomic.Bool // start no new changes for now

	offersMu sync.Mutex
	offers   map[string][]uint64 // by server, in order
}

// StartLedger publishes the run's folder and sets everyone going.
func StartLedger(ctx context.Context, o Options) (*Ledger, error) {
	l := &Ledger{Workload: &Workload{Options: o, underWay: map[string]time.Duration{}, withdrawn: tree{}}, offers: map[string][]uint64{}}
	if err := l.found(ctx, func(a *actor) tree { return tree{firstEntry: a.content()} }); err != nil {
		return nil, err
	}
	var publishing context.Context
	publishing, l.stopPublishers = context.WithCancel(ctx)
	ctx, l.stopRest = context.WithCancel(ctx)
	l.publishers.Go(func() { l.add(publishing, l.actor("adder"), false) })
	l.publishers.Go(func() { l.add(publishing, l.actor("stateless adder"), true) })
	l.publishers.Go(func() { l.addAndDelete(publishing, l.actor("deleter")) })
	l.publishers.Go(func() { l.growCopy(publishing, l.actor("editor")) })
	if o.Stages {
		l.startStagers(publishing, ctx)
	}
	for _, server := range l.servers() {
		l.readers.Go(func() { l.watch(ctx, l.actor(server).watcher(server)) })
	}
	l.readers.Go(func() { l.roam(ctx, l.actor("regular")) })
	l.readers.Go(func() { l.arrive(ctx, l.actor("newcomer")) })
	return l, nil
}

// Hold stops new changes, or lets them go on.
func (l *Ledger) Hold(held bool) { l.held.Store(held) }

// Idle reports whether every change that was tried has been decided.
func (l *Ledger) Idle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.underWay) == 0
}

// Offers returns the versions that a server has been seen to offer, oldest first.
func (l *Ledger) Offers(server string) []uint64 {
	l.offersMu.Lock()
	defer l.offersMu.Unlock()
	return slices.Clone(l.offers[server])
}

// AddBulk publishes one incompressible file.
func (l *Ledger) AddBulk(ctx context.Context, size int) {
	a := l.actor("importer")
	l.addFiles(ctx, a, tree{ledgerBulk: noise(a.Rand, size)}, false)
}

func (l *Ledger) next(ctx context.Context, a *actor) bool {
	for a.carryOn(ctx, addEvery) {
		if !l.held.Load() {
			return true
		}
	}
	return false
}

func (l *Ledger) add(ctx context.Context, a *actor, stateless bool) {
	for l.next(ctx, a) {
		l.addFiles(ctx, a, tree{fmt.Sprint(addedDir, "/", a.serial.Add(1)): noise(a.Rand, 100)}, stateless)
	}
}

// addAndDelete deletes each of its files a few changes after adding it, so that a backup has some
// that are gone later.
func (l *Ledger) addAndDelete(ctx context.Context, a *actor) {
	const living = 3
	var names []string
	for l.next(ctx, a) {
		name := fmt.Sprint(addedDir, "/", a.serial.Add(1))
		l.addFiles(ctx, a, tree{name: noise(a.Rand, 100)}, false)
		names = append(names, name)
		if len(names) > living {
			l.deleteIfThere(ctx, a, names[0])
			names = names[1:]
		}
	}
}

// deleteIfThere looks first, since a recovery may have lost the file.
func (l *Ledger) deleteIfThere(ctx context.Context, a *actor, name string) {
	var read history.Read // not recorded, as the file may rightly be "not found"
	base := number(a.run(ctx, &read, "pin", "--origin", "--timeout", "3s"))
	if base != 0 && a.run(ctx, &read, "cat", a.inFolder(name), "--version", fmt.Sprint(base), "--timeout", "3s") != "" {
		a.deleteFile(ctx, name, base, "--timeout", "3s")
	}
}

func (l *Ledger) addFiles(ctx context.Context, a *actor, files tree, stateless bool) {
	p := history.Publish{Client: a.name, Change: a.newChange(), New: files.digests()}
	args := []string{"publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--timeout", "3s"}
	if stateless {
		p.Client = ""
		args = append(args, "--id", p.Change)
	}
	archive, _ := files.tar()
	a.insist(ctx, p, archive, args...)
}

// growCopy adds to a working copy. Each acknowledgement is for all of the copy's files.
func (l *Ledger) growCopy(ctx context.Context, a *actor) {
	dir := a.scratch("copy")
	files := tree{}
	for l.next(ctx, a) {
		name := fmt.Sprint(a.serial.Add(1))
		content := noise(a.Rand, 100)
		if err := writeFile(filepath.Join(dir, name), content); err != nil {
			a.Recorder.Incident("%s: %v", a.name, err)
			return
		}
		files[copyDir+"/"+name] = content
		p := history.Publish{Client: a.name, Change: a.newChange(), New: files.digests()}
		a.insist(ctx, p, nil, "publish", dir, "--prefix", a.inFolder(copyDir), "--timeout", "3s")
	}
}

func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// watch reads the root and a file of whatever a server offers.
func (l *Ledger) watch(ctx context.Context, w *watcher) {
	defer w.http.CloseIdleConnections()
	var offered uint64
	for w.rest(ctx, 50*time.Millisecond) {
		latest := w.latest(ctx).Version
		if latest < l.first || latest == offered {
			continue
		}
		offered = latest
		w.rooted = latest - 1
		w.roots(ctx, latest)
		w.file(ctx, latest, firstEntry, false)
		l.offersMu.Lock()
		l.offers[w.server] = append(l.offers[w.server], latest)
		l.offersMu.Unlock()
	}
}

// roam is one client that keeps changing servers.
func (l *Ledger) roam(ctx context.Context, a *actor) {
	for a.rest(ctx, 100*time.Millisecond) {
		server := a.someServers()[0]
		l.get(ctx, a, history.Read{Restricted: true}, addedDir, "--mirror", server, "--timeout", "300ms")
	}
}

// arrive is one new client after another, each with only repo.toml.
func (l *Ledger) arrive(ctx context.Context, a *actor) {
	for a.rest(ctx, 300*time.Millisecond) {
		newcomer := l.actor(fmt.Sprint(a.name, "-", a.serial.Add(1)))
		l.get(ctx, newcomer, history.Read{New: true}, addedDir, "--timeout", "3s")
		_ = os.RemoveAll(newcomer.cli.State)
	}
}

// get reads a folder of the newest version, and reports whether it could.
func (l *Ledger) get(ctx context.Context, a *actor, read history.Read, folder string, flags ...string) bool {
	dir := a.scratch("get")
	defer os.RemoveAll(dir)
	read.Ask = history.Newest
	read.Version = number(a.run(ctx, &read, slices.Concat([]string{"get", "-o", dir, a.inFolder(folder)}, flags)...))
	if read.Outcome == history.OK {
		read.All = folder
		a.collect(&read, filepath.Join(dir, a.Recorder.Folder), "")
	}
	a.Recorder.Read(read)
	return read.Outcome == history.OK
}

// Revisit reads versions that a server owes.
func (l *Ledger) Revisit(ctx context.Context, server string, versions []uint64) {
	w := l.actor("historian").watcher(server)
	defer w.http.CloseIdleConnections()
	for _, version := range versions {
		w.file(ctx, version, firstEntry, true)
	}
}

// Expired reports whether a server has let a version go. A mirror may instead have skipped it.
// The next version stands in for one that has a tag.
func (l *Ledger) Expired(ctx context.Context, server string, version uint64) bool {
	for l.keptByTag(server, version) {
		version++
	}
	w := l.actor("historian").watcher(server)
	defer w.http.CloseIdleConnections()
	read := history.Read{Ask: history.Named, Version: version}
	body, got := w.get(ctx, &read, fmt.Sprintf("/v/%d/%s", version, w.inFolder(firstEntry)), "")
	w.recordFile(&read, firstEntry, history.Digest(body), got)
	skipped := read.Outcome == history.NotHeld && slices.Contains(l.Recorder.Mirrors, server) && w.latest(ctx).Version > version
	return read.Outcome == history.Expired || skipped
}

// Finish lets the publishers settle their changes, reads all of the folder from each
// of the servers once it offers the newest version, and stops.
func (l *Ledger) Finish(ctx context.Context, servers []string) {
	l.finish(ctx, func(ctx context.Context) {
		if l.Stages {
			l.landStages(ctx)
		}
		var auditing sync.WaitGroup
		for _, server := range servers {
			auditing.Go(func() { l.actor("tags "+server).auditTags(ctx, server) })
			auditing.Go(func() { l.auditServer(ctx, server) })
		}
		auditing.Wait()
	})
}

func (l *Ledger) auditServer(ctx context.Context, server string) {
	a := l.actor("auditor of " + server)
	w := a.watcher(server)
	defer w.http.CloseIdleConnections()
	for w.latest(ctx).Version < l.Acked() || !l.get(ctx, a, history.Read{Restricted: true}, ".", "--mirror", server) {
		if !a.rest(ctx, 200*time.Millisecond) {
			a.Recorder.Incident("%s didn't give all of version %d within %v of the end", server, l.Acked(), a.Settle)
			return
		}
	}
}
