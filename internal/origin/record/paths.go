package record

import (
	"context"
	"io"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

// EachPath visits a path once for each act that names it. It reports whether
// those acts begin with the first version, and none has lost its paths.
func EachPath(ctx context.Context, s *store.Store, record state.Record, visit func(path string)) (complete bool, _ error) {
	tree := manifest.Tree{Nodes: s.Nodes(), Root: record.Tree}
	all := readLines(func(w io.Writer) error {
		for number := range record.Segments {
			file, err := tree.Lookup(ctx, segmentName(number+1))
			if err == nil {
				err = copyFile(ctx, w, s, file)
			}
			if err != nil {
				return err
			}
		}
		return write(ctx, w, s.Nodes(), record.Pending)
	})
	for l, err := range all {
		switch {
		case err != nil:
			return false, err
		case l.act == nil:
			visit(string(l.path))
		case l.act.PathsUnknown:
			return false, nil
		case l.act.Version == 1:
			complete = true
		}
	}
	return complete, nil
}
