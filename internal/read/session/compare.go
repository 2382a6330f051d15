package session

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// Compare checks a local file or folder that was copied over HTTP against a path
// of this version. Such a copy has what each symlink leads to in the link's place.
// The first difference is returned as a fail.ErrCorrupt.
func (s *Session) Compare(ctx context.Context, path, local string) error {
	item, err := s.Resolve(ctx, path)
	if err != nil {
		return err
	}
	if item.Kind == manifest.File {
		return s.compareFile(ctx, item.Entry, local)
	}
	trail, err := s.Tree().TrailTo(ctx, path)
	if err != nil {
		return err
	}
	return s.compareFolder(ctx, trail, item, local)
}

func differs(local, how string) error { return fail.As(fail.ErrCorrupt, "%q %s", local, how) }

func (s *Session) compareFolder(ctx context.Context, trail manifest.Trail, dir manifest.Item, local string) error {
	found, err := os.ReadDir(local) // in the same order as a version's names
	if err != nil {
		return differs(local, fmt.Sprint("can't be listed: ", err))
	}
	for entry, err := range s.List(ctx, dir) {
		if err != nil {
			return err
		}
		item := manifest.Item{Path: manifest.Join(dir.Path, entry.Name), Entry: entry}
		if entry.Kind == manifest.Symlink {
			if item, err = s.Tree().Follow(ctx, trail, entry.Name); err != nil {
				return err
			}
		}
		if item.Kind == manifest.Absent {
			continue
		}
		if len(found) > 0 && found[0].Name() < entry.Name {
			break
		}
		below := filepath.Join(local, entry.Name)
		switch {
		case len(found) == 0 || found[0].Name() != entry.Name:
			err = differs(below, "is missing")
		case item.Kind == manifest.Dir:
			err = s.compareFolder(ctx, append(slices.Clip(trail), item.Path), item, below)
		default:
			err = s.compareFile(ctx, item.Entry, below)
		}
		if err != nil {
			return err
		}
		found = found[1:]
	}
	if len(found) > 0 {
		return differs(filepath.Join(local, found[0].Name()), "is not in the version")
	}
	return nil
}

func (s *Session) compareFile(ctx context.Context, want manifest.Entry, local string) error {
	if err := s.hold.touch(ctx); err != nil {
		return err
	}
	if info, err := os.Stat(local); err != nil || !info.Mode().IsRegular() || uint64(info.Size()) != want.Size {
		return differs(local, fmt.Sprintf("is not a file of %d bytes", want.Size))
	}
	file, err := os.Open(local)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if object.ID(hash.Sum(nil)) != want.Sum {
		return differs(local, "has other bytes than the version's")
	}
	return nil
}
