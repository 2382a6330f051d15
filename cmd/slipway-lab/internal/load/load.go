// Package load plays the repository's clients, through the public client
// package, and holds every session to the promises: all of its files come from
// one version, and that version is no older than one the client saw before.
//
// The load is open loop: sessions start on schedule however slow the others are,
// and the share of new clients stays the same. Memory is bounded, and each
// session is in the record as soon as it ends.
package load

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
)

// StandardRate is the whole fleet's sessions an hour.
const StandardRate = 80_000

// SessionTimeout is how long a session may take.
const SessionTimeout = 2 * time.Minute

const maxFiles = 400

// Options describes a load.
type Options struct {
	Repo    string // repo.toml
	Mirrors []roster.Mirror
	PerHour int           // of the whole fleet
	Region  roster.Region // if set, the clients are there, and open its share of the sessions
	For     time.Duration // the schedule's length, unless it is zero
	Seed    uint64
	Dir     string // for the clients' memories
	Out     string // the folder for sessions.csv, or sessions-REGION.csv
	// From has addresses of this host. If there are any, each session uses one.
	From []net.IP
	// OwnChoice leaves the choice of mirrors to the client package.
	OwnChoice bool
	// Redirectors are the URLs behind one name. If there are any, the clients are stock package managers of that name.
	Redirectors []string
}

// plan is everything that chance decides about a session.
type plan struct {
	mirrors   []roster.Mirror // the client's first choice, then its spares
	files     int
	returning bool
	loses     bool
	seed      uint64
}

type runner struct {
	Options
	origins []string
	truth   *truth
	users   users
	// stockUsers has the newest version that any of them was given, since no later visit may get an older one.
	stockUsers user
}

// Run starts sessions until the schedule or ctx ends. It then waits for those under way.
// The schedule begins after a first client, so that there is one to return.
func Run(ctx context.Context, o Options) (Report, error) {
	repo, err := config.LoadRepo(o.Repo)
	if err != nil {
		return Report{}, err
	}
	if o.PerHour <= 0 {
		return Report{}, nil
	}
	name := "sessions.csv"
	if o.Region != "" {
		name = "sessions-" + o.Region.String() + ".csv"
	}
	file, err := os.Create(filepath.Join(o.Out, name))
	if err != nil {
		return Report{}, err
	}
	r := &runner{Options: o, origins: repo.OriginURLs(), truth: newTruth(), users: users{dir: o.Dir}}
	random := rand.New(rand.NewPCG(o.Seed, 'l'))
	choose := chooser(o.Mirrors)
	record := newRecord(file)
	start := time.Now()
	play := func(p plan, due time.Time) {
		s := r.run(context.WithoutCancel(ctx), p)
		s.Start = sample.Of(due.Sub(start))
		s.Took = sample.Of(time.Since(due))
		if s.Err == nil && len(o.Redirectors) == 0 { // off the clock, since it takes the lab a while to make an index
			s.Err = r.truth.checkWhole(s.Version, s.index)
		}
		record.add(s)
	}
	play(newPlan(random, choose), start)
	var running sync.WaitGroup
	opening := time.Now()
	perHour := float64(o.PerHour)
	if o.Region != "" {
		perHour *= float64(o.Region.Percent()) / 100
	}
	for due := opening; (o.For == 0 || due.Sub(opening) < o.For) && delay.For(ctx, time.Until(due)); {
		p := newPlan(random, choose)
		began := due
		running.Go(func() { play(p, began) })
		due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Hour) / perHour))
	}
	running.Wait()
	report, err := record.report()
	report.Region = o.Region
	report.Stock = len(o.Redirectors) > 0
	report.Began = start
	report.PerHour = int(perHour)
	return report, errors.Join(err, file.Close())
}

func newPlan(random *rand.Rand, choose func(*rand.Rand) roster.Mirror) plan {
	p := plan{
		files:     int(min(1/(1-random.Float64()), maxFiles)), // half read one file, nine in ten under ten
		returning: random.IntN(10) > 0,
		loses:     random.IntN(20) == 0,
		seed:      random.Uint64(),
	}
	for range 4 {
		if m := choose(random); !slices.Contains(p.mirrors, m) {
			p.mirrors = append(p.mirrors, m)
		}
	}
	return p
}

// chooser sends half of the sessions to the fastest 5% of the mirrors, and the
// rest to all of them by uplink.
func chooser(mirrors []roster.Mirror) func(*rand.Rand) roster.Mirror {
	mirrors = slices.SortedStableFunc(slices.Values(mirrors), func(a, b roster.Mirror) int {
		// Ties fall alike for every client, and whatever the order of the regions in the list.
		return cmp.Or(cmp.Compare(b.Mbit, a.Mbit), cmp.Compare(crc32.ChecksumIEEE([]byte(a.Name)), crc32.ChecksumIEEE([]byte(b.Name))))
	})
	var total int
	var upTo []int
	for _, m := range mirrors {
		total += m.Mbit
		upTo = append(upTo, total)
	}
	return func(random *rand.Rand) roster.Mirror {
		if random.IntN(2) == 0 {
			return mirrors[random.IntN((len(mirrors)+19)/20)]
		}
		i, _ := slices.BinarySearch(upTo, random.IntN(total)+1)
		return mirrors[i]
	}
}

func (r *runner) run(ctx context.Context, p plan) Session {
	ctx, cancel := context.WithTimeout(ctx, SessionTimeout)
	defer cancel()
	if len(r.Redirectors) > 0 {
		s := Session{Files: p.files}
		s.Err = r.stockSession(ctx, p, &s)
		return s
	}
	s := Session{Mirror: p.mirrors[0].Name, Files: p.files, Lost: p.loses}
	v, err := r.users.admit(p.returning)
	s.Returning = v.returning
	s.UnderWay = v.beside
	s.Err = err
	if err != nil {
		return s
	}
	s.Err = r.session(ctx, p, v.user, &s)
	r.users.dismiss(v, s.Err == nil)
	return s
}
