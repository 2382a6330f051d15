package bench

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// stuck is a tool whose mirror is the first tree, whatever is published.
type stuck struct{ rsync }

func (s *stuck) copyTree(ctx context.Context) (cost, error) {
	return timed(func() error { return standin.WriteDir(ctx, s.storeDir(), s.Tree.Tree().All()) })
}

func (*stuck) update(context.Context, change) (cost, error) { return cost{took: 1}, nil }
func (*stuck) scan(context.Context) (cost, error)           { return cost{took: 1}, nil }

func TestAStaleMirrorGetsNoFigure(t *testing.T) {
	var out strings.Builder
	o := Options{Rows: []string{"copy", "scan"}, Repeat: 1, Scratch: t.TempDir(), Out: &out,
		Tree: standin.State{Seed: 1, Files: 100, Bytes: 100_000, IndexSize: 1000}}
	b := &bench{Options: o, source: newSource(o), dir: t.TempDir()}
	err := b.compare(t.Context(), &stuck{rsync{b}})
	if err == nil || !strings.Contains(err.Error(), "is wrong") || strings.Contains(out.String(), "scan") {
		t.Fatalf("got %v after:\n%s", err, &out)
	}

	// The next tool starts from the first tree again.
	if err := b.source.rewind(t.Context()); err != nil {
		t.Fatal(err)
	}
	serial, _ := os.ReadFile(filepath.Join(b.source.dir, standin.SerialPath))
	if _, err := standin.CheckDir(t.Context(), b.source.dir); err != nil || string(serial) != o.Tree.String() {
		t.Fatalf("after rewinding: %q, %v", serial, err)
	}
}
