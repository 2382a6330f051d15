package mirror

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/store"
)

const leasePrefix = "mirror/"

// lease keeps the collector away from half-fetched versions, across restarts
// and changes of target. While it is open nothing that expires is freed either,
// so an idle mirror holds none and a busy one renews it.
type lease struct {
	store  *store.Store
	prefix string   // of its names
	names  []string // more than one after an unfinished renewal
	since  time.Time
	// keepAll is a period in which the lease lets go of nothing. That only saves fetching
	// things again, so the wall clock is good enough.
	keepAll struct {
		From time.Time     `json:"from"`
		For  time.Duration `json:"for"`
	}
}

func openLease(s *store.Store) (*lease, error) {
	l := findLease(s, leasePrefix)
	return l, loadMeta(s, keepAllKey, &l.keepAll)
}

func findLease(s *store.Store, prefix string) *lease {
	others := func(name string) bool { return !strings.HasPrefix(name, prefix) }
	return &lease{store: s, prefix: prefix, names: slices.DeleteFunc(s.Leases(), others)}
}

// keepAllFor makes renew and release let go of nothing for the next d.
func (l *lease) keepAllFor(d time.Duration) error {
	l.keepAll.From = time.Now()
	l.keepAll.For = d
	return saveMeta(l.store, keepAllKey, l.keepAll)
}

func (l *lease) endKeepAll() error {
	if !l.keepingAll() {
		return nil
	}
	return l.keepAllFor(0)
}

func (l *lease) keepingAll() bool { return time.Since(l.keepAll.From).Abs() < l.keepAll.For }

// take opens the lease, unless it is open.
func (l *lease) take() error {
	if len(l.names) > 0 {
		return nil
	}
	return l.add()
}

func (l *lease) add() error {
	name := l.prefix + rand.Text()
	if err := l.store.Lease(name); err != nil {
		return err
	}
	l.names = append(l.names, name)
	l.since = time.Now()
	return nil
}

// renew replaces the lease by one that covers only what keep looks at.
func (l *lease) renew(keep func() error) error {
	if l.keepingAll() {
		return keep()
	}
	if err := l.add(); err != nil {
		return err
	}
	if err := keep(); err != nil {
		// The older leases cover all that the new one did.
		if l.store.Release(l.names[len(l.names)-1]) == nil {
			l.names = l.names[:len(l.names)-1]
		}
		return err
	}
	return l.releaseAllBut(1)
}

func (l *lease) release() error { return l.releaseAllBut(0) }

// abandon is release, even of what was to be kept for a while.
func (l *lease) abandon() error { return errors.Join(l.endKeepAll(), l.release()) }

func (l *lease) releaseAllBut(newest int) error {
	for len(l.names) > newest && !l.keepingAll() {
		if err := l.store.Release(l.names[0]); err != nil {
			return err
		}
		l.names = l.names[1:]
	}
	return nil
}
