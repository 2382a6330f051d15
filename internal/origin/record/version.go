package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"iter"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// A Version is the act that made one.
type Version struct {
	control.Act
	AllPaths iter.Seq2[control.Path, error] // in tree order
}

// FindVersion returns the act that made a version, or nil. It reads back only as far as that.
func FindVersion(ctx context.Context, s *store.Store, record state.Record, version uint64) (*Version, error) {
	for _, entry := range record.Pending {
		if entry.Version == version {
			return &Version{entry.Act, pathsOf(ctx, s, s.Nodes(), record, entry)}, nil
		}
	}
	passed := false
	for number := record.Segments; number > 0 && !passed; number-- {
		acts, err := actsOf(ctx, s, record, number)
		if err != nil {
			return nil, err
		}
		for _, act := range acts {
			if act.Version == version {
				return &act, nil
			}
			passed = passed || (act.Version != 0 && act.Version < version)
		}
	}
	return nil, nil
}

func actsOf(ctx context.Context, s *store.Store, record state.Record, number uint64) (acts []Version, _ error) {
	lines := readLines(segment(ctx, s, record, number))
	for l, err := range lines {
		if err != nil {
			return nil, err
		}
		if l.act != nil {
			acts = append(acts, Version{*l.act, pathsAt(lines, len(acts))})
		}
	}
	return acts, nil
}

// pathsAt yields the paths of the act that has so many before it.
func pathsAt(lines iter.Seq2[line, error], place int) iter.Seq2[control.Path, error] {
	return func(yield func(control.Path, error) bool) {
		acts := 0
		for l, err := range lines {
			if err != nil {
				yield("", err)
				return
			}
			if l.act != nil {
				acts++
				continue
			}
			if acts > place || (acts == place && !yield(l.path, nil)) {
				return
			}
		}
	}
}

// A line is an act, or else a path of the next one.
type line struct {
	act  *control.Act
	path control.Path
}

// readLines parses the segments that produce writes.
func readLines(produce func(io.Writer) error) iter.Seq2[line, error] {
	return func(yield func(line, error) bool) {
		text := pipe(produce)
		defer text.Close()
		lines := bufio.NewScanner(text)
		lines.Buffer(nil, maxLine)
		for lines.Scan() {
			if !yield(parseLine(lines.Bytes())) {
				return
			}
		}
		if err := lines.Err(); err != nil {
			yield(line{}, err)
		}
	}
}

func parseLine(text []byte) (l line, err error) {
	if path, isPath := bytes.CutPrefix(text, []byte(" ")); isPath {
		err = l.path.UnmarshalText(path)
	} else {
		err = json.Unmarshal(text, &l.act)
	}
	return l, err
}
