package commit

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// Stamps count seconds, and a second may have hundreds of versions. So a version takes its parent's
// stamp where it can, and the next second's only if a reader could otherwise be given two contents of
// one path under one time. journal/shared-stamps.md has the argument.

// Past these limits a version takes the next stamp without looking further.
const (
	maxSharedChanges = 10_000
	maxSharedLinks   = 512
	maxSharedLookups = 2048
)

var errStampTaken = errors.New("the head's stamp can't be shared")

// withStamp runs a transaction under the first stamp that it may have, at or after now.
func (c *Commit) withStamp(ctx context.Context, head Head, now int64, rules []func(*transaction) rule) (*transaction, error) {
	if c.Rehearsal != nil {
		return c.try(ctx, head, now, max(head.NextStamp(now), c.Rehearsal.result.Stamp), rules)
	}
	if now <= head.Stamp && head.mayShareStamp() {
		t, err := c.try(ctx, head, now, head.Stamp, rules)
		if !errors.Is(err, errStampTaken) {
			return t, err
		}
	}
	if c.Stage != "" { // whose preview must not get past the next takedown
		return c.try(ctx, head, now, max(now, head.Stamp+1), rules)
	}
	return c.try(ctx, head, now, head.NextStamp(now), rules)
}

// NextStamp returns the first, at or after now, that is past the head's and past every takedown's.
func (h Head) NextStamp(now int64) int64 {
	stamp := max(now, h.Stamp+1)
	for _, order := range h.Takedowns.Orders {
		stamp = max(stamp, order.Stamp+1)
	}
	return stamp
}

// mayShareStamp is false after a takedown, which withdraws every entry up to its stamp for good.
func (h Head) mayShareStamp() bool {
	return h.Links.Known && !slices.ContainsFunc(h.Takedowns.Orders, func(o trust.Order) bool { return o.Stamp >= h.Stamp })
}

// Links are the symlinks that bear a head's own stamp. They give it to the files that they lead to.
type Links struct {
	Paths []string
	Known bool // Paths has them all, and each leads to a file
}

func (l *Links) add(path string) {
	if !l.Known || len(l.Paths) == maxSharedLinks {
		*l = Links{}
		return
	}
	l.Paths = append(l.Paths, path)
}

// requireFiles forgets the links unless those after the first few lead to files. There is
// no telling what is reached through one to a folder, since other targets may go on by "..".
func (l *Links) requireFiles(ctx context.Context, tree manifest.Tree, skip int) error {
	for i := skip; i < len(l.Paths); i++ {
		target, err := asRead(ctx, tree, l.Paths[i])
		if err != nil {
			return err
		}
		if target.Kind != manifest.File {
			*l = Links{}
		}
	}
	return nil
}

// timesRise fails with errStampTaken if a path that has the head's stamp would change under that same stamp.
func timesRise(t *transaction) rule {
	if t.rehearsal != nil { // it has a stamp of its own, and leaves its links unknown
		return rule{}
	}
	shared := t.result.Stamp == t.Stamp
	links := &t.result.links
	links.Known = true
	if shared {
		links.Paths = slices.Clip(t.Links.Paths)
	}
	inherited := len(links.Paths)
	var changes int
	var replaces bool
	var ways []string // replaced symlinks and folders, through which readers came to other files
	return rule{
		changed: func(_ context.Context, c manifest.Change) error {
			if c.New.Kind == manifest.Symlink {
				links.add(c.Path)
			}
			if !shared {
				return nil
			}
			changes++
			if c.Old.Stamp >= t.Stamp || changes > maxSharedChanges {
				return errStampTaken
			}
			replaces = replaces || c.Old.Kind != manifest.Absent
			if c.Old.Kind == manifest.Symlink || c.Old.Kind == manifest.Dir {
				ways = append(ways, c.Path)
			}
			return nil
		},
		last: func(ctx context.Context) error {
			if err := links.requireFiles(ctx, t.after, inherited); err != nil {
				return err
			}
			if shared && !links.Known {
				return errStampTaken
			}
			if !replaces {
				return nil
			}
			return t.checkTimes(ctx, append(ways, t.Links.Paths...))
		},
	}
}

// checkTimes compares what a reader finds at and beneath some paths, before and after.
func (t *transaction) checkTimes(ctx context.Context, paths []string) error {
	// An export or a mount gives a symlink's time to its file, and so to that file's other symlinks.
	linked := map[object.ID]bool{}
	for _, link := range t.Links.Paths {
		file, err := asRead(ctx, t.before, link)
		if err != nil {
			return err
		}
		linked[file.Sum] = true
	}
	for next := 0; next < len(paths); next++ {
		before, err := asRead(ctx, t.before, paths[next])
		if err != nil {
			return err
		}
		if before.Kind == manifest.File && (before.Stamp >= t.Stamp || linked[before.Sum]) {
			after, err := asRead(ctx, t.after, paths[next])
			if err != nil {
				return err
			}
			if !after.Same(before) || after.Stamp < before.Stamp {
				return errStampTaken
			}
		}
		if before.Kind != manifest.Dir {
			continue
		}
		for e, err := range t.before.List(ctx, before, "") {
			if err != nil {
				return err
			}
			if len(paths) >= maxSharedLookups {
				return errStampTaken
			}
			paths = append(paths, manifest.Join(paths[next], e.Name))
		}
	}
	return nil
}

// asRead returns what a path leads to, with the time that readers are given, or else an absent entry.
func asRead(ctx context.Context, tree manifest.Tree, path string) (manifest.Entry, error) {
	_, entry, err := tree.Resolve(ctx, path)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return manifest.Entry{}, nil
	}
	return entry, err
}
