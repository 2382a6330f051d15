package oneurl

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/delay"
)

const (
	doors = 3
	// staleRate is far below what the versions need.
	staleRate = "50kbit"
	askEvery  = 25 * time.Millisecond
)

// slipway is one origin node, its mirrors, and three redirectors under the name.
type slipway struct {
	*run
	cluster        *cluster.Cluster
	mirrors, doors []*cluster.Server
	addrs          []netip.Addr

	timing          sync.WaitGroup
	offered, spread []sample.Seconds // under run's mu
}

func (s *slipway) start(ctx context.Context) error {
	origin, err := s.addHost(ctx)
	if err != nil {
		return err
	}
	s.cluster, err = cluster.Init(ctx, cluster.Options{
		Binary: s.Binary, Dir: s.Scratch, Logs: s.Out, Origins: []string{origin.Addr.String() + ":7000"}, Retention: time.Hour, Place: origin.Do,
	})
	if err != nil {
		return err
	}
	if err := s.cluster.StartOrigins(); err != nil {
		return err
	}
	if _, err := s.send(ctx); err != nil {
		return err
	}
	for i := range s.Mirrors {
		if err := s.addMirror(ctx, i); err != nil {
			return err
		}
	}
	var hosts []*network.Host
	var peers []string
	for range doors {
		host, err := s.addHost(ctx)
		if err != nil {
			return err
		}
		hosts, s.addrs, peers = append(hosts, host), append(s.addrs, host.Addr), append(peers, "--peer", "http://"+host.Addr.String())
	}
	for i, host := range hosts {
		name := fmt.Sprint("redirector-", i)
		door := s.cluster.AddRedirector(name, host.Addr.String()+":80", host.Do, slices.Concat(peers, s.logging(name))...)
		if err := door.Start(); err != nil {
			return err
		}
		s.doors = append(s.doors, door)
	}
	for _, door := range s.doors {
		if err := awaitMirrors(ctx, door.URL, s.Mirrors); err != nil {
			return err
		}
	}
	return nil
}

// awaitMirrors waits until a redirector has so many mirrors with its version.
func awaitMirrors(ctx context.Context, url string, count int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	want := regexp.MustCompile(fmt.Sprintf(`"mirrors":%d\b`, count))
	for {
		status, err := cluster.Get(ctx, http.DefaultClient, url+"/status")
		if err == nil && want.Match(status) {
			return nil
		}
		if !delay.For(ctx, 10*askEvery) {
			return fmt.Errorf("%s never had %d mirrors: %s", url, count, status)
		}
	}
}

func (s *slipway) logging(name string) []string {
	return []string{"--access-log", filepath.Join(s.Scratch, name+".access")}
}

// addMirror slows a stale one down only once it has the first version.
func (s *slipway) addMirror(ctx context.Context, i int) error {
	host, err := s.addHost(ctx)
	if err != nil {
		return err
	}
	name := fmt.Sprint("mirror-", i)
	m, err := s.cluster.AddMirror(ctx, name, host.Addr.String()+":80", host.Do, s.logging(name)...)
	if err != nil {
		return err
	}
	s.mirrors = append(s.mirrors, m)
	if err := m.Start(); err != nil || i >= s.Stale {
		return err
	}
	if err := m.Await(ctx, 1); err != nil {
		return err
	}
	m.Stop(time.Minute)
	m.Args = append(m.Args, "--download-limit", staleRate)
	return m.Start()
}

func (s *slipway) send(ctx context.Context) (uint64, error) {
	return s.cluster.Version(ctx, "publish", s.collection.Dir, "--prune", "--allow-mass-delete")
}

func (s *slipway) publish(ctx context.Context) error {
	version, err := s.send(ctx)
	if err != nil {
		return err
	}
	healthy := s.mirrors[s.Stale:]
	s.time(ctx, &s.spread, version, healthy, "", (len(healthy)+1)/2)
	s.time(ctx, &s.offered, version, s.doors, "/-", 1)
	return nil
}

// time notes how long it takes until enough of some servers give a version as their latest.
func (s *slipway) time(ctx context.Context, times *[]sample.Seconds, version uint64, servers []*cluster.Server, prefix string, enough int) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	reached := make(chan struct{}, len(servers))
	for _, server := range servers {
		go func() {
			for ctx.Err() == nil {
				if latest, _ := cluster.Latest(ctx, http.DefaultClient, server.URL+prefix); latest >= version {
					break
				}
				delay.For(ctx, askEvery)
			}
			reached <- struct{}{}
		}()
	}
	s.timing.Go(func() {
		defer cancel()
		for range enough {
			<-reached
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		*times = append(*times, sample.Of(time.Since(began)))
	})
}

func (s *slipway) addresses() []netip.Addr { return s.addrs }

func (s *slipway) targets() (mirrors, doors []*process.Process) {
	for _, m := range s.mirrors {
		mirrors = append(mirrors, &m.Process)
	}
	for _, d := range s.doors {
		doors = append(doors, &d.Process)
	}
	return mirrors, doors
}

func (s *slipway) finish(report *Report) {
	s.timing.Wait()
	s.cluster.Close()
	report.Offered, report.Spread = sample.Summarize(s.offered), sample.Summarize(s.spread)
	report.MirrorBytes, report.RedirectorBytes = s.sentBy(s.mirrors), s.sentBy(s.doors)
}

// download matches an access log's line for a package that a stock tool fetched.
var download = regexp.MustCompile(`\.(?:deb|rpm|conda|pkg\.tar\.zst) HTTP/1\.1" 20\d (\d+) "[^"]*" "[^G]`)

func (s *slipway) sentBy(servers []*cluster.Server) (total uint64) {
	for _, server := range servers {
		log, _ := os.ReadFile(s.logging(server.Name)[1]) // with none it has sent nothing
		for _, match := range download.FindAllSubmatch(log, -1) {
			size, _ := strconv.ParseUint(string(match[1]), 10, 64) // it has only digits
			total += size
		}
	}
	return total
}
