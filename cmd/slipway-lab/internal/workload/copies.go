package workload

import (
	"context"
	"fmt"
	"maps"
	"path"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// copiesDir has what the origin copies and moves.
const copiesDir = "copies"

func (a *actor) copyName() string { return fmt.Sprint(copiesDir, "/", a.serial.Add(1)) }

// under returns the files as they would be in a folder.
func (t tree) under(folder string) tree {
	moved := tree{}
	for name, content := range t {
		moved[path.Join(folder, name)] = content
	}
	return moved
}

// promote keeps publishing a folder, copying it, and moving the first away.
func (a *actor) promote(ctx context.Context) {
	for a.carryOn(ctx, 3*publishEvery) {
		files := tree{"a.pkg": a.content(), "debug/b.pkg": a.content()}
		testing, stable, archive := a.copyName(), a.copyName(), a.copyName()
		if a.publishLasting(ctx, files.under(testing)) == 0 {
			return
		}
		a.copyAtOrigin(ctx, history.Publish{New: files.under(stable).digests()}, "cp", a.inFolder(testing), a.inFolder(stable))
		move := history.Publish{Old: files.under(testing).digests(), New: history.Files{}}
		for name := range move.Old {
			move.New[name] = ""
		}
		maps.Copy(move.New, files.under(archive).digests())
		a.copyAtOrigin(ctx, move, "mv", a.inFolder(testing), a.inFolder(archive))
	}
}

// copyExpiring keeps copying the index from a version that is about to expire, or just has.
func (a *actor) copyExpiring(ctx context.Context) {
	for a.carryOn(ctx, publishEvery) {
		version := a.Acked()
		index := a.cat(ctx, version, indexPath)
		if index == nil || !a.carryOn(ctx, min(time.Duration(a.retention.Load()), 5*time.Second)+time.Second) {
			continue
		}
		name := a.copyName()
		p := history.Publish{New: tree{name: index}.digests(), Source: version}
		a.copyAtOrigin(ctx, p, "cp", "--version", fmt.Sprint(version), a.inFolder(indexPath), a.inFolder(name))
	}
}

// copyAtOrigin insists on a cp or mv, with its state folder or with only an id.
func (a *actor) copyAtOrigin(ctx context.Context, p history.Publish, args ...string) {
	p.Client, p.Change = a.name, a.newLastingChange()
	if a.IntN(2) == 0 {
		p.Client = ""
		args = append(args, "--id", p.Change)
	}
	a.insist(ctx, p, nil, args...)
}

// copyErased tries to copy a file whose bytes a takedown has erased.
func (a *actor) copyErased(ctx context.Context, name string) {
	if !a.Stages {
		return
	}
	if v := a.try(ctx, nil, "cp", a.inFolder(name), a.inFolder(a.copyName()), "--timeout", "3s"); v.outcome == history.OK {
		a.Recorder.Incident("%s, whose bytes were erased, was copied in version %s", name, v.output)
	}
}
