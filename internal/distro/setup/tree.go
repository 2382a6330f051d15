package setup

import (
	"context"
	"errors"
	"io"
	"path"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
)

// tree is the version that a request is checked against.
type tree struct{ *session.Session }

// need fails unless there is something at a path. The advice says what to change.
func (t tree) need(ctx context.Context, path, advice string) error {
	_, err := t.Resolve(ctx, path)
	if errors.Is(err, fail.ErrNotFound) {
		return fail.As(fail.ErrNotFound, "the repository has no %q: %s", path, advice)
	}
	return err
}

// folders returns the names of the folders in one, without any symlinks to them.
func (t tree) folders(ctx context.Context, path string) (names []string, err error) {
	dir, err := t.Resolve(ctx, path)
	if err != nil {
		return nil, err
	}
	for entry, err := range t.List(ctx, dir) {
		if err != nil {
			return nil, err
		}
		if entry.Kind == manifest.Dir {
			names = append(names, entry.Name)
		}
	}
	return names, nil
}

// ReadStart returns up to limit bytes of a file in a version.
func ReadStart(ctx context.Context, s *session.Session, path string, limit uint64) ([]byte, error) {
	item, err := s.ResolveToRead(ctx, path)
	if err != nil {
		return nil, err
	}
	if item.Kind != manifest.File {
		return nil, fail.As(fail.ErrNotFound, "%q is not a file", path)
	}
	file := s.Open(ctx, item)
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, int64(min(item.Size, limit))))
}

// hasAny reports whether there is something at a path beneath dir, for any values of the variables in it.
func (t tree) hasAny(ctx context.Context, dir, pattern string) (bool, error) {
	for _, err := range pin.Matches(ctx, t.Session, dir, pattern) {
		return err == nil, err
	}
	return false, nil
}

// noteIndexSignature sets a request's UnsignedIndex if its folder lacks the index's signature.
func (t tree) noteIndexSignature(ctx context.Context, r *Request, dir, signature string) error {
	if r.Unsigned || r.UnsignedIndex {
		return nil
	}
	signed, err := t.hasAny(ctx, "", path.Join(dir, signature))
	r.UnsignedIndex = !signed
	return err
}
