package session

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/diskcache"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/silence"
)

const (
	// minPatched is the least that a file must lack for patches to be worth their round trips.
	minPatched = 1 << 20
	// assumedRate is the link's bytes a second, since a client is done before it could measure that.
	assumedRate = 100e6 / 8
)

// versionKey names the record of the version in which a path was last read.
func versionKey(path string) object.ID {
	return object.Sum([]byte("version of " + delta.WithoutHash(path)))
}

// rebuild brings the disk cache's earlier copy of a file up to date from the
// patches that mirrors keep, if that is sooner than fetching what changed. It
// comes before a read of the whole file, which fetches whatever is left.
func (s *Session) rebuild(ctx context.Context, file manifest.Item) {
	if !cacheable(file.Entry) || file.Size < minPatched || file.Path == "" || delta.Opaque(file.Path) {
		return
	}
	cache := s.reader.cache
	after, _ := binary.Uvarint(cache.Get(versionKey(file.Path)))
	if after >= s.root.Version {
		return
	}
	cache.Put(versionKey(file.Path), binary.AppendUvarint(nil, s.root.Version))
	if after == 0 {
		return
	}
	lacking := s.lacking(ctx, file.Entry)
	if lacking < minPatched {
		return
	}
	link := delta.Receiver{Rate: assumedRate, Workers: delta.ApplyWorkers()}
	fetching, cancel := context.WithTimeout(ctx, link.TimeFor(lacking)+hedge.Timeout)
	defer cancel()
	chain := s.askForChain(fetching, after)
	// Each step's objects pass through the cache, and mustn't push all else out.
	if !link.Prefers(chain, lacking) || uint64(len(chain))*lacking > cacheAllowance {
		return
	}
	patches, err := s.fetchPatches(fetching, chain)
	put := func(o object.Object) error {
		cache.Put(o.ID, o.Plain)
		return nil
	}
	for i := 0; i < len(patches) && err == nil; i++ {
		err = delta.Apply(ctx, bytes.NewReader(patches[i]), delta.ApplyOptions{Bases: cached{cache}, Put: put, MaxWork: chain[i].Work, Workers: link.Workers})
	}
}

// lacking returns the bytes of a file that the disk cache doesn't have. It is
// zero for text, whose chunks are so small that the origin makes it no patch.
func (s *Session) lacking(ctx context.Context, file manifest.Entry) (size uint64) {
	whole := span{file, 0, file.Size}
	if s.loadLists(ctx, []span{whole}) != nil {
		return 0 // the read will say why
	}
	pieces, _ := s.pieces(ctx, whole)
	if !slices.ContainsFunc(pieces, func(p piece) bool { return p.Size > object.MaxTextChunk }) {
		return 0
	}
	remote, _ := s.plan(pieces)
	for _, p := range remote {
		size += p.Size
	}
	return size
}

// askForChain returns the patches that the session's holder knows of since a version.
func (s *Session) askForChain(ctx context.Context, after uint64) (chain []trust.SignedPatch) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	reply, _ := s.holder.Patches(ctx, wire.PatchQuery{After: after, Through: s.root.Version}) // without one, there are none
	for _, note := range reply.Notes {
		p, err := s.reader.state.chain().OpenPatch(note)
		if err != nil || p.Version <= after || p.Version > s.root.Version {
			return nil
		}
		after = p.Version
		if !p.Tree.IsZero() {
			chain = append(chain, p)
		}
	}
	return chain
}

func (s *Session) fetchPatches(ctx context.Context, chain []trust.SignedPatch) ([][]byte, error) {
	ctx, done := silence.Of(s.reader.timed(ctx)).Wait(ctx)
	defer done()
	patches := make([][]byte, len(chain))
	group, ctx := errgroup.WithContext(ctx)
	for i, p := range chain {
		group.Go(func() error {
			patch, err := delta.OpenTree(ctx, s.reader.pool, p.Tree)
			if err == nil {
				patches[i], err = io.ReadAll(io.LimitReader(patch, maxCachedFile/int64(len(chain))))
			}
			return err
		})
	}
	return patches, group.Wait()
}

// cached is the disk cache as an [object.Getter].
type cached struct{ *diskcache.Cache }

func (c cached) Get(_ context.Context, id object.ID) (object.Object, error) {
	if o, ok := c.Object(id); ok {
		return o, nil
	}
	return object.Object{}, fail.ErrNotFound
}
