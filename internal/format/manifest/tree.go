package manifest

import (
	"context"
	"errors"
	"iter"
	"sort"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// MaxSymlinks is how many symlinks one path may lead through, as on Linux.
const MaxSymlinks = 40

// Tree reads one file tree. The path "" is its root directory.
type Tree struct {
	Nodes Loader
	Root  object.ID // zero for the empty tree
}

// NoPathError is a path that verified manifests prove absent. It is a
// [fail.ErrNotFound] that, unlike an object missing from a store, is an answer.
type NoPathError struct{ Path, Reason string }

func (e *NoPathError) Error() string { return strconv.Quote(e.Path) + ": " + e.Reason }
func (e *NoPathError) Unwrap() error { return fail.ErrNotFound }

// NoSuchPath is the error for a path that names something which its directory lacks.
func NoSuchPath(path string) error { return &NoPathError{path, "no such file or directory"} }

// Lookup returns the entry at path, following no symlink. The root's entry has
// only its Kind and Tree.
func (t Tree) Lookup(ctx context.Context, path string) (Entry, error) {
	e, err := t.Find(ctx, path)
	if err != nil {
		return e, err
	}
	if e.Kind == Absent {
		return e, NoSuchPath(path)
	}
	return e, nil
}

// Find is Lookup with an Absent entry in place of the error.
func (t Tree) Find(ctx context.Context, path string) (e Entry, err error) {
	e = Entry{Kind: Dir, Tree: t.Root}
	if path == "" {
		return e, nil
	}
	for name := range strings.SplitSeq(path, "/") {
		if e, err = t.Child(ctx, e, name); err != nil {
			break
		}
	}
	return e, err
}

// Folder returns the top node of the directory at path. It is zero if that is
// empty, or if the path holds no directory.
func (t Tree) Folder(ctx context.Context, path string) (object.ID, error) {
	e, err := t.Find(ctx, path)
	return e.subtree(), err
}

// Child returns the entry called name in dir, or an Absent one.
func (t Tree) Child(ctx context.Context, dir Entry, name string) (Entry, error) {
	id := dir.subtree()
	height := anyHeight
	for !id.IsZero() {
		step, err := t.search(ctx, id, name)
		if err == nil {
			err = checkPlace(id, !step.ChunkList, step.Height, height)
		}
		if err != nil {
			return Entry{}, err
		}
		if step.Height == 0 {
			return step.Entry, nil
		}
		id = step.Next
		height = step.Height - 1
	}
	return Entry{}, nil
}

func (t Tree) search(ctx context.Context, id object.ID, name string) (Step, error) {
	if err := ctx.Err(); err != nil {
		return Step{}, err
	}
	if nodes, ok := t.Nodes.(Searcher); ok {
		return nodes.Search(ctx, id, name)
	}
	n, err := t.Nodes.Load(ctx, id)
	if err != nil {
		return Step{}, err
	}
	return n.Search(name), nil
}

// Step is what one node says of a name.
type Step struct {
	ChunkList bool      // as in the node, and then nothing else counts
	Height    int       // the node's
	Next      object.ID // the node to search next, if this is no leaf
	Entry     Entry     // a leaf's, or Absent
}

// Search looks for a name in the node.
func (n *Node) Search(name string) Step {
	step := Step{ChunkList: n.ChunkList, Height: n.Height}
	if n.Height > 0 && !n.ChunkList {
		step.Next = n.Links[n.linkFor(name)].ID
	} else if i, ok := sort.Find(len(n.Entries), func(i int) int { return strings.Compare(name, n.Entries[i].Name) }); ok {
		step.Entry = n.Entries[i]
	}
	return step
}

// linkFor returns the index of the link under which name belongs.
func (n *Node) linkFor(name string) int {
	return max(0, sort.Search(len(n.Links), func(i int) bool { return n.Links[i].First > name })-1)
}

// Resolve follows path as a file system would, symlinks included, and returns
// the entry and its real path. Whatever leads outside the tree does not exist.
// The entry's stamp is raised to that of any symlink on the way, since pointing
// a link elsewhere changes what the path reads as.
func (t Tree) Resolve(ctx context.Context, path string) (string, Entry, error) {
	return t.ResolveAvoiding(ctx, path, nil)
}

// ResolveAvoiding is [Tree.Resolve] in a tree without the paths that hidden reports, if that is set.
func (t Tree) ResolveAvoiding(ctx context.Context, path string, hidden func(string) bool) (string, Entry, error) {
	trail := append(make([]Entry, 0, 8), Entry{Kind: Dir, Tree: t.Root})
	links := 0
	linkStamp := int64(0)
	entered := 0 // folders on the trail since the last symlink
	rest := path
	for more := true; more; {
		var name string
		name, rest, more = strings.Cut(rest, "/")
		here := trail[len(trail)-1]
		switch {
		case here.Kind != Dir:
			return "", Entry{}, &NoPathError{path, "not a directory"}
		case name == "" || name == ".":
			continue
		case name == ".." && len(trail) == 1:
			return "", Entry{}, &NoPathError{path, "leads outside the tree"}
		case name == "..":
			if entered > 0 { // its name may have been a symlink, from which ".." led elsewhere
				linkStamp = max(linkStamp, here.Stamp)
				entered--
			}
			trail = trail[:len(trail)-1]
			continue
		case hidden != nil && hidden(Join(pathOfTrail(trail), name)):
			return "", Entry{}, NoSuchPath(path)
		}
		e, err := t.Child(ctx, here, name)
		switch {
		case err != nil:
			return "", Entry{}, err
		case e.Kind == Absent:
			return "", Entry{}, NoSuchPath(path)
		case e.Kind != Symlink:
			trail = append(trail, e)
			entered++
		case e.Target[0] == '/':
			return "", Entry{}, &NoPathError{path, "leads outside the tree"}
		case links == MaxSymlinks:
			return "", Entry{}, &NoPathError{path, "too many levels of symbolic links"}
		default:
			if more {
				rest = "/" + rest
			}
			rest = e.Target + rest
			more = true
			links++
			entered = 0
			linkStamp = max(linkStamp, e.Stamp)
		}
	}
	found := trail[len(trail)-1]
	found.Stamp = max(found.Stamp, linkStamp)
	return pathOfTrail(trail), found, nil
}

// List yields the entries of dir whose names sort after the given one.
func (t Tree) List(ctx context.Context, dir Entry, after string) iter.Seq2[Entry, error] {
	return sequence(func(emit func(Entry) error) error {
		return t.list(ctx, dir.subtree(), anyHeight, after, emit)
	})
}

func (t Tree) list(ctx context.Context, id object.ID, height int, after string, emit func(Entry) error) error {
	if id.IsZero() {
		return nil
	}
	n, err := load(ctx, t.Nodes, id, false, height)
	if err != nil {
		return err
	}
	for _, link := range n.Links[n.linkFor(after):] {
		if err := t.list(ctx, link.ID, n.Height-1, after, emit); err != nil {
			return err
		}
	}
	for _, e := range n.Entries {
		if e.Name > after {
			if err := emit(e); err != nil {
				return err
			}
		}
	}
	return nil
}

// Walk yields everything beneath path, in tree order.
func (t Tree) Walk(ctx context.Context, path string) iter.Seq2[Item, error] {
	return sequence(func(emit func(Item) error) error {
		dir, err := t.Lookup(ctx, path)
		if err != nil {
			return err
		}
		return t.walk(ctx, Item{path, dir}, emit)
	})
}

func (t Tree) walk(ctx context.Context, dir Item, emit func(Item) error) error {
	return t.list(ctx, dir.subtree(), anyHeight, "", func(e Entry) error {
		item := Item{Join(dir.Path, e.Name), e}
		if err := emit(item); err != nil {
			return err
		}
		if e.Kind != Dir {
			return nil
		}
		return t.walk(ctx, item, emit)
	})
}

var errStopped = errors.New("the consumer stopped")

// sequence turns a recursive producer into an iterator that ends with the
// producer's error, if any.
func sequence[T any](produce func(emit func(T) error) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		err := produce(func(value T) error {
			if !yield(value, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			var zero T
			yield(zero, err)
		}
	}
}

// pathOfTrail joins the names of the entries that lead down from the root.
func pathOfTrail(trail []Entry) string {
	names := make([]string, 0, 8)
	for _, e := range trail[1:] {
		names = append(names, e.Name)
	}
	return strings.Join(names, "/")
}
