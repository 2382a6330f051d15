package export

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/symlinks"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// excludesOthers reports whether the exclusions are other than the log's.
func (e *Export) excludesOthers() bool {
	return !slices.EqualFunc(e.state.Head.Exclude, e.opts.Exclude, func(logged []byte, given string) bool { return string(logged) == given })
}

// plan brings the log to a session's version. That costs what has changed, while versions
// rise with no recovery, no time is ahead, the exclusions are the same and a server has the last version. Otherwise it compares everything.
func (e *Export) plan(ctx context.Context, s *session.Session) error {
	last := e.state.Head
	next := last
	next.Version = s.Root().Version
	next.KeepsLostFound = true
	next.Exclude = nil
	for _, pattern := range e.opts.Exclude {
		next.Exclude = append(next.Exclude, []byte(pattern))
	}
	sameView := last.KeepsLostFound && next.Version >= last.Version && trust.Epoch(next.Version) == trust.Epoch(last.Version) &&
		!e.excludesOthers() && len(e.state.Orders.Restore) == 0
	if sameView && next.Version == last.Version {
		return nil
	}

	prefix := string(e.state.Prefix)
	top, err := s.Tree().Lookup(ctx, prefix)
	if err != nil {
		return err
	} else if top.Kind != manifest.Dir {
		return fail.As(fail.ErrNotFound, "%q is a %s in version %d, not a folder", prefix, top.Kind, next.Version)
	}
	next.Tree = top.Tree
	next.Stamp = top.Stamp
	if prefix == "" {
		next.Stamp = s.Root().Stamp
	}
	if sameView && next.Tree == last.Tree {
		return e.change(func(s *state) { s.Head = next })
	}

	next.Seq++
	if sameView && !last.Ahead {
		err := e.logDiff(ctx, s, next)
		if incomplete, ok := errors.AsType[*fetch.IncompleteError](err); !ok || incomplete.Refusals == 0 {
			return err
		}
	}
	return e.logComparison(ctx, s, next)
}

// logDiff logs what has been published since the head, and the files that this gives a later time.
func (e *Export) logDiff(ctx context.Context, s *session.Session, next head) error {
	last := e.state.Head
	links, err := e.log.links(last.Links)
	if err != nil {
		return err
	}
	before := links.Times()
	diff := s.DiffStamps(ctx, last.Tree, next.Tree)
	changed, err := e.applyToLinks(links, diff)
	if err != nil {
		return err
	}
	if !changed {
		return e.appendWithLinkers(ctx, s, next, links, e.dated(diff, before, before))
	}

	next.Links = next.Seq
	if err := e.log.saveLinks(links, next.Links, last.Links); err != nil {
		return err
	}
	after := links.Times()
	redated := newPathSet(e.log.dir)
	defer redated.Close()
	for _, target := range laterTargets(links, before, after) {
		if err := e.addSubtree(ctx, s, redated, target); err != nil {
			return err
		}
	}
	return e.appendWithLinkers(ctx, s, next, links, e.dated(withKept(diff, redated), before, after))
}

// withKept adds to some changes, as unchanged, those paths of a set that they lack.
func withKept(changes iter.Seq2[manifest.Change, error], set pathSet) iter.Seq2[manifest.Change, error] {
	return manifest.MergeChanges(changes, asChanges(set.present), func(published, kept manifest.Change) manifest.Change {
		kept.Old = kept.New
		return cmp.Or(published, kept)
	})
}

// appendWithLinkers also logs each folder that has a symlink to a changed path or to another such folder,
// so that [Export.renewFolders] replaces it.
func (e *Export) appendWithLinkers(ctx context.Context, s *session.Session, next head, links symlinks.Set, changes iter.Seq2[manifest.Change, error]) error {
	linkers := newPathSet(e.log.dir)
	defer linkers.Close()
	byTarget := links.ByTarget()
	affected := byTarget[""]
	for c, err := range changes {
		if err != nil {
			return err
		}
		affected = append(affected, byTarget[c.Path]...)
	}
	for added := map[string]bool{"": true}; len(affected) > 0; affected = affected[1:] {
		link := affected[0]
		if added[manifest.Parent(link)] {
			continue
		}
		if err := e.addSubtree(ctx, s, linkers, link); err != nil {
			return err
		}
		for folder := manifest.Parent(link); !added[folder]; folder = manifest.Parent(folder) {
			added[folder] = true
			affected = append(affected, byTarget[folder]...)
		}
	}
	return e.appendToLog(ctx, s, next, withKept(changes, linkers))
}

// logComparison logs every difference between the log and a version.
func (e *Export) logComparison(ctx context.Context, s *session.Session, next head) error {
	last := e.state.Head
	version := s.DiffStamps(ctx, object.ID{}, next.Tree)
	links := symlinks.Set{}
	if _, err := e.applyToLinks(links, version); err != nil {
		return err
	}
	redate, err := e.risingTimes(ctx, s, version)
	if err != nil {
		return err
	}
	before, err := e.log.links(last.Links)
	if err != nil {
		return err
	}
	was := map[string]manifest.Entry{}
	for link := range before.All {
		was[link.Path] = link.Entry
	}
	for _, link := range slices.Collect(links.All) {
		links.Add(link.Path, redate(link.Path, was[link.Path], link.Entry))
	}
	next.Links = next.Seq
	if err := e.log.saveLinks(links, next.Links, last.Links); err != nil {
		return err
	}
	listing, err := e.log.net(0, last.Seq)
	if err != nil {
		return err
	}
	defer listing.Close()
	next.Compared, next.Ahead = next.Seq, false
	return e.appendToLog(ctx, s, next, func(yield func(manifest.Change, error) bool) {
		for c, err := range align(asChanges(listing.present), e.dated(version, nil, links.Times())) {
			c.New = redate(c.Path, c.Old, c.New)
			if !yield(c, err) {
				return
			}
		}
	})
}

