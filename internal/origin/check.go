package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// These hold at most 128 MiB for one publish.
const (
	filesAtOnce = 16
	runsAhead   = 8
	// runBytes is how much of a file one goroutine reads: a text file's chunks
	// are too small to be worth handing over one by one.
	runBytes = 512 << 10
)

// checkFiles proves that each chunked file's chunks add up to the size and the
// SHA-256 that its entry claims. A file of one object is named by that hash, and
// sealing checks its size.
func checkFiles(ctx context.Context, s *store.Store, changes changeSeq) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(filesAtOnce, runtime.GOMAXPROCS(0)))
	for c, err := range changes {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if c.New.Kind == manifest.File && !c.New.Tree.IsZero() {
			group.Go(func() error {
				if err := checkFile(ctx, s, c.New); err != nil {
					return fmt.Errorf("%q: %w", c.Path, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// checkFile hashes in order, while the chunks ahead are read and decoded side by side.
func checkFile(ctx context.Context, s *store.Store, file manifest.Entry) error {
	group, ctx := errgroup.WithContext(ctx)
	ahead := make(chan chan [][]byte, runsAhead)
	read := func(run []manifest.Chunk) {
		done := make(chan [][]byte, 1)
		ahead <- done
		group.Go(func() (err error) {
			parts := make([][]byte, len(run))
			for i := 0; i < len(run) && err == nil; i++ {
				parts[i], err = manifest.ReadChunk(ctx, reusable{s}, run[i])
			}
			done <- parts
			return err
		})
	}
	group.Go(func() error {
		defer close(ahead)
		var run []manifest.Chunk
		for chunk, err := range manifest.Chunks(ctx, reusable{s}, file, 0) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if run = append(run, chunk); chunk.Offset+chunk.Size-run[0].Offset >= runBytes {
				read(run)
				run = nil
			}
		}
		read(run)
		return nil
	})
	whole := sha256.New()
	for done := range ahead {
		for _, part := range <-done {
			whole.Write(part)
		}
	}
	if err := group.Wait(); errors.Is(err, fail.ErrNotFound) {
		return incomplete(err)
	} else if err != nil {
		return err
	}
	if object.ID(whole.Sum(nil)) != file.Sum {
		return fail.As(fail.ErrCorrupt, "the content does not have the SHA-256 that the publisher gave")
	}
	return nil
}

// reusable reads a store in which a damaged object is merely one to upload again.
type reusable struct{ *store.Store }

func (r reusable) Get(ctx context.Context, id object.ID) (object.Object, error) {
	o, err := r.Store.Get(ctx, id)
	if errors.Is(err, fail.ErrCorrupt) {
		err = incomplete(err)
	}
	return o, err
}

func (r reusable) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := r.Nodes().Load(ctx, id)
	if errors.Is(err, fail.ErrCorrupt) {
		if malformed, _ := r.Has(id); !malformed {
			err = incomplete(err)
		}
	}
	return node, err
}

func incomplete(cause error) error {
	return fail.As(control.ErrIncomplete, "the leader lacks objects that the changes name: %v", cause)
}
