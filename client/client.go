// Package client reads a Slipway repository, verifying every byte.
//
// A [Client] opens sessions. A [Session] is an [io/fs.FS] over one published
// version: everything read through it comes from that version, whichever
// mirrors are slow, stale, lying or dead. A client remembers the highest
// version that it has seen, on disk, and never pins a lower one.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/read/session"
)

// The ways in which a read fails. Match them with [errors.Is].
var (
	// ErrNotFound is a path or version that is proven not to exist. It also
	// matches [io/fs.ErrNotExist].
	ErrNotFound = fail.ErrNotFound
	// ErrExpired is a version whose retention has ended. Pin again and start over.
	ErrExpired = fail.ErrExpired
	// ErrUnavailable is something that no server can give now. Trying again may work.
	ErrUnavailable = fail.ErrUnavailable
	// ErrCorrupt is something that servers gave only in a form that failed verification.
	ErrCorrupt = fail.ErrCorrupt
	// ErrTakenDown is a file whose bytes the repository's admin has withdrawn.
	ErrTakenDown = fail.ErrTakenDown
)

// Options configures a Client. The zero value is right for most programs.
type Options struct {
	// StateDir holds the highest version seen, the keys, the mirror list and a
	// bounded cache. Processes may share it. It defaults to $SLIPWAY_STATE, and
	// then to slipway in the user's XDG state folder.
	StateDir string
	// Mirrors, if any, are the URLs of the only servers to use, in this order.
	// Otherwise servers are drawn from the repository's signed list.
	Mirrors []string
	// HTTPClient makes the requests. It should have no Timeout: a transfer is
	// given up when it stops moving, not for running long.
	HTTPClient *http.Client
	// Timeout is how long a read goes on with no byte from any server. It
	// defaults to 30 s.
	Timeout time.Duration
	// Logger is warned of lying servers, and of a version that may be stale.
	// It defaults to [slog.Default].
	Logger *slog.Logger
}

// Client opens sessions on one repository. It is safe for concurrent use.
type Client struct{ reader *session.Reader }

// Open returns a client for the repository that a repo.toml describes. It
// contacts no server.
func Open(repoFile string, o Options) (*Client, error) {
	repo, err := config.LoadRepo(repoFile)
	if err != nil {
		return nil, err
	}
	reader, err := session.Open(session.Options{
		Repo:       repo,
		StateDir:   o.StateDir,
		Mirrors:    o.Mirrors,
		HTTPClient: o.HTTPClient,
		Timeout:    o.Timeout,
		Logger:     cmp.Or(o.Logger, slog.Default()),
	})
	if err != nil {
		return nil, err
	}
	return &Client{reader}, nil
}

// Close releases the client. Close its sessions first.
func (c *Client) Close() error { return c.reader.Close() }

// Pin opens a session on the newest version on offer, never one below what this
// client has seen. ctx bounds the session's reads too; see [Session.WithContext].
//
// Any names given are those that the caller expects to read first. They are asked
// for along with the version, which saves round trips and changes nothing else.
func (c *Client) Pin(ctx context.Context, expected ...string) (*Session, error) {
	return bind(ctx)(c.reader.Pin(ctx, expected...))
}

// PinOrigin is Pin for the origin's head, which includes every publish
// acknowledged before the call. Before the first publish it fails with [ErrNotFound].
func (c *Client) PinOrigin(ctx context.Context) (*Session, error) {
	return bind(ctx)(c.reader.PinOrigin(ctx))
}

// At is Pin for a given version, which may be older than one already seen.
func (c *Client) At(ctx context.Context, version uint64, expected ...string) (*Session, error) {
	return bind(ctx)(c.reader.At(ctx, version, expected...))
}

func bind(ctx context.Context) func(*session.Session, error) (*Session, error) {
	return func(s *session.Session, err error) (*Session, error) {
		if err != nil {
			return nil, err
		}
		return &Session{ctx: ctx, session: s}, nil
	}
}
