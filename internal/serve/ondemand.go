package serve

import (
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// A Fetcher fills a cache's [Store] with what readers ask for.
//
// That store's Await and Nodes fetch too, and fail with a [FetchError]. Its other reads
// fail at once with [NotFetched], because they run under limits that all responses share.
type Fetcher interface {
	// Open lets the store's AcquireWhole give a version, or say that it has expired or doesn't exist.
	Open(ctx context.Context, version uint64) error
	// NoteRead counts a read of a file by its path.
	NoteRead(path string)
	// Want counts a use of each object, and starts to fetch those that the store lacks.
	Want(ids []object.ID)
	// Chunks wants the chunks that hold the bytes in [from, to), and yields each once it has come.
	Chunks(ctx context.Context, file manifest.Entry, from, to uint64) iter.Seq2[manifest.Chunk, error]
}

type versionKey struct{}

// ForVersion tells a cache which version a read is of, so that it can look for that version's holders.
func ForVersion(ctx context.Context, version uint64) context.Context {
	return context.WithValue(ctx, versionKey{}, version)
}

// VersionRead returns the version that [ForVersion] named, or 0.
func VersionRead(ctx context.Context) uint64 {
	version, _ := ctx.Value(versionKey{}).(uint64)
	return version
}

// NotFetched is an object that a cache doesn't have now.
type NotFetched object.ID

func (id NotFetched) Error() string { return "object " + object.ID(id).String() + " is not cached" }

// A FetchError says why a cache can't get something. It is a 503, whatever its cause.
type FetchError struct {
	Cause error
	// Refused says that some source has answered that it lacks the object, as after a takedown.
	Refused bool
}

func (e FetchError) Error() string { return "not in this cache: " + e.Cause.Error() }

// Is lets a takedown that has been lifted explain a refusal.
func (e FetchError) Is(target error) bool { return e.Refused && target == fail.ErrNotFound }

const (
	// wantedAtOnce is how far ahead of its reply a batch is fetched.
	wantedAtOnce = 256
	// maxFetches bounds the tries for one read, since a crowd may push its object out before it looks.
	maxFetches = 8
	// pathsAtOnce is how many of a lookup's paths wait for nodes together.
	pathsAtOnce = 64
)

// Fetching runs a read, and runs it again once it has awaited any object that a cache lacked.
func Fetching(ctx context.Context, await func(context.Context, object.ID) error, read func() error) error {
	for fetches := 0; ; fetches++ {
		err := read()
		id, lacking := errors.AsType[NotFetched](err)
		if !lacking {
			return err
		}
		if fetches == maxFetches {
			return errBusy
		}
		if err := await(ctx, object.ID(id)); err != nil {
			return err
		}
	}
}

func (s *sender) await(ctx context.Context, id object.ID) error {
	if s.fetchFailed {
		return FetchError{Cause: NotFetched(id)}
	}
	err := s.reader.store.Await(ctx, id)
	s.fetchFailed = err != nil
	return err
}

func (v *versionGate) fetchVersion(ctx context.Context, version uint64) error {
	if v.fetcher == nil {
		return nil
	}
	return v.fetcher.Open(ctx, version)
}

func (rd *storeReader) want(ids ...object.ID) {
	if rd.fetcher != nil {
		rd.fetcher.Want(slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return rd.gate.checkObject(id) != nil }))
	}
}

// fetchContained has a cache ask for an object that an order names. Its sources give that only if another file needs it.
func (rd *storeReader) fetchContained(ctx context.Context, id object.ID) {
	if rd.fetcher != nil && rd.gate.checkObject(id) != nil {
		_ = rd.store.Await(ctx, id) // the gate then refuses it
	}
}

// wantFirst has a cache fetch as many of some objects as fit in so many bytes, and returns those.
func (rd *storeReader) wantFirst(refs []manifest.Ref, bytes uint64) []manifest.Ref {
	if rd.fetcher == nil {
		return refs
	}
	var ids []object.ID
	for _, ref := range refs {
		if !ref.Node {
			if ref.Size > bytes {
				break
			}
			bytes -= ref.Size
		}
		ids = append(ids, ref.ID)
	}
	rd.want(ids...)
	return refs[:len(ids)]
}

// fetchPaths has a cache fetch a lookup's nodes, in a round trip for each level and not for each node.
func (rd *storeReader) fetchPaths(ctx context.Context, l wire.Lookup) {
	if rd.fetcher == nil || len(l.Paths) < 2 {
		return
	}
	tree := manifest.Tree{Nodes: rd.store.Nodes(), Root: l.Tree}
	var group errgroup.Group
	group.SetLimit(pathsAtOnce)
	for _, path := range l.Paths {
		group.Go(func() error {
			_, entry, err := tree.Resolve(ctx, path)
			if err == nil && !entry.Tree.IsZero() && l.Depth != wire.Entries {
				_, err = tree.Nodes.Load(ctx, entry.Tree)
			}
			return err
		})
	}
	_ = group.Wait() // the lookup leaves out what it can't read
}

// chunksToSend yields all of a file's chunks.
func (rd *storeReader) chunksToSend(ctx context.Context, file manifest.Entry) iter.Seq2[manifest.Chunk, error] {
	if rd.fetcher != nil {
		return rd.fetcher.Chunks(ctx, file, 0, file.Size)
	}
	return manifest.Chunks(ctx, rd.store.Nodes(), file, 0)
}

// sendAsFetched is [sender.sendChunks] for a cache.
func (s *sender) sendAsFetched(file manifest.Entry, part extent) error {
	if part.from == part.to {
		return nil
	}
	for chunk, err := range s.reader.fetcher.Chunks(s.ctx, file, part.from, part.to) {
		if err != nil {
			return err
		}
		if err := s.sendChunks(file, extent{max(part.from, chunk.Offset), min(part.to, chunk.Offset+chunk.Size)}); err != nil {
			return err
		}
	}
	return nil
}
