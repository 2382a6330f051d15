package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	publishEvery = 500 * time.Millisecond
	// One attempt in killOneIn is killed, at a random moment in its usual length.
	killOneIn  = 6
	killWithin = 60 * time.Millisecond
)

// found makes the run's folder.
func (w *Workload) found(ctx context.Context, first func(*actor) tree) error {
	a := w.actor("founder")
	files := first(a)
	archive, _ := files.tar()
	p := history.Publish{Client: a.name, Change: a.newChange(), New: files.digests()}
	p = a.attempt(ctx, p, false, archive, "publish", "--tar", "-", "--prefix", w.Recorder.Folder)
	w.first = p.Version
	if p.Outcome != history.OK {
		return fmt.Errorf("publish the first version: %s", p.Error)
	}
	return nil
}

func (a *actor) newChange() string { return fmt.Sprint(a.Recorder.Folder, "/", a.serial.Add(1)) }

// lastingMark is in the names of changes that the reverter leaves alone.
const lastingMark = "/lasting-"

func (a *actor) newLastingChange() string {
	return fmt.Sprint(a.Recorder.Folder, lastingMark, a.serial.Add(1))
}

// attempt runs one publish or revert. A number printed is an acknowledgement,
// even from a process that is then killed.
func (a *actor) attempt(ctx context.Context, p history.Publish, kill bool, stdin []byte, args ...string) history.Publish {
	p.Tag = fmt.Sprint(p.Change, ".", a.serial.Add(1))
	cli := a.cli
	if p.Client == "" {
		cli.State = a.scratch("state")
		defer os.RemoveAll(cli.State)
	}
	ctx, cancel := a.mortal(ctx, kill)
	defer cancel()
	cmd := command(cli, append(args, "-m", p.Tag)...)
	cmd.Stdin = newPipe(stdin, a.pipeTakes)

	a.mu.Lock()
	p.Start = a.Recorder.Now()
	if _, retry := a.underWay[p.Change]; !retry {
		a.underWay[p.Change] = p.Start
	}
	a.mu.Unlock()
	output, err := cmd.Output(ctx)
	p.End = a.Recorder.Now()
	p.Outcome, p.Error = commandOutcome(ctx, err)
	if code := cluster.ExitCode(err); p.Key != "" && (code == 1 || code == 2 || code == 3 && strings.Contains(p.Error, "which would be missing")) {
		p.Outcome = history.Refused
	}
	p.Version = number(output)
	if p.Stage != "" {
		readLanding(&p, output)
	}
	if earlier, found := outlived(p.Error); found {
		p.Outcome, p.Outlived, p.Version = history.OK, true, earlier.version
		if p.WholeStage {
			p.Revision = earlier.revision
		}
	}
	if p.Version != 0 && p.Outcome == history.Killed {
		p.Outcome = history.OK
		p.Error = ""
		p.KilledLate = true
	}
	a.Recorder.Publish(p)
	a.recordAckedRoot(p, cli.State)
	if retention := time.Duration(a.retention.Load()); retention > 0 && p.Version > 0 {
		time.AfterFunc(2*retention, func() { a.longAcked.Store(p.Version) })
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	a.acked = max(a.acked, p.Version)
	if p.Decided() {
		delete(a.underWay, p.Change)
		a.decided = max(a.decided, p.Start)
	}
	return p
}

// recordAckedRoot takes an attempt's root from its state folder. On a busy machine the
// version may expire before any watcher asks for it, and the judge needs every root.
func (a *actor) recordAckedRoot(p history.Publish, state string) {
	saved, _ := fs.Glob(os.DirFS(state), fmt.Sprint("repos/*/roots/", p.Version)) // the pattern is sound
	for _, name := range saved {
		if signed, err := os.ReadFile(filepath.Join(state, name)); err == nil {
			a.Recorder.Root("the publisher of "+p.Tag, history.NoteText(string(signed)))
		}
	}
}

// insist runs a command again until the origin has given its verdict.
func (a *actor) insist(ctx context.Context, p history.Publish, stdin []byte, args ...string) history.Outcome {
	for {
		tried := a.attempt(ctx, p, a.IntN(killOneIn) == 0, stdin, args...)
		if tried.Decided() || !a.rest(ctx, 100*time.Millisecond) {
			return tried.Outcome
		}
		if a.needsID(ctx, tried.Error) || tried.TakenForOwnRevert() {
			args = slices.Concat(args, []string{"--id", p.Change})
		}
		if tried.TakenForRerun() { // changes recur, and this one is meant; the judge checks the refusal
			args = slices.Concat(args, []string{"--allow-undo"})
		}
		if tried.Outcome == history.Rebuilt { // it is the same job; the judge checks this answer too
			args = slices.Concat(args, []string{"--allow-rebuilt"})
		}
	}
}

// needsID reports whether a job is rightly told that its outcome is unknown, and so follows the advice.
// Only a recovery without the log may lose an outcome.
func (a *actor) needsID(ctx context.Context, refusal string) bool {
	return strings.Contains(refusal, "an interrupted run may have published") && !a.LogSurvives.Load() && trust.Epoch(a.pin(ctx, history.Head, "--origin")) > 0
}

// deleteFile deletes a file that version base has.
func (a *actor) deleteFile(ctx context.Context, name string, base uint64, flags ...string) history.Outcome {
	change := tree{name: nil}
	archive, deletions := change.tar()
	p := history.Publish{Client: a.name, Change: a.newLastingChange(), New: change.digests(), Base: base}
	args := []string{"publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--base", fmt.Sprint(base)}
	return a.insist(ctx, p, archive, slices.Concat(args, deletions, flags)...)
}

func (a *actor) carryOn(ctx context.Context, mean time.Duration) bool {
	return a.rest(ctx, mean) && !a.ending.Load()
}

// build is a build machine that replaces a package in the shared index. A
// stateless one has a new state folder for each attempt, and relies on --id.
func (a *actor) build(ctx context.Context, stateless bool) {
	for a.carryOn(ctx, publishEvery) {
		p := history.Publish{Client: a.name, Change: a.newChange()}
		name := a.packageName()
		content := a.content()
		args := []string{"publish", "--tar", "-", "--prefix", a.Recorder.Folder}
		if stateless {
			p.Client = ""
			args = append(args, "--id", p.Change)
		}
		for outcome := history.Conflict; outcome != history.OK && ctx.Err() == nil; a.rest(ctx, 20*time.Millisecond) {
			p.Base = a.pin(ctx, history.Head, "--origin")
			if p.Base == 0 {
				continue
			}
			names := parseIndex(a.cat(ctx, p.Base, indexPath))
			if len(names) == 0 {
				continue
			}
			slot := a.IntN(len(names))
			change := tree{names[slot]: nil, name: content}
			names[slot] = name
			change[indexPath] = makeIndex(names)
			archive, deletions := change.tar()
			p.New = change.digests()
			args := slices.Concat(args, deletions, []string{"--base", fmt.Sprint(p.Base)})
			outcome = a.insist(ctx, p, archive, args...)
			if outcome == history.OK && stateless && a.IntN(4) == 0 && a.rest(ctx, publishEvery/2) {
				a.insist(ctx, p, archive, args...) // as if the job had failed at a later step
			}
		}
	}
}

// edit keeps a working copy of the shared folder, as someone else does too.
func (a *actor) edit(ctx context.Context) {
	// A new client may be offered a version from before the folder was made. After this, none may.
	for a.pin(ctx, history.Head, "--origin") == 0 && delay.For(ctx, 20*time.Millisecond) {
		continue
	}
	dir := a.scratch("copy")
	var base history.Files       // nil while the copy needs a checkout
	held := map[[2]string]bool{} // each path and digest that it has had
	for a.carryOn(ctx, publishEvery) {
		if base == nil {
			base = a.checkOut(ctx, dir)
			continue
		}
		change, err := a.editFiles(dir, base)
		if err != nil {
			a.Recorder.Incident("%s: %v", a.name, err)
			return
		}
		p := history.Publish{Client: a.name, Change: a.newChange(), New: change, Old: history.Files{}}
		for path := range change {
			p.Old[path] = base[path]
		}
		if len(change) == 0 {
			continue
		}
		for path, digest := range base {
			held[[2]string{path, digest}] = digest != ""
		}
		args := []string{"publish", dir}
		for path, digest := range change {
			if held[[2]string{path, digest}] && a.hasAllowUndo(ctx) {
				args = append(args, "--allow-undo") // contents recur, and this one is meant
				break
			}
		}
		maps.Copy(base, change)
		if a.insist(ctx, p, nil, args...) != history.OK {
			base = nil
		}
	}
}

// hasAllowUndo reports whether the users' release asks for that flag.
func (a *actor) hasAllowUndo(ctx context.Context) bool {
	return strings.Contains(a.run(ctx, &history.Read{}, "publish", "--help"), "--allow-undo")
}

// editFiles writes or deletes a file or two, and returns what now differs from base.
func (a *actor) editFiles(dir string, base history.Files) (_ history.Files, err error) {
	edits := tree{}
	for _, number := range a.Perm(editedFiles)[:1+a.IntN(2)] {
		path := editedPath(number)
		file := filepath.Join(dir, strings.TrimPrefix(path, sharedDir))
		if number >= keptFiles && base[path] != "" && a.IntN(4) == 0 {
			edits[path] = nil
			err = errors.Join(err, os.Remove(file))
		} else {
			edits[path] = a.content()
			err = errors.Join(err, os.WriteFile(file, edits[path], 0o644))
		}
	}
	change := edits.digests()
	maps.DeleteFunc(change, func(path, digest string) bool { return base[path] == digest })
	return change, err
}

// checkOut makes dir exactly a version's shared folder, and returns its files.
func (a *actor) checkOut(ctx context.Context, dir string) history.Files {
	read := history.Read{Ask: history.Newest}
	output := a.run(ctx, &read, "checkout", dir, "--prefix", a.inFolder(sharedDir), "--discard", editedDir)
	if read.Outcome == history.OK {
		read.Version = number(output)
		read.All = sharedDir
		a.collect(&read, dir, sharedDir)
	}
	a.Recorder.Read(read)
	return read.Files
}

// revert undoes recent versions, each at most once.
func (a *actor) revert(ctx context.Context) {
	for done := a.first; a.carryOn(ctx, 3*publishEvery); {
		if version := a.lastOwn.Load(); version > done {
			done = version
			a.insist(ctx, history.Publish{Client: a.name, Change: a.newChange(), Revert: version}, nil, "revert", fmt.Sprint(version))
		}
	}
}

// number parses a line that holds a version, and returns 0 for anything else.
func number(line string) uint64 {
	n, _ := strconv.ParseUint(strings.TrimSuffix(line, "\n"), 10, 64)
	return n
}
