package record

import (
	"context"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// Hashed is an act with a hash of each of its paths.
type Hashed[H any] struct {
	control.Act
	AllPaths iter.Seq2[H, error]
}

// BackwardWithPaths yields every act, newest first, whether or not it made a version. It reads each segment once, and holds that one's hashes.
func BackwardWithPaths[H any](ctx context.Context, s *store.Store, record state.Record, hash func(path string) H) iter.Seq2[Hashed[H], error] {
	return func(yield func(Hashed[H], error) bool) {
		for _, entry := range slices.Backward(record.Pending) {
			paths := func(yield func(H, error) bool) {
				pathsOf(ctx, s, s.Nodes(), record, entry)(func(path control.Path, err error) bool { return yield(hash(string(path)), err) })
			}
			if !yield(Hashed[H]{entry.Act, paths}, nil) {
				return
			}
		}
		for number := record.Segments; number > 0; number-- {
			acts, err := hashedActs(readLines(segment(ctx, s, record, number)), hash)
			if err != nil {
				yield(Hashed[H]{}, err)
				return
			}
			for _, act := range slices.Backward(acts) {
				if !yield(act, nil) {
					return
				}
			}
		}
	}
}

func hashedActs[H any](lines iter.Seq2[line, error], hash func(path string) H) (acts []Hashed[H], _ error) {
	var gathered []H
	for l, err := range lines {
		if err != nil {
			return nil, err
		}
		if l.act == nil {
			gathered = append(gathered, hash(string(l.path)))
			continue
		}
		own := gathered
		gathered = nil
		acts = append(acts, Hashed[H]{*l.act, func(yield func(H, error) bool) {
			slices.Values(own)(func(path H) bool { return yield(path, nil) })
		}})
	}
	return acts, nil
}
