// Package load plays the repository's clients, through the public client
// package, and holds every session to the promises: all of its files come from
// one version, and that version is no older than one the client saw before.
//
// The load is open loop: sessions start on schedule however slow the others are.
package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/delay"
)

// StandardRate is the whole fleet's sessions an hour.
const StandardRate = 80_000

const (
	// regulars is how many returning clients take turns. Each comes back after a
	// few seconds, so its copy of the index is a publish or so old.
	regulars       = 128
	sessionTimeout = 2 * time.Minute
	maxFiles       = 400
	// maxUnderWay bounds memory, as each session holds the index. One that is due
	// beyond it counts as failed.
	maxUnderWay = 400
)

// Options describes a load.
type Options struct {
	Repo    string // repo.toml
	Mirrors []roster.Mirror
	PerHour int
	Seed    uint64
	Dir     string // for the clients' memories
	// OwnChoice leaves the choice of mirrors to the client package.
	OwnChoice bool
}

// plan is everything that chance decides about a session.
type plan struct {
	mirrors   []roster.Mirror // the client's first choice, then its spares
	files     int
	returning bool
	loses     bool
	seed      uint64
}

// A user is one client machine. It runs one session at a time.
type user struct {
	state string
	seen  uint64 // the newest version that it was given
}

type runner struct {
	Options
	origins []string
	truth   *truth

	mu       sync.Mutex
	idle     []*user // longest idle first
	users    int
	underWay int
	sessions []Session
}

// Run starts sessions until ctx ends. It then waits for those under way, unless
// abort ends too.
func Run(ctx, abort context.Context, o Options) (Report, error) {
	repo, err := config.LoadRepo(o.Repo)
	if err != nil {
		return Report{}, err
	}
	r := &runner{Options: o, origins: repo.OriginURLs(), truth: newTruth()}
	random, choose := rand.New(rand.NewPCG(o.Seed, 'l')), chooser(o.Mirrors)
	start := time.Now()
	var running sync.WaitGroup
	for due := start; o.PerHour > 0 && delay.For(ctx, time.Until(due)); {
		p, began := newPlan(random, choose), due
		running.Go(func() {
			s := r.run(abort, p)
			s.Start, s.Took = sample.Of(began.Sub(start)), sample.Of(time.Since(began))
			r.mu.Lock()
			defer r.mu.Unlock()
			if abort.Err() == nil {
				r.sessions = append(r.sessions, s)
			}
		})
		due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Hour) / float64(o.PerHour)))
	}
	running.Wait()
	return newReport(r.sessions), nil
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
	mirrors = slices.SortedStableFunc(slices.Values(mirrors), func(a, b roster.Mirror) int { return cmp.Compare(b.Mbit, a.Mbit) })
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

// run runs a session as a returning client if the plan says so and one is idle.
func (r *runner) run(ctx context.Context, p plan) Session {
	r.mu.Lock()
	if r.underWay == maxUnderWay {
		r.mu.Unlock()
		return Session{Mirror: p.mirrors[0].Name, Err: fmt.Errorf("%d sessions were already under way", maxUnderWay)}
	}
	r.underWay++
	var u *user
	if p.returning = p.returning && len(r.idle) > 0; p.returning {
		u, r.idle = r.idle[0], r.idle[1:]
	} else {
		r.users++
		u = &user{state: filepath.Join(r.Dir, fmt.Sprint("client-", r.users))}
	}
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	s := Session{Mirror: p.mirrors[0].Name, Files: p.files, Returning: p.returning, Lost: p.loses}
	s.Err = r.session(ctx, p, u, &s)

	r.mu.Lock()
	r.underWay--
	stays := len(r.idle) < regulars
	if stays {
		r.idle = append(r.idle, u)
	}
	r.mu.Unlock()
	if !stays {
		os.RemoveAll(u.state)
	}
	return s
}
