package slow

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

const hostsEach = 10

// stage is one scenario's repository, and its findings. Like a test, a scenario
// goes on after a failed expect and ends at a failed must.
type stage struct {
	Options
	ctx      context.Context
	end      context.CancelFunc
	tasks    sync.WaitGroup
	nextHost int

	cluster *cluster.Cluster
	origin  *network.Host // of the origin's nodes and the publisher

	mu       sync.Mutex
	versions []standin.State // version n is at n-1
	findings strings.Builder
	failed   bool
	skipped  bool
}

func play(ctx context.Context, o Options, scenario Scenario, number int) *stage {
	o.Scratch = filepath.Join(o.Scratch, scenario.Name)
	o.Out = filepath.Join(o.Out, scenario.Name)
	s := &stage{Options: o, nextHost: number * hostsEach}
	s.ctx, s.end = context.WithTimeout(ctx, patience)
	finished := false
	s.tasks.Go(func() {
		scenario.run(s)
		finished = true
		s.end()
	})
	s.tasks.Wait()
	if !finished {
		s.expect(false, "the scenario ran to its end")
	}
	if s.cluster != nil {
		s.cluster.Close()
		for _, server := range s.cluster.Servers() {
			if server.Crashes() > 0 {
				s.expect(false, "%s never crashed", server.Name)
			}
		}
	}
	_ = os.RemoveAll(o.Scratch) // only to spare the scenarios still running
	return s
}

// expect records a claim, and whether it held.
func (s *stage) expect(held bool, format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	mark := "ok"
	if !held {
		mark = "NO"
		s.failed = true
	}
	fmt.Fprintf(&s.findings, "  %s  %s\n", mark, fmt.Sprintf(format, args...))
}

// must ends the scenario on an error. Once it has ended, errors only end its tasks.
func (s *stage) must(err error) {
	if err == nil {
		return
	}
	if s.ctx.Err() != context.Canceled {
		s.expect(false, "%v", err)
	}
	s.end()
	runtime.Goexit()
}

func (s *stage) sleep(d time.Duration) {
	delay.For(s.ctx, d)
	s.must(s.ctx.Err())
}

// until waits for something to hold.
func (s *stage) until(what string, holds func() bool) {
	for !holds() {
		if !delay.For(s.ctx, 50*time.Millisecond) {
			s.must(fmt.Errorf("wait for %s: %w", what, s.ctx.Err()))
		}
	}
}

// beside starts a task, and returns a function that waits for it.
func (s *stage) beside(task func()) (wait func()) {
	done := make(chan struct{})
	s.tasks.Go(func() { defer close(done); task() })
	return func() { <-done; s.must(s.ctx.Err()) }
}

func (s *stage) addHost() *network.Host {
	host, err := s.Hub.AddHost(s.ctx, s.nextHost)
	s.must(err)
	s.nextHost++
	return host
}

// tree returns a stand-in tree of about that many bytes, besides its 10 MB
// catalog. Changes replace its huge archives with small ones, so it shrinks in leaps.
func (s *stage) tree(bytes uint64) standin.State {
	return standin.State{Seed: s.Seed, Files: max(int(bytes/40_000), 200), Bytes: bytes, IndexSize: 4000}
}

// levelTree has smaller files, so that changes leave its size much the same.
func (s *stage) levelTree(bytes uint64) standin.State {
	tree := s.tree(bytes)
	tree.Files *= 4
	return tree
}

// found starts an origin and publishes the tree as version 1.
func (s *stage) found(nodes int, retention time.Duration, tree standin.State) {
	s.origin = s.addHost()
	o := cluster.Options{Binary: s.Binary, Dir: s.Scratch, Logs: s.Out, Retention: retention, Place: s.origin.Do}
	for i := range nodes {
		o.Origins = append(o.Origins, fmt.Sprintf("%s:%d", s.origin.Addr, 7000+2*i))
	}
	var err error
	s.cluster, err = cluster.Init(s.ctx, o)
	s.must(err)
	s.must(s.cluster.StartOrigins())
	s.versions = append(s.versions, tree)
	_, err = s.cluster.Import(s.ctx, tree.Tree().All())
	s.must(err)
}

// head is the newest version that has been sent to the origin.
func (s *stage) head() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(len(s.versions))
}

// state says what a version holds.
func (s *stage) state(version uint64) standin.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.versions[version-1]
}

// makeVersion runs a command that must make the next version, holding state.
func (s *stage) makeVersion(state standin.State, cmd process.Command) uint64 {
	s.mu.Lock()
	s.versions = append(s.versions, state) // a mirror may offer it before the command ends
	s.mu.Unlock()
	printed, err := cmd.Output(s.ctx)
	s.must(err)
	if printed != fmt.Sprintln(s.head()) {
		s.must(fmt.Errorf("version %d was published as %q", s.head(), printed))
	}
	return s.head()
}

// publish makes the next change. Calls must not overlap.
func (s *stage) publish(kind standin.Kind) uint64 {
	change := s.state(s.head()).Next(kind)
	var tar strings.Builder
	s.must(standin.WriteTar(s.ctx, &tar, slices.Values(change.Files())))
	cmd := s.cluster.Command("publish", "--tar", "-", "--base", fmt.Sprint(s.head()))
	cmd.Stdin = strings.NewReader(tar.String())
	return s.makeVersion(change.After, cmd)
}

// churn publishes on a schedule until the scenario ends.
func (s *stage) churn(kind standin.Kind, every time.Duration) {
	s.beside(func() {
		for due := time.Now(); ; s.publish(kind) {
			due = due.Add(every)
			s.sleep(time.Until(due))
		}
	})
}
