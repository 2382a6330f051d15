package export

import (
	"cmp"
	"context"
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/download"
)

// syncEachUpTo is the most paths that are synced one by one. Syncing the whole file system
// is quicker for more, but waits for what every other program has written too.
const syncEachUpTo = 500

type buildOptions struct {
	tree    tree   // the work tree
	resumed bool   // an earlier build of it was cut short
	sound   uint64 // see [state.Sound]
	old     *adoption
}

// A builder gives the work tree the last word of the log on each path that it lacks.
// That takes no notice of what the path held, so it can be repeated after a crash.
type builder struct {
	buildOptions
	*Export
	work *cursor
	// source is the newest whole tree, if there is one, and has the log up to sourceSeq.
	source    *cursor
	sourceSeq uint64
	equal     equalFiles
	paths     int
	// resumable has the temporary names of the large files that the tree still needs.
	resumable map[string]bool
}

// build brings the work tree to the head of the log, durably.
func (e *Export) build(ctx context.Context, s *session.Session, o buildOptions) (err error) {
	b := &builder{buildOptions: o, Export: e, equal: newEqualFiles(e.log.dir), resumable: map[string]bool{}}
	defer b.equal.Close()
	if b.work, err = openCursor(e.pathOf(o.tree)); err != nil {
		return err
	}
	defer b.work.close()
	if t, ok := e.find(func(t tree) bool { return t.role != work }); ok {
		if b.source, err = openCursor(e.pathOf(t)); err != nil {
			return err
		}
		defer b.source.close()
		b.sourceSeq = t.seq
	}
	changes, err := e.log.net(o.tree.seq, e.state.Head.Seq)
	if err != nil {
		return err
	}
	defer changes.Close()

	e.placed.Store(0)
	if b.resumed {
		if err := b.each(ctx, changes, b.noteResumable); err != nil {
			return err
		}
	}
	if err := b.each(ctx, changes, b.prepare); err != nil {
		return err
	}
	if err := e.change(func(s *state) { s.Fetching = s.Head.Version }); err != nil {
		return err
	}
	if err := b.fetch(ctx, s); err != nil {
		// Every file that is there is right, so the next attempt needn't read them.
		if durable.SyncFileSystem(b.work.open[0]) == nil {
			_ = e.change(func(s *state) { s.Sound = s.Head.Seq })
		}
		return err
	}
	if len(b.resumable) > 0 {
		if err := b.each(ctx, changes, b.removeResumable); err != nil {
			return err
		}
	}
	if err := b.each(ctx, changes, b.finish); err != nil {
		return err
	}
	if b.paths > syncEachUpTo {
		return durable.SyncFileSystem(b.work.open[0])
	}
	return nil
}

