// Package oneurl installs with stock package managers from one DNS name, while versions come and servers fail, and judges each install.
package oneurl

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/testutil/testdistro"
)

// Clients have the first name. With two entries they also have the second, which has the same addresses unless the names are split.
const (
	name       = "dl.lab.example"
	secondName = "dl2.lab.example"
)

// Options describes a run.
type Options struct {
	Binary, Scratch, Out string
	// Awkward read the repositories of Tools.
	Tools, Awkward []testdistro.Tool
	// Stale of the Mirrors are too slow to keep up.
	Mirrors, Stale int
	// Rsync runs the peer instead: two-pass rsync, with nginx on each mirror.
	Rsync bool
	// A version comes each Interval. A mirror is struck each MirrorStrikes and a redirector each DoorStrikes, unless that is 0.
	Duration, Interval, MirrorStrikes, DoorStrikes time.Duration
	// Wait is how long the patient clients take between an update and its install.
	Wait       time.Duration
	TwoEntries bool
	// SplitNames gives the second name the last server, and the first name the others.
	SplitNames bool
	Seed       uint64
}

// A system serves the collection under the name.
type system interface {
	// start publishes the tree for the first time, and returns once it is served.
	start(ctx context.Context) error
	// publish returns once the tree is saved.
	publish(ctx context.Context) error
	// addresses are the name's.
	addresses() []netip.Addr
	// targets are the servers that may be struck.
	targets() (mirrors, doors []*process.Process)
	// finish stops the servers, and adds to the report what only the system knows.
	finish(*Report)
}

// A run is the state of one.
type run struct {
	Options
	hub        *network.Hub
	hosts      int
	collection *testdistro.Collection

	mu        sync.Mutex
	published []time.Time // release n+1's acknowledgement
	strikes   []strike
	installs  []install
}

type strike struct {
	at time.Time
	// until is when it stops taking clients. A frozen redirector takes them all along, since DNS still names it.
	until time.Time
	door  bool
}

func (r *run) addHost(ctx context.Context) (*network.Host, error) {
	r.hosts++
	return r.hub.AddHost(ctx, r.hosts)
}

// Run needs the namespaces of [network.Isolate].
func Run(ctx context.Context, hub *network.Hub, o Options) (report Report, _ error) {
	r := &run{Options: o, hub: hub, collection: &testdistro.Collection{Dir: filepath.Join(o.Scratch, "tree"), Tools: o.Tools, Steady: 4}}
	var s system = &slipway{run: r}
	if o.Rsync {
		s = &rsync{run: r}
	}
	if err := r.collection.Release(ctx, 1); err != nil {
		return report, err
	}
	if err := s.start(ctx); err != nil {
		return report, err
	}
	r.published = []time.Time{time.Now()}
	names, err := takeOverNames(o.Scratch, o.records(s.addresses()))
	if err != nil {
		return report, err
	}
	defer names.Close()
	users, err := r.addUsers(ctx)
	if err != nil {
		return report, err
	}

	work, ctx := errgroup.WithContext(ctx)
	running, stop := context.WithTimeout(ctx, o.Duration)
	defer stop()
	work.Go(func() error {
		return every(running, o.Interval, func() error { return r.release(ctx, s) })
	})
	work.Go(func() error {
		return every(running, time.Second, func() error { return writeNames(names, o.records(s.addresses())) })
	})
	mirrors, doors := s.targets()
	work.Go(func() error { return r.strike(running, mirrors, o.MirrorStrikes, false) })
	work.Go(func() error { return r.strike(running, doors, o.DoorStrikes, true) })
	for _, u := range users {
		work.Go(func() error { return r.use(ctx, running, u) })
	}
	err = work.Wait()
	report = r.judge()
	s.finish(&report)
	return report, errors.Join(err, r.saveFailures())
}

func every(ctx context.Context, period time.Duration, do func() error) error {
	for next := time.Now().Add(period); delay.For(ctx, time.Until(next)); next = next.Add(period) {
		if err := do(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) release(ctx context.Context, s system) error {
	if err := r.collection.Release(ctx, len(r.published)+1); err != nil {
		return err
	}
	err := s.publish(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.published = append(r.published, time.Now())
	return err
}

// strike kills and freezes servers in turn, one at a time, each for half of a period.
func (r *run) strike(ctx context.Context, servers []*process.Process, period time.Duration, door bool) error {
	if period == 0 || len(servers) == 0 {
		return nil
	}
	random, freeze := rand.New(rand.NewPCG(r.Seed, uint64(len(servers)))), true
	return every(ctx, period, func() error {
		server := servers[random.IntN(len(servers))]
		s := strike{time.Now(), time.Now().Add(justBefore), door}
		if freeze = !freeze; freeze && door {
			s.until = s.at.Add(period / 2)
		}
		r.mu.Lock()
		r.strikes = append(r.strikes, s)
		r.mu.Unlock()
		if freeze {
			server.Pause()
			defer server.Resume()
		} else {
			server.Kill()
		}
		delay.For(ctx, period/2)
		return server.Start()
	})
}

// records has the addresses of each name.
type records map[string][]netip.Addr

func (o Options) records(all []netip.Addr) records {
	if o.SplitNames {
		return records{name: all[:len(all)-1], secondName: all[len(all)-1:]}
	}
	return records{name: all, secondName: all}
}

// takeOverNames puts a file in the place of /etc/hosts, in the lab's own mount namespace.
// Any other name then fails at once, where clients would wait for a DNS server that they can't reach.
func takeOverNames(dir string, names records) (*os.File, error) {
	file, err := os.Create(filepath.Join(dir, "hosts"))
	if err != nil {
		return nil, err
	}
	return file, errors.Join(writeNames(file, names),
		unix.Mount(file.Name(), "/etc/hosts", "", unix.MS_BIND, ""), unix.Mount(os.DevNull, "/etc/resolv.conf", "", unix.MS_BIND, ""))
}

// writeNames gives the names their addresses in a new order, as a DNS server would. The file keeps its length.
func writeNames(file *os.File, names records) error {
	text := []byte("127.0.0.1 localhost\n")
	for _, host := range []string{name, secondName} {
		addresses := names[host]
		for _, i := range rand.Perm(len(addresses)) {
			text = fmt.Appendf(text, "%-15s %s\n", addresses[i], host)
		}
	}
	_, err := file.WriteAt(text, 0)
	return err
}
