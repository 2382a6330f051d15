package serving

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/internal/base/delay"
)

const (
	// installSize is how many packages an install has. One that fails breaks it, as with an apt that doesn't retry.
	installSize = 10
	// killRate holds each server back while one is killed, so that downloads are under way.
	killRate = "200Mbit"
)

// listedFleet is two mirrors and a listed cache, behind a redirector.
type listedFleet struct {
	*cacheBench
	mirrors           []*cluster.Server
	cache, redirector *cluster.Server
	machines          atomic.Int64
}

func listedAddress(i int) string { return fmt.Sprintf("127.0.34.%d:19710", i+2) }

func (b *cacheBench) startListedFleet(ctx context.Context) (*listedFleet, error) {
	f := &listedFleet{cacheBench: b}
	var limit []string
	if b.Kills > 0 {
		limit = []string{"--upload-limit", killRate}
	}
	for i := range 2 {
		m, err := b.cluster.AddMirror(ctx, fmt.Sprint("mirror", i), listedAddress(i), nil, limit...)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(m.Start(), m.Await(ctx, b.version)); err != nil {
			return nil, err
		}
		f.mirrors = append(f.mirrors, m)
	}
	key := filepath.Join(b.Dir, "cache.key")
	_, err := b.cluster.Run(ctx, "grant", "mirror", "cache", "-o", key)
	f.cache = b.cluster.AddCache("cache", listedAddress(2), append(limit, "--size", fmt.Sprint(uint64(b.Size/10), "B"), "--key", key, "--advertise", "http://"+listedAddress(2))...)
	f.redirector = b.cluster.AddRedirector("redirector", listedAddress(3), nil)
	return f, err
}

// restart empties the cache, and has the redirector forget what is popular.
func (f *listedFleet) restart(ctx context.Context) error {
	for _, s := range []*cluster.Server{f.cache, f.redirector} {
		s.Kill()
		if err := errors.Join(os.RemoveAll(s.Data), s.Start()); err != nil {
			return err
		}
	}
	return f.awaitAll(ctx)
}

func (f *listedFleet) awaitAll(ctx context.Context) error {
	for delay.For(ctx, 100*time.Millisecond) {
		var status struct{ Mirrors, Caches int }
		if body, err := cluster.Get(ctx, f.web, f.redirector.URL+"/status"); err == nil && json.Unmarshal(body, &status) == nil && status.Mirrors == 2 && status.Caches == 1 {
			return nil
		}
	}
	return ctx.Err()
}

// install reads packages through the redirector, as one new machine, and returns how many bytes it got.
func (f *listedFleet) install(ctx context.Context, draw func() int) (bytes int, _ error) {
	web := &http.Client{Transport: asMachine{f.web.Transport, fmt.Sprint("Debian APT-HTTP/1.3 machine ", f.machines.Add(1))}}
	seen := map[int]bool{}
	for range installSize {
		if rank := draw(); !seen[rank] {
			seen[rank] = true
			size, err := f.read(ctx, web, f.redirector.URL, rank)
			if bytes += size; err != nil {
				return bytes, err
			}
		}
	}
	return bytes, nil
}

type asMachine struct {
	http.RoundTripper
	agent string
}

func (m asMachine) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("User-Agent", m.agent)
	return m.RoundTripper.RoundTrip(r)
}

// run prints what the cache sends for each byte that it fetches, and its share of the traffic.
func (f *listedFleet) run(ctx context.Context, skew float64, out io.Writer) error {
	traffic := f.newTraffic(skew)
	if err := f.restart(ctx); err != nil {
		return err
	}
	var total atomic.Int64
	half, end, err := f.play(ctx, f.cache.URL, traffic.perRound/installSize, func(ctx context.Context) error {
		bytes, err := f.install(ctx, traffic.draw)
		total.Add(int64(bytes))
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%6.2f%12.2f%12.2f%14.0f%%\n", skew, end.Sent/end.Fetched, (end.Sent-half.Sent)/(end.Fetched-half.Fetched), 100*end.Sent/float64(total.Load()))
	if f.Kills == 0 {
		return nil
	}
	broken := map[*cluster.Server][]int64{}
	for i := range f.Kills {
		for _, victim := range []*cluster.Server{f.cache, f.mirrors[i%2]} {
			count, err := f.kill(ctx, victim, traffic.draw)
			if err != nil {
				return err
			}
			broken[victim] = append(broken[victim], count)
		}
	}
	fmt.Fprintf(out, "installs broken, of %d under way, by killing the cache: %v; a mirror: %v %v\n", cacheReaders, broken[f.cache], broken[f.mirrors[0]], broken[f.mirrors[1]])
	return nil
}

// kill counts the installs that a server's death breaks, and then starts it again.
func (f *listedFleet) kill(ctx context.Context, victim *cluster.Server, draw func() int) (int64, error) {
	var broken atomic.Int64
	var readers errgroup.Group
	end := time.Now().Add(4 * time.Second)
	for range cacheReaders {
		readers.Go(func() error {
			for time.Now().Before(end) {
				if _, err := f.install(ctx, draw); errors.Is(err, errWrong) {
					return err
				} else if err != nil {
					broken.Add(1)
				}
			}
			return nil
		})
	}
	delay.For(ctx, 3*time.Second)
	victim.Kill()
	if err := errors.Join(readers.Wait(), victim.Start()); err != nil {
		return 0, err
	}
	return broken.Load(), f.awaitAll(ctx)
}
