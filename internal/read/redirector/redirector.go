// Package redirector gives lone files, such as ISOs, a link that lasts: it sends each request to
// the file's pinned URL on a mirror. It is a client, and has no key. docs/redirector.md is the manual.
//
// Invariants:
//   - The version in its answers never falls, even across restarts.
//   - It names only servers that lately held that version, and had every takedown that it has.
//   - It lets a download resume only if the path has had no other content, or the request names its own.
package redirector

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/conns"
)

const (
	maxConnections = 16384
	// retryFor is how long a pin keeps trying, since the mirrors aren't surveyed meanwhile.
	retryFor = 2 * time.Second
)

// Config describes a redirector.
type Config struct {
	Session session.Options
	// Paths are patterns, in gitignore's syntax, of the files that it answers for.
	Paths []string
	// GeoIP, if set, is a database of countries in MaxMind's format.
	GeoIP  string
	Logger *slog.Logger
	// Proxies has the trusted ones.
	Proxies serve.Settings
}

// Redirector answers requests from its latest table.
type Redirector struct {
	Config
	reader *session.Reader
	orders *session.TakedownWatch // on every server that the table names
	paths  *pathlist.Rules
	geo    *geoIP // or nil
	served *servedFiles
	table  atomic.Pointer[table]
	wake   atomic.Pointer[context.CancelFunc] // ends the wait for the next survey
	// surveyed is the highest version that the last survey saw. Only follow uses it.
	surveyed uint64
	// stuckOn is the last version that stayed on offer because a newer one couldn't be pinned.
	stuckOn atomic.Uint64

	// Searches of older versions outlast the requests that began them.
	searching context.Context
}

// Open checks the settings, and reads the client's state.
func Open(c Config) (_ *Redirector, err error) {
	if len(c.Paths) == 0 {
		return nil, fail.As(fail.ErrUsage, "give --path with a pattern of the files to redirect, such as '*.iso'")
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	r := &Redirector{Config: c}
	if r.paths, err = pathlist.NewRules(c.Paths); err != nil {
		return nil, fail.As(fail.ErrUsage, "%s", strings.Replace(err.Error(), "--exclude", "--path", 1))
	}
	r.paths = r.paths.CommandLine()
	if c.GeoIP != "" {
		if r.geo, err = openGeoIP(c.GeoIP); err != nil {
			return nil, fail.As(fail.ErrUsage, "--geoip %s: %w", c.GeoIP, err)
		}
	}
	state, err := session.StateDir(c.Session.StateDir)
	if err != nil {
		return nil, err
	}
	c.Session.ShareMemory = true
	c.Session.Timeout = retryFor
	c.Session.Logger = nil // it would warn at every round
	if r.reader, err = session.Open(c.Session); err != nil {
		return nil, err
	}
	r.served = &servedFiles{dir: filepath.Join(state, "redirected"), repository: c.Session.Repo.RootKey}
	if err := durable.MkdirAll(r.served.dir, 0o700); err != nil {
		return nil, errors.Join(err, r.reader.Close())
	}
	r.orders = r.reader.WatchTakedowns(r.ordersChanged)
	r.table.Store(&table{replaced: make(chan struct{})})
	return r, nil
}

// Serve answers on a listener until ctx ends, and then closes the redirector.
func (r *Redirector) Serve(ctx context.Context, listener net.Listener) error {
	defer r.reader.Close()
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.searching = ctx
	following.Go(func() { r.follow(ctx) })
	following.Go(func() { r.recordReplaced(ctx) })
	r.Logger.Info("redirector listening", "address", listener.Addr().String())
	// Half of the files are left for surveys.
	port := conns.NewPort(conns.Options{Connections: min(serve.OpenFileLimit()/2, maxConnections), HeadMemory: 4 << 20, Logger: r.Logger})
	return port.Serve(ctx, listener, r, func() time.Duration { return time.Second })
}
