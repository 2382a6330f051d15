package session

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Session reads one version. It is safe for concurrent use.
//
// A read fails with fail.ErrNotFound only for a path that the version lacks,
// and otherwise with fail.ErrExpired, fail.ErrUnavailable or fail.ErrCorrupt.
type Session struct {
	reader  *Reader
	root    trust.SignedRoot
	servers serverset.Set  // those known to hold the version come first
	holders []*wire.Client // those that said so when it was opened, best first
	holder  *wire.Client   // the one to ask for lookups, perhaps an origin node
	// behind is a mirror that lacks the version, if only origin nodes hold it. It is asked for lookups
	// before them, until it fails, since a mirror fetches a version's nodes first.
	behind atomic.Pointer[wire.Client]
	// holderFailed stops lookups from waiting for the holder again.
	holderFailed atomic.Bool
	hold         hold
	lists        []listOffer // as offered when it was opened, latest first
	passedOver   uint64      // a newer version, which only the origin holds; or 0

	early      atomic.Pointer[lookupCall] // begun before the session, until it is awaited
	patience   time.Duration              // with a lookup that isn't moving
	conns      atomic.Int32               // connections open to the pool's first source
	listingRun listingRun
	staged     *staged // nil for a version

	*memory
	cached atomic.Int64 // bytes put in the disk cache
}

// newSession opens a session that turns first to the servers that answered when
// it was pinned. confirmed says that they hold its version.
func (r *Reader) newSession(o offer, set serverset.Set, answered []*wire.Client, confirmed bool, early *lookupCall) *Session {
	answered = set.InOrder(answered)
	s := &Session{reader: r, root: o.root, servers: set.Preferring(answered...), holder: answered[0], lists: o.lists, memory: early.into}
	if confirmed {
		s.holders = answered
	}
	if set.IsOrigin(s.holder) && !set.Named() {
		s.behind.Store(s.servers.FirstAnswering())
	}
	// The root took a connection and an exchange, as a lookup may.
	s.patience = hedge.Delay + min(time.Since(early.started), 2*hedge.Delay)
	if slices.Contains(answered, early.server) && early.conns > 0 {
		s.early.Store(early)
	} else {
		early.cancel()
	}
	if set.Named() {
		set.Feed(r.pool)
	} else {
		s.servers.Feed(r.pool)
	}
	s.hold.start(s, o.newestAt())
	return s
}

// Root returns the version's verified root.
func (s *Session) Root() trust.SignedRoot { return s.root }

// Tree returns the version's tree, which fetches each node as it is needed.
// Resolve, List, Walk and Diff on the session take far fewer round trips.
func (s *Session) Tree() manifest.Tree { return manifest.Tree{Nodes: s, Root: s.root.Tree} }

// Received counts the bytes of content that the session's reader has fetched.
func (s *Session) Received() uint64 { return s.reader.pool.Received() }

// Close lets the version go. Later reads fail with fs.ErrClosed.
func (s *Session) Close() error {
	s.hold.release()
	if early := s.early.Swap(nil); early != nil {
		early.cancel()
	}
	return nil
}

// Load returns a manifest node.
func (s *Session) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := s.atHand.Load(ctx, id)
	if _, ok := errors.AsType[notAtHand](err); !ok {
		return node, err
	}
	o, err := s.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	return s.atHand.Add(o)
}

// Get returns one verified object.
func (s *Session) Get(ctx context.Context, id object.ID) (got object.Object, err error) {
	err = s.fetch(ctx, fetch.Unsized(id), func(o object.Object) error {
		got = o
		return nil
	})
	return got, err
}

// keep fetches objects into memory.
func (s *Session) keep(ctx context.Context, ids []object.ID) error {
	return s.fetch(ctx, fetch.Unsized(ids...), func(o object.Object) error {
		s.recent.add(o)
		return nil
	})
}
