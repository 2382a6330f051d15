package indexguard

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A content is a file's bytes, read as one format. It goes by their top object, since the SHA-256 that a publisher claims may be unchecked.
type content struct {
	format indexfile.Format
	top    object.ID
}

func contentOf(format indexfile.Format, file manifest.Entry) content {
	ref, _ := file.Ref()
	return content{format, ref.ID}
}

// A listKey is what a list names. An index's forms should all name the same, and are then kept once.
type listKey struct {
	digest indexfile.Name
	way    way
	isSet  bool
}

// isWithdrawn looks again before it says so, since a catalog doesn't follow stamps.
func (v view) isWithdrawn(ctx context.Context, file *manifest.Item) bool {
	if !v.Withdrawn(file.Entry) {
		return false
	}
	now, err := v.tree().Find(ctx, file.Path)
	return err != nil || v.Withdrawn(now)
}

// summarize reads an index only if it has to.
func (v view) summarize(ctx context.Context, i *index) (*summary, error) {
	if v.isWithdrawn(ctx, i.file) {
		return withdrawn, nil
	}
	if known, found := v.knownSummary(i.content()); found {
		return known, nil
	}
	return v.readSummary(ctx, i, nil)
}

func (v view) readSummary(ctx context.Context, i *index, earlier []*index) (known *summary, _ error) {
	err := v.withList(ctx, i, earlier, func(s *summary, _ *indexfile.List, _ *indexfile.Meter) error {
		known = s
		return nil
	})
	return known, err
}

// withList lends an index's list, which is empty if the file can't be read or has been taken down. It takes what it can
// from the first of some earlier versions that is in memory. use runs as a task of the [budget], so it may read no other index.
func (v view) withList(ctx context.Context, i *index, earlier []*index, use func(*summary, *indexfile.List, *indexfile.Meter) error) error {
	expected := 4 * int(min(i.file.Size, 4<<20))
	for _, version := range append([]*index{i}, earlier...) {
		if known, found := v.summaries.get(version.content()); found {
			expected = known.Memory + known.Memory/16
			break
		}
	}
	return v.budget.run(ctx, v.Key, expected, func(meter *indexfile.Meter) error {
		known, list, err := v.read(ctx, i, earlier, meter)
		if err != nil {
			return err
		}
		if err = use(known, list, meter); errors.Is(err, indexfile.ErrTooMany) {
			return unreadable(i.At, &summary{Problem: err.Error()})
		}
		return err
	})
}

func (g *Guard) knownList(i *index) (*summary, *indexfile.List) {
	known, found := g.summaries.get(i.content())
	if !found {
		return nil, nil
	}
	if known.Problem != "" {
		return known, &indexfile.List{}
	}
	list, _ := g.lists.get(known.list)
	return known, list
}

func (v view) read(ctx context.Context, i *index, earlier []*index, meter *indexfile.Meter) (*summary, *indexfile.List, error) {
	if v.isWithdrawn(ctx, i.file) {
		return withdrawn, &indexfile.List{}, nil
	}
	unlock, err := v.parsing.Lock(ctx, i.content())
	if err != nil {
		return nil, nil, err
	}
	defer unlock()
	if known, list := v.knownList(i); list != nil {
		return known, list, meter.Take(list.Bytes())
	}
	var last *indexfile.List
	for _, version := range earlier {
		if _, last = v.knownList(version); last != nil {
			break
		}
	}
	var forms []*index
	if i.file.Size > chunkedFile {
		if forms, err = v.finder(ctx).formsOf(i); err != nil {
			return nil, nil, err
		}
	}
	file := v.open(ctx, i.file.Entry)
	defer file.stop()
	p := file.parse(i, len(forms) > 1, last, meter)
	if file.err != nil && ctx.Err() == nil {
		return nil, nil, &UnavailableError{Path: i.At, Err: file.err}
	}
	known, list, err := v.keep(ctx, i, p, meter)
	if err == nil && known.isShelved {
		if v.Unsent {
			earlier = []*index{i}
		}
		for _, spare := range earlier {
			v.shelf.markSpare(spare.content())
		}
	}
	return known, list, err
}

// keep remembers what a file has been found to hold, unless its reading was interrupted.
func (v view) keep(ctx context.Context, i *index, p parsed, meter *indexfile.Meter) (*summary, *indexfile.List, error) {
	s, err := newSummary(i.format, p.List, p.problem, meter)
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	if errors.Is(err, errNoRoom) {
		return nil, nil, err
	}
	if err != nil { // it is too large, which no name excuses
		p.List, p.undecoded = &indexfile.List{}, true
		s = &summary{Recognized: s.Recognized, Problem: err.Error()}
	}
	s.Compression, s.Undecoded, s.Memory, s.list = p.compression, p.undecoded, meter.Used(), listKey{p.Digest(), p.way, true}
	if s.Problem != "" {
		s.Memory = 0
	} else if meter.IsSlow() || p.Bytes() > 2*entryBytes { // the smallest are as soon read again
		v.lists.add(s.list, p.List)
	}
	return v.remember(i.content(), *s, meter.IsSlow()), p.List, nil
}

// ReadText lends any file's decompressed text, within the budget. It may call read again, after a text that ended in an error.
func (g *Guard) ReadText(ctx context.Context, source Source, file manifest.Entry, read func(*indexfile.Plain)) error {
	return g.budget.run(ctx, source.Key, 0, func(meter *indexfile.Meter) error {
		content := source.open(ctx, file)
		defer content.stop()
		read(indexfile.Open(content, meter))
		return ctx.Err()
	})
}

// mayRead fails unless the request's own store gives a file's top object. The caches don't know who may see what.
func (v view) mayRead(ctx context.Context, i *index) (err error) {
	if ref, hasContent := i.file.Ref(); ref.Node {
		_, err = v.Files.Load(ctx, ref.ID)
	} else if hasContent {
		_, err = v.Files.Get(ctx, ref.ID)
	}
	if err != nil && ctx.Err() == nil && !v.isWithdrawn(ctx, i.file) {
		return &UnavailableError{Path: i.At, Err: err}
	}
	return ctx.Err()
}

// readAhead parses an index unless its summary is known.
func (v view) readAhead(ctx context.Context, i *index, earlier []*index) error {
	if _, found := v.knownSummary(i.content()); found {
		return nil
	}
	_, err := v.readSummary(ctx, i, earlier)
	return err
}

// copyOf returns an index of the tree that names the same files, wherever it lies, or nil.
func (v view) copyOf(ctx context.Context, i *index) *index {
	for path := range v.labelled(i.label()) {
		m := v.mark(path)
		if at := slices.IndexFunc(m.indexes, i.sameAs); at >= 0 && !v.isWithdrawn(ctx, m.end) {
			return m.indexes[at]
		}
	}
	return nil
}
