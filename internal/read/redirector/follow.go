package redirector

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// Mirrors are surveyed every surveyEvery, and at most every leastPause when there is news.
	surveyEvery = 5 * time.Second
	leastPause  = time.Second
	// spreadFor is how long a new version may wait for half of the fleet's weight, so that
	// the first mirror to have it doesn't get everybody.
	spreadFor = 10 * time.Second
	maxFiles  = 16384
)

// table is the version on offer, and where to send its readers. It never changes.
type table struct {
	session *session.Session // nil before the first version
	files   *lru.Cache[string, *file]
	// takedownSerial is that of the orders which all of its servers have.
	takedownSerial uint64
	// regions has the servers by country and continent, and all of them under "".
	regions  map[string]*group
	mirrors  int
	replaced chan struct{}
}

func (t *table) version() uint64 {
	if t.session == nil {
		return 0
	}
	return t.session.Root().Version
}

func (t *table) empty() bool { return t.regions[""] == nil }

// follow replaces the table after each survey, until ctx ends.
func (r *Redirector) follow(ctx context.Context) {
	defer func() {
		if s := r.table.Load().session; s != nil {
			_ = s.Close()
		}
	}()
	defer r.orders.Close()
	var patienceEnds time.Time // while a newer version is spreading
	unsettled := 0             // rounds in a row
	for ctx.Err() == nil {
		began := time.Now()
		newest, err := r.pin(ctx)
		r.reader.Takedowns(ctx) // any that a server has spoken of count before the survey ends
		if err == nil && patienceEnds.IsZero() {
			patienceEnds = time.Now().Add(spreadFor)
		}
		settled := r.advance(ctx, newest, time.Now().Before(patienceEnds))
		if r.table.Load().session == newest {
			patienceEnds = time.Time{}
		}
		pause := surveyEvery
		if settled {
			unsettled = 0
		} else {
			unsettled++
			pause = min(time.Duration(unsettled)*leastPause, surveyEvery)
		}
		if err == nil && r.surveyed <= newest.Root().Version {
			r.awaitNews(ctx, newest, began.Add(pause))
		}
		delay.For(ctx, time.Until(began.Add(leastPause)))
	}
}

// pin opens the newest version that the near servers offer, or that the last survey found on a far one.
func (r *Redirector) pin(ctx context.Context) (*session.Session, error) {
	near, err := r.reader.Pin(ctx)
	if err != nil {
		return nil, err
	}
	if near.Root().Version >= r.surveyed {
		return near, nil
	}
	_ = near.Close()
	version := r.surveyed
	r.surveyed = 0
	return r.reader.At(ctx, version)
}

// awaitNews waits until there is a newer version or order, or until a deadline.
func (r *Redirector) awaitNews(ctx context.Context, newest *session.Session, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	r.wake.Store(&cancel)
	if !r.lacksOrders(r.table.Load()) {
		newest.AwaitNewer(ctx)
	}
}

// ordersChanged brings the next survey forward.
func (r *Redirector) ordersChanged() {
	if wake := r.wake.Load(); wake != nil && r.lacksOrders(r.table.Load()) {
		(*wake)()
	}
}

// lacksOrders reports whether an order has come since a table's survey, so that none of its servers may be named.
func (r *Redirector) lacksOrders(t *table) bool {
	return r.reader.KnownTakedowns().Serial > t.takedownSerial
}

// advance offers the newest version, if there is one and it has spread, and otherwise surveys
// the old one again. It reports whether most of the fleet has the newest.
func (r *Redirector) advance(ctx context.Context, newest *session.Session, patient bool) (settled bool) {
	old := r.table.Load()
	var found session.Survey
	if newest != nil {
		found = r.reader.Survey(ctx, newest.Root())
		r.surveyed = found.Newest
		settled = len(found.Mirrors)+len(found.Origins) > 0 && weightOf(found.Mirrors) >= weightOf(found.Behind)
		if settled || old.session == nil || newest.Root().Version == old.version() {
			r.offer(ctx, newest, found)
			return settled
		}
	}
	if old.session == nil {
		return false
	}
	// The origin alone is no match for mirrors that have the old version, unless they stay behind.
	before := r.reader.Survey(ctx, old.session.Root())
	if newest == nil && before.Newest > old.version() {
		r.stuckOn.Store(old.version())
	}
	canOffer := len(found.Mirrors)+len(found.Origins) > 0 && found.Takedowns.Serial == before.Takedowns.Serial
	if canOffer && (!patient || len(before.Mirrors) == 0) {
		r.offer(ctx, newest, found)
		return false
	}
	if newest != nil {
		_ = newest.Close()
	}
	r.offer(ctx, old.session, before)
	return false
}

func weightOf(mirrors []trust.Mirror) (total float64) {
	for _, m := range mirrors {
		total += m.Weight()
	}
	return total
}

// offer makes a table. The origin is in it only if no mirror is.
func (r *Redirector) offer(ctx context.Context, s *session.Session, found session.Survey) {
	old := r.table.Load()
	t := &table{replaced: make(chan struct{}), session: s, files: old.files, takedownSerial: found.Takedowns.Serial, mirrors: len(found.Mirrors)}
	if t.version() != old.version() {
		t.files, _ = lru.New[string, *file](maxFiles) // fails only for a size below 1
	}
	servers := found.Mirrors
	if len(servers) == 0 {
		servers = found.Origins
	}
	t.regions = groupByRegion(servers, r.geo.locate(ctx, servers))
	r.orders.Update(ctx)
	close(r.table.Swap(t).replaced)
	if old.session != nil && old.session != s {
		_ = old.session.Close()
	}
	if t.mirrors == 0 && (old.mirrors > 0 || old.session == nil) && ctx.Err() == nil {
		r.Logger.Warn("no listed mirror holds the version, so readers go to the origin if that does", "version", t.version())
	}
}
