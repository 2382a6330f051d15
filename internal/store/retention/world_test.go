//go:build !race

// The simulation shares nothing between goroutines, and the race detector makes it ten times slower.

package retention

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The tree at its true size: 400 GB in packages, of which 5 GB change each day
// by Zipf popularity, and an index that every publish rewrites.
const (
	day          = 24 * time.Hour
	gap          = 5 * time.Minute
	packages     = 20_000
	packageBytes = 20e6
	treeBytes    = packages * packageBytes
	dailyChurn   = 5e9
	// lostInAKill is a largest object in each of four requests.
	lostInAKill = 4 * 512 << 10
)

// content is one file's bytes, and how many of them the mirror has.
type content struct{ size, held uint64 }

type file struct {
	*content
	stamp int64
}

// book is a server's ledger, checked against the true time.
type book struct {
	Ledger
	newest     uint64
	superseded map[uint64]time.Duration
}

func (b *book) add(version uint64, now time.Duration) {
	b.superseded[b.newest], b.newest = now, version
	b.Add(version, period)
}

func (b *book) tick(t testing.TB, now time.Duration) {
	b.Advance(gap)
	for _, version := range b.Due() {
		if version == b.newest || now-b.superseded[version] < period {
			t.Fatalf("version %d expired %v after it was superseded", version, now-b.superseded[version])
		}
		b.Remove(version)
		delete(b.superseded, version)
	}
}

// world is an origin and one mirror on a simulated clock. It moves bytes; every
// decision is the package's own.
type world struct {
	t   testing.TB
	now time.Duration

	// What a test may set, or change from before.
	mbit                   float64
	indexBytes             uint64
	originDown, mirrorDown bool
	clockError             time.Duration // the origin's, which shows only in stamps
	before                 func(*world)  // called ahead of each gap
	policy                 policy

	random *rand.Rand
	origin book
	files  []file // of the newest version; the index is first
	stamp  int64
	churn  float64 // bytes of change that are due

	mirror      book
	trip        *trip
	pace        Pace
	fetched     uint64
	jumps       int
	sparedUntil time.Duration
	served      []arrival
}

type arrival struct {
	version uint64
	at, age time.Duration
}

// policy is what a rival to the package's decisions replaces.
type policy struct {
	keep    func(Position) bool
	cutoffs func(*Backlog, Pace, time.Duration) []int64
	spare   func(before, after, treeSize uint64) bool
}

type trip struct {
	version    uint64
	files      []file
	queue      []*content // what is missing, in the order of its fetching
	left       uint64
	backlog    *Backlog
	cutoffs    []int64
	published  time.Duration
	superseded time.Duration // as the mirror counts it
	held       time.Duration // when it was last named to the origin
	expired    bool
}

func newWorld(t testing.TB, mbit float64) *world {
	w := &world{t: t, indexBytes: 10e6, mbit: mbit, before: func(*world) {}, random: rand.New(rand.NewPCG(1, 2))}
	w.policy = policy{Position.KeepTarget, (*Backlog).Cutoffs, WorthKeeping}
	w.origin.superseded, w.mirror.superseded = map[uint64]time.Duration{}, map[uint64]time.Duration{}
	w.files = make([]file, 1+packages)
	for i := range w.files {
		w.files[i] = file{content: &content{size: packageBytes}}
	}
	for w.now = -60 * day; w.now < 0; w.now += gap { // the files get their ages
		w.edit()
	}
	return w
}

func (w *world) edit() {
	w.stamp = max(w.stamp+1, int64((365*day + w.now + w.clockError).Seconds()))
	w.files[0] = file{&content{size: w.indexBytes}, w.stamp}
	for w.churn += dailyChurn * float64(gap) / float64(day); w.churn >= packageBytes; w.churn -= packageBytes {
		rank := int(math.Pow(packages+1, w.random.Float64())) - 1
		w.files[1+rank*7919%packages] = file{&content{size: packageBytes}, w.stamp}
	}
}

// floor is the time that the link needs for the tree.
func (w *world) floor() time.Duration {
	return time.Duration(treeBytes / (w.mbit * 1e6 / 8) * float64(time.Second))
}