// A dating gives a time to what a path has in a version, given what it has in the log.
type dating func(path string, was, now manifest.Entry) manifest.Entry

// risingTimes returns a version's dating.
// Servers date no file before the last recovery. Here that goes for each that is written anyway, and for the [redatable] ones.
func (e *Export) risingTimes(ctx context.Context, s *session.Session, version iter.Seq2[manifest.Change, error]) (_ dating, err error) {
	last, root := e.state.Head, s.Root()
	if trust.Epoch(root.Version) == 0 {
		return func(_ string, _, now manifest.Entry) manifest.Entry { return now }, nil
	}
	recoveredAt := cmp.Or(s.RecoveredAt(ctx), session.RecoveredBy(root))
	justRecovered := last.Seq > 0 && trust.Epoch(root.Version) > trust.Epoch(last.Version)
	var maxSize uint64
	if justRecovered {
		if maxSize, err = e.redateLimit(version); err != nil {
			return nil, err
		}
	}
	return func(path string, was, now manifest.Entry) manifest.Entry {
		switch {
		case now.Kind == manifest.Absent || now.Kind == manifest.Dir || e.state.Orders.withholds(now):
		case !was.Same(now), justRecovered && redatable(path, now, maxSize):
			now.Stamp = max(now.Stamp, recoveredAt, was.Stamp+1)
		case slices.Contains(e.state.Orders.Restore, now.Sum): // it may have been withheld at the recovery
			now.Stamp = max(now.Stamp, recoveredAt, was.Stamp)
		case root.Version < last.Version:
			now.Stamp = max(now.Stamp, min(was.Stamp, recoveredAt))
		default:
			now.Stamp = max(now.Stamp, was.Stamp)
		}
		return now
	}, nil
}

// appendToLog makes the entry that leads to a new head. A change's Old is as it was logged if the
// head has Compared set, and otherwise as it was published.
func (e *Export) appendToLog(ctx context.Context, s *session.Session, next head, changes iter.Seq2[manifest.Change, error]) error {
	compared := next.Compared == next.Seq
	filter := pathlist.Filter{Rules: e.rules}
	orders := e.state.Orders
	var unsafeLinks examples
	if next.Seq == 1 {
		next.Needed = 1
	}
	err := e.log.write(e.log.entryPath(next.Seq), func(add func(manifest.Item) error) error {
		for c, err := range changes {
			if err != nil {
				return err
			}
			was := c.Old
			if !compared {
				if was, _, err = exported(&filter, c.Path, c.Old); err != nil {
					return err
				}
			}
			now, unsafe, err := exported(&filter, c.Path, c.New)
			if err != nil {
				return err
			}
			next.Ahead = next.Ahead || (compared && now.Kind != manifest.Dir && now.Stamp > s.Root().Stamp)
			if unsafe {
				unsafeLinks.add(c.Path)
			}
			if orders.publishesAnew(now) {
				orders.Recheck = true
				// This fetches any lift, or the tree would lack a file that readers may have.
				if err := s.CheckOrders(ctx, now); err != nil && !errors.Is(err, fail.ErrTakenDown) {
					return err
				}
			}
			same := was.Same(now) && (now.Kind == manifest.Dir || was.Stamp == now.Stamp) && !slices.Contains(orders.Restore, now.Sum)
			if !same {
				next.Needed = next.Seq
			} else if now.Kind != manifest.Dir {
				continue
			}
			if err := add(manifest.Item{Path: c.Path, Entry: now}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if unsafeLinks.count > 0 {
		e.logger.Warn("left out symlinks that could lead out of the tree", "count", unsafeLinks.count, "first", unsafeLinks.first)
	}
	orders.Restore = nil
	return e.change(func(s *state) {
		s.Head = next
		s.Orders = orders
	})
}

// exported returns what the trees hold for a published entry, which is absent if it is excluded or unsafe.
func exported(filter *pathlist.Filter, path string, entry manifest.Entry) (_ manifest.Entry, unsafe bool, _ error) {
	if entry.Kind == manifest.Absent {
		return manifest.Entry{}, false, nil
	}
	excluded, err := filter.Excludes(path, entry.Kind == manifest.Dir)
	if err != nil {
		return manifest.Entry{}, false, err
	}
	if excluded {
		return manifest.Entry{}, false, nil
	}
	if entry.Kind == manifest.Symlink && !staysInside(path, entry.Target) {
		return manifest.Entry{}, true, nil
	}
	if entry.Kind == manifest.Dir {
		entry.Tree, entry.Size, entry.Count = object.ID{}, 0, 0
	}
	return entry, false, nil
}

// staysInside reports whether a symlink is sure to lead nowhere outside the tree, where a
// web server would follow it. A ".." after a name is not, since the name may be a symlink.
func staysInside(path, target string) bool {
	depth := strings.Count(path, "/")
	for name := range strings.SplitSeq(target, "/") {
		switch name {
		case "", ".":
		case "..":
			if depth == 0 {
				return false
			}
			depth--
		default:
			depth = 0
		}
	}
	return !strings.HasPrefix(target, "/")
}

// examples counts paths, and keeps the first few for a message.
type examples struct {
	count int
	first []string
}

func (x *examples) add(path string) {
	x.count++
	if len(x.first) < 10 {
		x.first = append(x.first, path)
	}
}
