package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

// EachPath visits a path once for each act that names it. It reports whether
// those acts begin with the first version, and none has lost its paths.
func EachPath(ctx context.Context, s *store.Store, record state.Record, visit func(path string)) (complete bool, _ error) {
	tree := manifest.Tree{Nodes: s.Nodes(), Root: record.Tree}
	all := pipe(func(w io.Writer) error {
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
	defer all.Close()
	lines := bufio.NewScanner(all)
	lines.Buffer(nil, maxLine)
	for lines.Scan() {
		if text, isPath := bytes.CutPrefix(lines.Bytes(), []byte(" ")); isPath {
			var path control.Path
			if err := path.UnmarshalText(text); err != nil {
				return false, err
			}
			visit(string(path))
			continue
		}
		var act control.Act
		if err := json.Unmarshal(lines.Bytes(), &act); err != nil || act.PathsUnknown {
			return false, err
		}
		complete = complete || act.Version == 1
	}
	return complete, lines.Err()
}