// runUntil reports whether done came true within the time limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.now += gap {
		if w.now >= end {
			return false
		}
		w.before(w)
		if !w.originDown {
			w.origin.tick(w.t, w.now)
			w.edit()
			w.origin.add(w.origin.newest+1, w.now)
		}
		if w.mirrorDown {
			w.kill()
			continue
		}
		w.mirror.tick(w.t, w.now)
		if !w.originDown {
			w.follow(uint64(w.mbit * 1e6 / 8 * gap.Seconds()))
		}
	}
	return true
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// firstCopy runs until the mirror serves a version, for a year at most.
func (w *world) firstCopy() bool {
	return w.runUntil(365*day, func() bool { return len(w.served) > 0 })
}

// kill loses what a mirror keeps only in memory.
func (w *world) kill() {
	if w.trip != nil && w.pace != (Pace{}) {
		w.fetched += lostInAKill
		w.trip.held = 0
	}
	w.pace = Pace{}
}

// follow spends one gap's bytes.
func (w *world) follow(budget uint64) {
	if w.trip != nil {
		w.review()
	}
	for whole := budget; w.mirror.newest < w.origin.newest; {
		if w.trip == nil {
			w.aim()
		}
		t := w.trip
		for len(t.queue) > 0 && budget > 0 && !t.expired {
			c := t.queue[0]
			n := min(budget, c.size-c.held)
			c.held, t.left, budget, w.fetched = c.held+n, t.left-n, budget-n, w.fetched+n
			if c.held == c.size {
				t.queue = t.queue[1:]
			}
		}
		if len(t.queue) > 0 {
			w.pace.Observe(whole, gap, period)
			return
		}
		at := w.now + time.Duration(float64(gap)*(1-float64(budget)/float64(whole)))
		w.served, w.trip = append(w.served, arrival{t.version, at, at - t.published}), nil
		w.mirror.add(t.version, w.now)
	}
}

func (w *world) review() {
	t := w.trip
	t.superseded += gap
	if t.held == 0 || w.now-t.held >= RenewEvery(period) {
		w.origin.Hold(t.version)
		t.held = w.now
	}
	_, retained := w.origin.search(t.version)
	t.expired = !retained
	race := Position{Left: t.left, NewestLeft: Unmeasured, Pace: w.pace, Superseded: t.superseded, Period: period, Expired: t.expired}
	if w.now%(6*time.Hour) == 0 { // a real mirror looks at every version, which would make this slow
		race.NewestLeft = missing(w.files)
	}
	if !w.policy.keep(race) {
		w.jumps++
		w.aim()
		w.abandon(t)
	} else if t.cutoffs == nil {
		w.order()
	}
}

func missing(files []file) (bytes uint64) {
	for _, f := range files {
		bytes += f.size - f.held
	}
	return bytes
}

func held(files []file) (bytes uint64) {
	for _, f := range files {
		bytes += f.held
	}
	return bytes
}

func (w *world) aim() {
	t := &trip{version: w.origin.newest, files: slices.Clone(w.files), backlog: NewBacklog(w.stamp), published: w.now}
	for _, f := range t.files {
		if f.held < f.size {
			t.backlog.Add(f.stamp, f.size-f.held)
			t.queue = append(t.queue, f.content)
		}
	}
	w.trip, t.left = t, t.backlog.Bytes
	if w.pace != (Pace{}) {
		w.order()
	}
}

func (w *world) order() {
	t := w.trip
	if t.cutoffs = w.policy.cutoffs(t.backlog, w.pace, period); t.cutoffs == nil {
		return
	}
	passes := make([][]*content, len(t.cutoffs)+1)
	for _, f := range t.files {
		if f.held < f.size {
			pass, _ := slices.BinarySearch(t.cutoffs, f.stamp)
			passes[pass] = append(passes[pass], f.content)
		}
	}
	t.queue = slices.Concat(passes...)
}

// abandon frees what only the old target of a first copy needed.
func (w *world) abandon(old *trip) {
	if w.policy.spare(held(old.files), held(w.files), treeBytes) {
		w.sparedUntil = w.now + period
	}
	for i, f := range old.files {
		if f.content != w.files[i].content && w.now >= w.sparedUntil && len(w.served) == 0 {
			f.held = 0
		}
	}
}
