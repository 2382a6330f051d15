package lag

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// Packages is a real index that every publish edits and compresses again.
type Packages struct {
	File     string // a plain Packages file; empty for none
	Compress string // a shell command, from standard input to standard output
}

// files returns what the index adds to a publish.
func (o Packages) files(ctx context.Context, p Publish) ([]standin.File, error) {
	if o.File == "" {
		return nil, nil
	}
	original, err := os.ReadFile(o.File)
	if err != nil {
		return nil, err
	}
	edited, err := p.After.Tree().EditPackages(original)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.File, err)
	}
	compressed, err := process.Command{Path: "sh", Args: []string{"-c", o.Compress}, Stdin: bytes.NewReader(edited)}.Output(ctx)
	return standin.PackagesFiles([]byte(compressed)), err
}
