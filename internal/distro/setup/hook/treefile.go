package hook

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
)

// A treeFile is a file of a version, whose bytes are verified as they are read.
type treeFile struct {
	manifest.Item
	*session.File
}

func openFile(ctx context.Context, s *session.Session, path string) (treeFile, error) {
	item, err := s.Resolve(ctx, path)
	if err != nil {
		return treeFile{}, err
	}
	if item.Kind != manifest.File {
		return treeFile{}, fail.As(fail.ErrNotFound, "%q is not a file", path)
	}
	return treeFile{item, s.Open(ctx, item)}, nil
}

// isAbsent reports whether an error proves that a version has nothing at a path.
func isAbsent(err error) bool {
	_, absent := errors.AsType[*manifest.NoPathError](err)
	return absent
}

// isAt reports whether a local file has the same bytes.
func (f treeFile) isAt(local string) bool {
	sum, err := sumOf(local)
	return err == nil && sum == f.Sum
}

func sumOf(local string) (object.ID, error) {
	file, err := os.Open(local)
	if err != nil {
		return object.ID{}, err
	}
	defer file.Close()
	return sumOfReader(file)
}

func sumOfReader(r io.Reader) (object.ID, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, r)
	return object.ID(hash.Sum(nil)), err
}
