package session

// What a program needs of its sessions if it runs for months and serves others.

import (
	"context"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Reopen opens a session on one of the roots that this client has saved, and waits for no server.
func (r *Reader) Reopen(version uint64) (*Session, error) {
	root, err := r.floor.saved(version)
	if err != nil {
		return nil, err
	}
	set := r.known()
	likeliest := set.Waves()[0][:1]
	s := r.newSession(offer{root: root}, set, likeliest, false, r.startEarlyLookup(r.backgroundCtx, likeliest[0], version, nil))
	s.hold.mu.Lock()
	defer s.hold.mu.Unlock()
	s.hold.lapsed = s.hold.renewal != nil // so the first read waits to hear whether it has expired
	return s, nil
}

// Use keeps the version from expiring until done is called. It doesn't wait.
func (s *Session) Use() (done func()) {
	h := &s.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	h.busy++
	if h.lapsed && h.err == nil {
		h.renew()
	}
	return h.end
}

// Fetch calls each once for every distinct item, verified, and never concurrently. It keeps none of them.
func (s *Session) Fetch(ctx context.Context, items []fetch.Item, each func(object.Object) error) error {
	return s.fetch(ctx, items, each)
}

// Server returns the best of the servers that offered the version when the session was opened.
func (s *Session) Server() *wire.Client { return s.holder }
