package control

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

type changeSeq = iter.Seq2[manifest.Change, error]

// A request's line must have room for its folds, even with every byte of their paths escaped.
const (
	MaxFolds    = 32
	MaxFoldPath = 256
)

// A Folding shortens a request that renames or copies directories, by leaving
// out the changes that the origin can read off its head. It is only a way to
// send the same changes: if unfolding doesn't give them exactly, the origin
// answers [ErrIncomplete], and the publisher sends them in full.
type Folding struct {
	Folds []Fold `json:"folds"` // in tree order, and none inside another
	// Digest is the [DigestChanges] of the changes in full.
	Digest object.ID `json:"digest"`
}

// A Fold stands for one change to each path beneath a directory. A change that
// the request lists takes the place of the fold's for the same path.
type Fold struct {
	Path Path `json:"path"`
	// CopyOf, if set, is the directory whose entries are added beneath Path.
	// Otherwise the entries beneath Path are deleted.
	CopyOf Path `json:"copy_of,omitempty"`
}

// DigestChanges hashes some changes, but for their stamps and their directories' totals.
func DigestChanges(changes changeSeq) (object.ID, error) {
	hash := sha256.New()
	var encoded []byte
	for c, err := range changes {
		if err != nil {
			return object.ID{}, err
		}
		encoded = manifest.AppendChange(encoded[:0], manifest.Change{Path: c.Path, Old: withoutMetadata(c.Old), New: withoutMetadata(c.New)})
		hash.Write(encoded)
	}
	return object.ID(hash.Sum(nil)), nil
}

// withoutMetadata returns an entry as a publisher's scan describes it.
func withoutMetadata(e manifest.Entry) manifest.Entry {
	if e.Kind == manifest.Dir {
		return manifest.Entry{Kind: manifest.Dir}
	}
	e.Name = ""
	e.Stamp = 0
	return e
}

// Unfold merges the changes that the folds stand for into the listed ones.
func (f *Folding) Unfold(ctx context.Context, head manifest.Tree, listed changeSeq) iter.Seq2[manifest.Change, error] {
	return manifest.MergeChanges(f.implied(ctx, head), listed, func(implied, own manifest.Change) manifest.Change { return cmp.Or(own, implied) })
}

func (f *Folding) implied(ctx context.Context, head manifest.Tree) changeSeq {
	return func(yield func(manifest.Change, error) bool) {
		for _, fold := range f.Folds {
			var from, to object.ID
			var err error
			if fold.CopyOf == "" {
				from, err = head.Folder(ctx, string(fold.Path))
			} else {
				to, err = head.Folder(ctx, string(fold.CopyOf))
			}
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			for c, err := range manifest.Diff(ctx, head.Nodes, from, to) {
				c = manifest.Change{Path: manifest.Join(string(fold.Path), c.Path), Old: withoutMetadata(c.Old), New: withoutMetadata(c.New)}
				if !yield(c, err) || err != nil {
					return
				}
			}
		}
	}
}
