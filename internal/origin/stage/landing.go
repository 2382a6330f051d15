package stage

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// writeReliance stores what a request relies on beyond its own paths. Each file may be absent.
func (r *Revision) writeReliance(ctx context.Context, effect Effect, put func(object.Object) error) error {
	request := effect.Asked
	condition, err := request.ConditionOn(ctx, effect.Head.Tree)
	if err != nil {
		return err
	}
	if condition != nil {
		r.condition, err = buildFile(func(w io.Writer) error { return json.NewEncoder(w).Encode(condition) }, put)
		if err != nil {
			return err
		}
	}
	if request.Expansion == nil {
		return nil
	}
	r.copies, err = buildFile(func(w io.Writer) error {
		out := bufio.NewWriter(w)
		err := request.EachCopied(ctx, func(c commit.Copied) error {
			_, err := out.Write(appendCopied(out.AvailableBuffer(), c))
			return err
		})
		if err != nil {
			return err
		}
		return out.Flush()
	}, put)
	return err
}

func appendCopied(dst []byte, c commit.Copied) []byte {
	dst = manifest.AppendChange(dst, manifest.Change{Path: c.Source.Path, Old: c.Source.Entry})
	return manifest.AppendChange(dst, manifest.Change{Path: c.Dest})
}

func readCopied(in *bufio.Reader) (commit.Copied, error) {
	source, err := manifest.ReadChange(in)
	if err != nil {
		return commit.Copied{}, err
	}
	dest, err := manifest.ReadChange(in)
	return commit.Copied{Source: manifest.Item{Path: source.Path, Entry: source.Old}, Dest: dest.Path}, err
}

// A Landing is some revisions of a stage as the rules read them. It is not safe for concurrent use.
type Landing interface {
	commit.Stage
	// ReadLater takes in the revisions that follow, and reports whether one that it hadn't read takes out a file that lands.
	ReadLater(ctx context.Context, now state.Stage) (takesOut bool, _ error)
	// ReadThrough returns the last revision that it has taken in.
	ReadThrough() uint64
	// ReadPast takes in the versions since the stage began, and reports whether one that it hadn't read may have reverted a path that lands.
	// It calls versions only if the audit log has lost some, or the stage is older than a recovery.
	ReadPast(ctx context.Context, now state.Record, versions func() Versions) (reverted bool, _ error)
}

// Landing returns the one that lands a stage's revisions.
func (o Objects) Landing(stage state.Stage) Landing {
	return &landing{objects: o, stage: stage, takenOut: map[pathHash]commit.TakeOut{}, readThrough: stage.Last, past: newPast(o, stage)}
}

type landing struct {
	objects Objects
	stage   state.Stage
	// named takes about 60 bytes a path, and is nil until it is first needed.
	named map[pathHash]commit.Naming
	// takenOut has the last revision, up to readThrough, that takes out each file that lands.
	takenOut    map[pathHash]commit.TakeOut
	readThrough uint64

	past *past
	// yielded is the history of the change that was yielded last.
	yielded history
}

func (l *landing) Changes(ctx context.Context) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for h, err := range l.objects.histories(ctx, l.stage) {
			if l.yielded = l.past.settle(h); (h.Held || err != nil) && !yield(l.yielded.Change, err) {
				return
			}
		}
	}
}

func (l *landing) Unseen() commit.Unseen { return l.past.unseenBy(l.yielded) }

func (l *landing) ReadThrough() uint64 { return l.readThrough }

func (l *landing) ReadPast(ctx context.Context, now state.Record, versions func() Versions) (reverted bool, _ error) {
	isFirst, read := !l.past.isRead, l.past.through
	if err := l.past.read(ctx, now, versions); err != nil || isFirst || l.past.lastReverted <= read {
		return isFirst || l.past.lost.version > read, err
	}
	if err := l.readNames(ctx); err != nil {
		return false, err
	}
	for path, revert := range l.past.reverted {
		if revert.version > read && l.named[path].Held {
			return true, nil
		}
	}
	return l.past.lost.version > read, nil
}

func (l *landing) Conditions(ctx context.Context) iter.Seq2[commit.Condition, error] {
	return readEach(ctx, l, conditionsDir, func(in *bufio.Reader, revision uint64) (commit.Condition, error) {
		c := commit.Condition{Revision: revision}
		c.EarlierEnded = l.stage.Revisions[0].Number != l.stage.Opened || revision < l.stage.ValidFrom
		line, err := in.ReadBytes('\n')
		if err != nil {
			return c, err
		}
		err = json.Unmarshal(line, &c)
		return c, err
	})
}

func (l *landing) Copies(ctx context.Context) iter.Seq2[commit.Copied, error] {
	return readEach(ctx, l, copiesDir, func(in *bufio.Reader, revision uint64) (commit.Copied, error) {
		c, err := readCopied(in)
		c.Revision = revision
		return c, err
	})
}

// readEach yields the records of the revisions' files in one folder, from the newest revision back.
func readEach[T any](ctx context.Context, l *landing, folder string, read func(*bufio.Reader, uint64) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		readFile := func(revision uint64) (more bool) {
			file, err := l.objects.find(ctx, l.stage.Tree, folder, revision)
			if err != nil {
				return yield(*new(T), err)
			}
			if file.Size == 0 {
				return true
			}
			for record, err := range control.Stream(l.objects.open(ctx, file), func(in *bufio.Reader) (T, error) { return read(in, revision) }) {
				if !yield(record, err) {
					return false
				}
			}
			return true
		}
		for _, r := range slices.Backward(l.stage.Revisions) {
			if !readFile(r.Number) {
				return
			}
		}
	}
}

func (l *landing) Naming(ctx context.Context, path string) (commit.Naming, error) {
	err := l.readNames(ctx)
	return l.named[hashOf(path)], err
}

func (l *landing) readNames(ctx context.Context) error {
	if l.named != nil {
		return nil
	}
	named := map[pathHash]commit.Naming{}
	for h, err := range l.objects.histories(ctx, l.stage) {
		if err != nil {
			return err
		}
		named[hashOf(h.Path)] = h.Naming
	}
	l.named = named
	return nil
}

func (l *landing) TakenOutLater(path string) commit.TakeOut { return l.takenOut[hashOf(path)] }

func (l *landing) ReadLater(ctx context.Context, now state.Stage) (found bool, _ error) {
	for _, r := range now.Revisions {
		if r.Number <= l.readThrough {
			continue
		}
		err := l.objects.steps(ctx, now.Tree, r.Number, func(s step) error {
			if s.Old.Kind == manifest.Dir || (!s.mayTakeOut() && !s.has(takesOut)) {
				return nil
			}
			named, err := l.Naming(ctx, s.Path)
			if named.Held {
				declared := s.has(takesOut) || l.TakenOutLater(s.Path).Declared
				l.takenOut[hashOf(s.Path)], found = commit.TakeOut{Revision: r.Number, Declared: declared}, true
			}
			return err
		})
		if err != nil {
			return false, err
		}
		l.readThrough = r.Number
	}
	return found, nil
}
