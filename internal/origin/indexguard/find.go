package indexguard

import (
	"context"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/object"
)

// Find returns the first real path that matches among those which a repository's next update rewrites:
// its indexes and their detached signatures. It returns "" if there is none.
func (g *Guard) Find(ctx context.Context, source Source, root object.ID, matches func(path string) bool) (string, error) {
	v, err := g.view(ctx, source, root)
	if err != nil {
		return "", err
	}
	for _, index := range v.indexes {
		if index.format == indexfile.Primary { // which is named for its hash
			continue
		}
		found, err := v.findIn(ctx, index, matches)
		if err != nil {
			return "", err
		}
		if found == "" {
			continue
		}
		if known, err := v.summarize(ctx, index); known.recognized || err != nil {
			return found, err
		}
	}
	return "", nil
}

func (v view) findIn(ctx context.Context, index *index, matches func(path string) bool) (string, error) {
	for _, f := range index.forms {
		if matches(f.Path) {
			return f.Path, nil
		}
		if name := indexfile.SignatureOf(index.format, f.readAt); name != "" {
			signature, err := resolve(ctx, v.tree(), name)
			if err != nil || (signature.Path != "" && matches(signature.Path)) {
				return signature.Path, err
			}
		}
	}
	return "", nil
}
