package session

import (
	"context"
	"iter"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session/download"
)

// Download writes items of the version beneath dir, as [download.Write] does.
func (s *Session) Download(ctx context.Context, dir string, items iter.Seq2[manifest.Item, error], hooks download.Hooks) error {
	return download.Write(s.reader.timed(ctx), downloadSource{s}, dir, items, hooks)
}

// downloadSource is a session as a [download.Source].
type downloadSource struct{ *Session }

func (s downloadSource) Guard(ctx context.Context, items []manifest.Item, write func() error) error {
	return s.unlessTakenDown(ctx, items, write)
}

func (s downloadSource) Begin(ctx context.Context, file manifest.Item) { s.rebuild(ctx, file) }
func (s downloadSource) End(ctx context.Context, file manifest.Item)   { s.saveList(ctx, file) }

func (s downloadSource) Read(ctx context.Context, ranges []download.Range, fill func(int, []byte, uint64) error) error {
	pieces, owners, err := s.piecesOf(ctx, ranges)
	if err != nil {
		return err
	}
	if pieces, owners, err = fillFromEarlier(ranges, pieces, owners, fill); err != nil {
		return err
	}
	deliver := func(i int, content []byte) error { return fill(owners[i], content, pieces[i].Offset) }
	remote, runs := s.plan(pieces)
	if err := s.fetchPieces(ctx, remote, func(i int, o object.Object) error { return deliver(i, o.Plain) }); err != nil {
		return err
	}
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	for _, r := range runs {
		content := buffer[:]
		if err := s.readRun(ctx, r, content); err != nil {
			return err
		}
		for _, p := range r {
			if err := deliver(p.index, content[:p.Size]); err != nil {
				return err
			}
			content = content[p.Size:]
		}
	}
	return nil
}

// fillFromEarlier delivers the pieces that an earlier download has left whole, and returns the others.
func fillFromEarlier(ranges []download.Range, pieces []piece, owners []int, fill func(int, []byte, uint64) error) ([]piece, []int, error) {
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	lacking := 0
	for i, p := range pieces {
		if earlier := ranges[owners[i]].Earlier; earlier != nil {
			content := buffer[:p.Size]
			if n, _ := earlier.ReadAt(content, int64(p.Offset)); object.Sum(content[:n]) == p.ID {
				if err := fill(owners[i], content, p.Offset); err != nil {
					return nil, nil, err
				}
				continue
			}
		}
		pieces[lacking], owners[lacking] = p, owners[i]
		lacking++
	}
	return pieces[:lacking], owners[:lacking], nil
}

// piecesOf lists the chunks of some ranges, and for each the index of its range.
func (s downloadSource) piecesOf(ctx context.Context, ranges []download.Range) (pieces []piece, owners []int, err error) {
	spans := make([]span, len(ranges))
	for i, r := range ranges {
		spans[i] = span{r.File, r.From, r.To}
	}
	if err := s.loadLists(ctx, spans); err != nil {
		return nil, nil, err
	}
	for i, sp := range spans {
		more, err := s.pieces(ctx, sp)
		if err != nil {
			return nil, nil, err
		}
		for _, piece := range more {
			if piece.Offset >= sp.from { // else the range before has it
				pieces = append(pieces, piece)
				owners = append(owners, i)
			}
		}
	}
	return pieces, owners, nil
}