// each takes a step for the top folder, and then for each change.
func (b *builder) each(ctx context.Context, changes pathSet, step func(context.Context, logged) error) error {
	top := manifest.Item{Path: ".", Entry: manifest.Entry{Kind: manifest.Dir, Stamp: b.state.Head.Stamp}}
	if err := step(ctx, logged{Item: top}); err != nil {
		return err
	}
	for change, err := range changes.all {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if b.state.Orders.withholds(change.Entry) {
			change.Entry = manifest.Entry{}
		}
		if err := step(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

func (b *builder) noteResumable(_ context.Context, want logged) error {
	if name := download.ResumableName(want.Item); name != "" {
		b.resumable[name] = true
	}
	return nil
}

// prepare leaves a path right, or empty if it needs a file that isn't at hand.
func (b *builder) prepare(ctx context.Context, want logged) error {
	b.paths++
	b.placed.Add(1)
	here, err := b.work.at(want.Path)
	if err != nil {
		return err
	}
	switch {
	case want.Kind == manifest.File:
		return b.prepareFile(ctx, here, want)
	case want.Kind == manifest.Dir && here.isDir():
		return b.removePartials(here)
	}
	if err := here.clear(); err != nil {
		return err
	}
	switch want.Kind {
	case manifest.Dir:
		return here.failure("make", unix.Mkdirat(here.dirfd, here.name, 0o755))
	case manifest.Symlink:
		err := unix.Symlinkat(want.Target, here.dirfd, here.name)
		if errors.Is(err, unix.ENAMETOOLONG) {
			b.logger.Warn("left out a symlink whose target is too long for this file system", "path", want.Path)
			return nil
		}
		if err != nil {
			return here.failure("make", err)
		}
		return here.setTime(want.Stamp)
	}
	return nil
}

func (b *builder) prepareFile(ctx context.Context, here *place, want logged) error {
	if want.seq <= b.sourceSeq {
		original, err := b.source.at(want.Path)
		if err != nil {
			return err
		}
		if original.looksLike(want.Entry) {
			if err := here.linkTo(original); !errors.Is(err, unix.EMLINK) {
				return err
			}
		}
	}
	present := here.looksLike(want.Entry)
	if present && want.seq > b.sound { // a power cut can leave the size and time right
		var err error
		if present, err = here.isOnDisk(ctx, want.Entry); err != nil {
			return err
		}
	}
	if present {
		b.old.note(here, want.Entry)
		if err := here.setModeAndTime(want.Entry); err != nil { // an adoption may have been killed before this
			return err
		}
	} else {
		err := here.clear()
		if err != nil {
			return err
		}
		if b.old != nil {
			if present, err = b.old.lend(ctx, here, want.Entry); err != nil {
				return err
			}
		}
	}
	if !present {
		b.placed.Add(^uint64(0)) // it counts when it arrives
	}
	return b.equal.add(want.Item, present)
}

// removePartials removes from a folder the temporary files that a killed download left.
func (b *builder) removePartials(here *place) error {
	if !b.resumed {
		return nil
	}
	folder, err := here.open()
	if err != nil {
		return err
	}
	defer folder.Close()
	for {
		names, err := folder.Readdirnames(1024)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, name := range names {
			if download.IsPartial(name) && !b.resumable[name] {
				if err := b.removePartial(int(folder.Fd()), here.path, name); err != nil {
					return here.failure("clean", err)
				}
			}
		}
	}
}

func (b *builder) removePartial(dirfd int, dir, name string) error {
	if dir == "." {
		dir = ""
	}
	if b.source != nil {
		published, err := b.source.at(manifest.Join(dir, name))
		if err != nil {
			return err
		}
		if published.exists() {
			return nil
		}
	}
	if err := unix.Unlinkat(dirfd, name, 0); !errors.Is(err, unix.EISDIR) {
		return err
	}
	return nil
}

// fetch downloads one of each set of equal files that the tree lacks, and links the others to it.
func (b *builder) fetch(ctx context.Context, s *session.Session) error {
	if b.state.Head.Compared > b.sourceSeq && b.sourceSeq > 0 {
		if err := b.offerOlderFiles(ctx); err != nil {
			return err
		}
	}
	downloads := newPathSet(b.log.dir)
	defer downloads.Close()
	for file, err := range b.equal.all {
		if err != nil {
			return err
		}
		if file.original != "" || file.present {
			continue
		}
		if copied, err := b.copyFromSource(ctx, file.Item); err != nil {
			return err
		} else if copied {
			b.placed.Add(1)
		} else if err := downloads.add(logged{Item: file.Item}); err != nil {
			return err
		}
	}
	count := download.Hooks{Resume: true, Done: func(manifest.Item, *unix.Stat_t) error { b.placed.Add(1); return nil }}
	if err := s.Download(ctx, b.pathOf(b.tree), downloads.present, count); err != nil {
		return err
	}
	return b.linkEqualFiles(ctx)
}

// linkEqualFiles links each file to the first of its set.
func (b *builder) linkEqualFiles(ctx context.Context) error {
	copies := map[string]string{} // of the originals that can take no more links
	originals, err := openCursor(b.pathOf(b.tree))
	if err != nil {
		return err
	}
	defer originals.close()
	for file, err := range b.equal.all {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if file.original == "" || file.older {
			continue
		}
		original, err := originals.at(cmp.Or(copies[file.original], file.original))
		if err != nil {
			return err
		}
		here, err := b.work.at(file.Path)
		if err != nil {
			return err
		}
		err = here.linkTo(original)
		if errors.Is(err, unix.EMLINK) {
			copies[file.original] = file.Path
			if err = here.copyFrom(ctx, original); err == nil {
				err = here.setModeAndTime(file.Entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyFromSource copies a file that has changed only in time or mode. A hard link would change those in the older trees too.
func (b *builder) copyFromSource(ctx context.Context, file manifest.Item) (copied bool, _ error) {
	if b.source == nil {
		return false, nil
	}
	original, err := b.source.at(file.Path)
	if err != nil {
		return false, err
	}
	if !original.hasSize(file.Entry) {
		return false, nil
	}
	if sum, err := original.sum(ctx); err != nil || sum != file.Sum {
		return false, ctx.Err() // one that can't be read is downloaded
	}
	here, err := b.work.at(file.Path)
	if err != nil {
		return false, err
	}
	return here.copyIfRight(ctx, original, file.Entry)
}

// offerOlderFiles lets new files be links to those that the tree had already. A
// version's own files have its stamp, but those that were excluded until now may have any.
func (b *builder) offerOlderFiles(ctx context.Context) error {
	listing, err := b.log.net(0, b.state.Head.Seq)
	if err != nil {
		return err
	}
	defer listing.Close()
	return b.each(ctx, listing, func(_ context.Context, file logged) error {
		if file.Kind != manifest.File || file.seq > b.sourceSeq {
			return nil
		}
		here, err := b.work.at(file.Path)
		if err != nil {
			return err
		}
		if !here.looksLike(file.Entry) {
			return nil
		}
		return b.equal.addOlder(file.Item)
	})
}

func (b *builder) removeResumable(_ context.Context, want logged) error {
	if name := download.ResumableName(want.Item); b.resumable[name] { // it is left if the file came from an equal one
		dir, _ := manifest.Split(want.Path)
		partial, err := b.work.at(manifest.Join(dir, name))
		if err != nil {
			return err
		}
		if err := partial.clear(); err != nil {
			return err
		}
	}
	return nil
}

// finish dates a folder, now that nothing more is written in it, and syncs the paths of a small build.
func (b *builder) finish(_ context.Context, want logged) error {
	sync := b.paths <= syncEachUpTo
	if want.Kind != manifest.Dir && (want.Kind != manifest.File || !sync) {
		return nil
	}
	here, err := b.work.at(want.Path)
	if err != nil {
		return err
	}
	if want.Kind == manifest.Dir {
		if err := here.setTime(want.Stamp); err != nil {
			return err
		}
	}
	if !sync {
		return nil
	}
	return here.sync()
}
