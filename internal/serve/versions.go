package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

var errNoVersion = unavailable{errors.New(wire.ReasonNoVersion)}

const expiredText = `version %d has expired. Pin a newer one, fetch its indexes and try again:
  apt:     apt-get update
  dnf:     slipway pin --for dnf (as in your set-up), then dnf makecache
  pacman:  slipway pin --for pacman (as in your set-up), then pacman -Syu
  scripts: export SLIPWAY_VERSION=$(slipway pin)`

// Expired returns the error that tells a client that a version has expired.
func Expired(version uint64) error {
	return refusal{http.StatusGone, fmt.Sprintf(expiredText, version)}
}

// parseNumber reads a number in a path. Each has one spelling, so that a cache
// keeps one copy.
func parseNumber(text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || text[0] == '0' {
		return 0, refusal{http.StatusNotFound, fmt.Sprintf("%.40q is not a number from 1 up; /latest gives the newest version", text)}
	}
	return n, nil
}

// The versionGate says which versions may be read. It holds one until its response ends, and extends the retention of one that a client names.
type versionGate struct {
	store      Store
	board      *bulletin.Board
	node       Node
	fetcher    Fetcher                   // or nil
	hasExpired func(version uint64) bool // or nil
	// verdicts has the results of [versionGate.cutOff].
	verdicts *lru.Cache[verdictKey, bool]
}

func newVersionGate(c Config) *versionGate {
	verdicts, _ := lru.New[verdictKey, bool](maxVerdicts) // fails only for a size below 1
	return &versionGate{store: c.Store, board: c.Board, node: c.Node, fetcher: c.Fetcher, hasExpired: c.HasExpired, verdicts: verdicts}
}

// acquire opens a version for reading, and keeps it until release.
func (v *versionGate) acquire(version uint64) (root trust.SignedRoot, release func(), err error) {
	if v.givenUp(version) {
		return root, nil, refusal{http.StatusGone, fmt.Sprintf("the origin has been recovered without version %d. Pin a newer one.", version)}
	}
	root, release, err = v.acquireHeld(version)
	if err != nil {
		return root, release, err
	}
	if v.numberReused(root) {
		release()
		return trust.SignedRoot{}, nil, refusal{http.StatusConflict, fmt.Sprintf("this server's version %d was signed by a retired key; another may have the true one", version)}
	}
	return root, release, nil
}

// acquireHeld is acquire for a version whose files won't be sent, and which may have been given up.
func (v *versionGate) acquireHeld(version uint64) (root trust.SignedRoot, release func(), err error) {
	if err := v.node.Ready(); err != nil {
		return root, nil, unavailable{err}
	}
	root, release, err = v.store.AcquireWhole(version)
	if errors.Is(err, fail.ErrExpired) && v.board.State().Checkpoint.Keeps(version) && (v.hasExpired == nil || !v.hasExpired(version)) {
		err = store.ErrNotHeld
	}
	switch {
	case errors.Is(err, fail.ErrExpired):
		err = Expired(version)
	case errors.Is(err, store.ErrNotHeld):
		err = refusal{http.StatusConflict, fmt.Sprintf("this server doesn't hold version %d; another may", version)}
	case errors.Is(err, fail.ErrUnavailable):
		err = unavailable{fmt.Errorf("version %d: %w", version, err)}
	}
	return root, release, err
}

// acquireNamed is acquire for a version that a client named, which extends its
// retention.
func (v *versionGate) acquireNamed(ctx context.Context, number string) (root trust.SignedRoot, release func(), err error) {
	version, err := parseNumber(number)
	if err != nil {
		return root, nil, err
	}
	if err := v.fetchVersion(ctx, version); err != nil {
		return root, nil, err
	}
	root, release, err = v.acquire(version)
	if err == nil {
		v.node.Hold(version)
	}
	return root, release, err
}

// Restorable is a [Node] that serves before it knows whether its disk is from a backup, as a mirror does.
type Restorable interface {
	// StockLatest is Latest for a reader that doesn't remember what it has seen.
	// It fails if such readers may once have been offered a higher version.
	StockLatest(context.Context) (uint64, error)
}

// acquireForStockClient is acquireLatest for a reader that doesn't remember what it has seen.
func (v *versionGate) acquireForStockClient(ctx context.Context) (root trust.SignedRoot, release func(), err error) {
	current := func() (uint64, error) { return v.node.Latest(ctx, false) }
	if node, ok := v.node.(Restorable); ok {
		current = func() (uint64, error) { return node.StockLatest(ctx) }
	}
	root, release, err = v.acquireCurrent(current)
	if err == nil && v.givenUp(root.Version) { // other readers check that for themselves
		release()
		return trust.SignedRoot{}, nil, unavailable{fmt.Errorf("the origin has been recovered without version %d, and this server has yet to get a later one", root.Version)}
	}
	return root, release, err
}

// acquireLatest is acquire for the newest version on offer.
func (v *versionGate) acquireLatest(ctx context.Context, fresh bool) (root trust.SignedRoot, release func(), err error) {
	return v.acquireCurrent(func() (uint64, error) { return v.node.Latest(ctx, fresh) })
}

func (v *versionGate) acquireCurrent(current func() (uint64, error)) (root trust.SignedRoot, release func(), err error) {
	if err := v.node.Ready(); err != nil {
		return root, nil, unavailable{err}
	}
	version, err := current()
	if err != nil {
		return root, nil, unavailable{err}
	}
	if version == 0 {
		return root, nil, errNoVersion
	}
	if root, release, err = v.store.AcquireWhole(version); err != nil {
		return root, nil, unavailable{fmt.Errorf("version %d: %w", version, err)}
	}
	if v.cutOff(root) {
		release()
		return trust.SignedRoot{}, nil, unavailable{fmt.Errorf("version %d was signed by a retired key, so no version is current here until the origin publishes a higher one or is recovered", version)}
	}
	return root, release, nil
}

func (v *versionGate) acquireLookedUp(ctx context.Context, version uint64) (root trust.SignedRoot, release func(), err error) {
	if version == 0 {
		return v.acquireLatest(ctx, false)
	}
	if err := v.fetchVersion(ctx, version); err != nil {
		return root, nil, err
	}
	root, release, err = v.store.AcquireWhole(version)
	if err == nil {
		v.node.Hold(version)
	}
	return root, release, err
}
