package indexguard

import (
	"context"
	"path"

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
	f := v.finder(ctx)
	for m := range v.beneath("") {
		if len(m.indexes) == 0 {
			continue
		}
		i := m.indexes[0] // an rpm list, which comes later, is named for its hash
		found, err := f.findIn(i, matches)
		if err != nil {
			return "", err
		}
		if found == "" {
			continue
		}
		if known, err := v.summarize(ctx, i); err != nil || known.Recognized {
			return found, err
		}
	}
	return "", nil
}

func (f *finder) findIn(i *index, matches func(path string) bool) (string, error) {
	if matches(i.file.Path) {
		return i.file.Path, nil
	}
	if name := indexfile.SignatureOf(i.format, i.At); name != "" {
		signature, err := f.follow(name)
		if err != nil || (signature.Path != "" && matches(signature.Path)) {
			return signature.Path, err
		}
	}
	return "", nil
}

// Recognizes reports whether a real path of the second tree is an index whose names [Step.CheckNames] judges.
func (s *Step) Recognizes(ctx context.Context, file string) (bool, error) {
	for _, owner := range []string{file, path.Join(path.Dir(file), "repomd.xml")} {
		m := s.after.mark(owner)
		if m == nil {
			continue
		}
		for _, i := range m.indexes {
			if i.file.Path == file {
				known, err := s.after.summarize(ctx, i)
				return err == nil && known.Recognized, err
			}
		}
	}
	return false, nil
}
