package stage

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// Changes yields what a stage's revisions come to, in tree order: for each path, what the head must hold, and what
// it holds after the last. Old's stamp is the latest that the head's entry may have, or 0 for any. Memory is bounded.
func (o Objects) Changes(ctx context.Context, stage state.Stage) commit.Changes {
	return o.changesWhere(ctx, stage, func(history) bool { return true })
}

// BorrowedFiles yields those of the changes whose files another stage may have had under embargo first.
func (o Objects) BorrowedFiles(ctx context.Context, stage state.Stage) commit.Changes {
	return o.changesWhere(ctx, stage, func(h history) bool { return h.borrowed })
}

// OwnFiles yields those that bring any other file.
func (o Objects) OwnFiles(ctx context.Context, stage state.Stage) commit.Changes {
	return o.changesWhere(ctx, stage, func(h history) bool { return !h.borrowed && h.New.Kind == manifest.File })
}

func (o Objects) changesWhere(ctx context.Context, stage state.Stage, wanted func(history) bool) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for h, err := range o.histories(ctx, stage) {
			if ((h.Held && wanted(h)) || err != nil) && !yield(h.Change, err) {
				return
			}
		}
	}
}

// histories yields one for each path that any revision names, in tree order.
func (o Objects) histories(ctx context.Context, stage state.Stage) iter.Seq2[history, error] {
	return func(yield func(history, error) bool) {
		sorter := spill.New(o.Scratch)
		defer sorter.Close()
		if err := o.sortSteps(ctx, stage, sorter); err != nil {
			yield(history{}, err)
			return
		}
		var h history
		in := bufio.NewReader(nil)
		for pair, err := range sorter.All() {
			var s step
			var index uint64
			if err == nil {
				in.Reset(bytes.NewReader(pair.Value))
				s, index, err = readSorted(in)
			}
			if err != nil {
				yield(history{}, err)
				return
			}
			if s.Path != h.Path {
				if h.Path != "" && !yield(h, nil) {
					return
				}
				h = history{}
			}
			h.add(s, stage.Revisions[index], stage)
		}
		if h.Path != "" {
			yield(h, nil)
		}
	}
}

// sortSteps gives each step with the index of its revision.
func (o Objects) sortSteps(ctx context.Context, stage state.Stage, into *spill.Sorter) error {
	var encoded []byte
	for i, r := range stage.Revisions {
		err := o.steps(ctx, stage.Tree, r.Number, func(s step) error {
			encoded = binary.AppendUvarint(encoded[:0], uint64(i))
			encoded = appendFacts(manifest.AppendChange(encoded, s.Change), s)
			return into.Add(inTreeOrder(s.Path), encoded)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func readSorted(in *bufio.Reader) (_ step, index uint64, err error) {
	if index, err = binary.ReadUvarint(in); err != nil {
		return step{}, 0, err
	}
	c, err := manifest.ReadChange(in)
	if err != nil {
		return step{}, 0, err
	}
	s, err := readFacts(in, c)
	return s, index, err
}

func inTreeOrder(path string) []byte { return []byte(strings.ReplaceAll(path, "/", "\x00")) }
