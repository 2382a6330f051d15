package session

import (
	"context"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// catchUpWithin is how long a server has to give the documents that it has announced.
const catchUpWithin = 2 * time.Second

// Servers returns the mirrors of the cached list, and the URLs of the origin's nodes.
func (r *Reader) Servers() (listed []trust.Mirror, origins []string) {
	set := r.known()
	return set.Listed, set.OriginURLs
}

// ListedAt returns the time in the cached list, or zero.
func (r *Reader) ListedAt() time.Time {
	list, _ := r.mirrorList()
	return list.Time
}

// A Remote is one server, for a caller that watches it.
type Remote struct {
	*wire.Client
	// HTTP is for its stock URLs. It reaches no address that a mirror may not send a client to.
	HTTP   *http.Client
	reader *Reader
}

// Remote returns the server at a URL from [Reader.Servers].
func (r *Reader) Remote(url string) Remote {
	return Remote{Client: r.servers([]string{url})[0], HTTP: r.confined, reader: r}
}

// CatchUp takes the key lists, takedowns and mirror list that the server has announced, if they are newer than the reader's.
// It holds no lock while it asks, so a server that stalls delays no other.
func (m Remote) CatchUp(ctx context.Context, a wire.Announcement) {
	ctx, cancel := context.WithTimeout(ctx, catchUpWithin)
	defer cancel()
	r := m.reader
	_ = r.fetchKeyLists(ctx, m.Client, a.KeySeq) // its next announcement tells of them again
	if a.Takedowns > r.KnownTakedowns().Serial {
		if orders, err := r.askTakedowns(ctx, m.Client); err == nil {
			_ = r.adoptTakedowns(orders) // they are in force even if they can't be saved
		}
	}
	old, _ := r.mirrorList()
	overruled := trust.InFuture(old.Time) && r.inRepoFile(m.Client)
	if !a.MirrorsAt.IsZero() && (old.retired || overruled || a.MirrorsAt.After(old.Time)) {
		_ = r.refreshList(ctx, [][]*wire.Client{{m.Client}}) // its next announcement tells of it again
	}
}

// OpenRoot returns the server's verified root of a version. It asks for that unless the note is it.
func (m Remote) OpenRoot(ctx context.Context, version uint64, note []byte) (trust.SignedRoot, error) {
	if root, err := m.reader.openRoot(ctx, m.Client, note); err == nil && root.Version == version {
		return root, nil
	}
	return m.reader.askRoot(version)(ctx, m.Client)
}

// RootBefore returns the verified root of the newest version below one that the server holds, or the zero value.
func (m Remote) RootBefore(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	notes, err := m.RootsBefore(ctx, version)
	if err != nil || len(notes) == 0 {
		return trust.SignedRoot{}, err
	}
	return m.reader.openRoot(ctx, m.Client, notes[0])
}
