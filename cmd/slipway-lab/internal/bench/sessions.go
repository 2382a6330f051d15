package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

const (
	fleetRate    = 22 // sessions a second
	regulars     = 64 // returning clients, which take turns
	publishEvery = 2 * time.Second
)

// crowd is returning clients of one mirror. A session opens new connections,
// reads the whole index, of which its cache holds an earlier copy, and then three
// small files.
type crowd struct {
	*slipway
	idle     chan string // their state folders, longest idle first
	versions sync.Map    // number to expected
}

type expected struct {
	tree  *standin.Tree
	index uint32 // its CRC
}

// sessions raises the rate until the sessions fall behind, while a small change
// is published every two seconds and versions expire after ten.
func (s *slipway) sessions(ctx context.Context) error {
	c := &crowd{slipway: s, idle: make(chan string, regulars)}
	if err := c.publishNext(ctx, s.Tree, s.Tree.Tree().All()); err != nil {
		return err
	}
	return s.withTwoCores(ctx, func() error {
		for range regulars {
			c.idle <- s.reader(nil).State
		}
		if _, err := repeat(regulars, func() (cost, error) { return cost{}, c.session(ctx) }); err != nil {
			return err
		}
		publishing, stop := context.WithCancel(ctx)
		var group errgroup.Group
		group.Go(func() (err error) {
			for state := s.Tree; err == nil && delay.For(publishing, publishEvery); {
				next := state.Next(standin.Small)
				state = next.After
				err = c.publishNext(ctx, state, slices.Values(next.Files()))
			}
			return err
		})
		group.Go(func() error {
			defer stop()
			if err := c.ramp(ctx); err != nil {
				return err
			}
			return c.saturate(ctx)
		})
		return group.Wait()
	})
}

func (c *crowd) publishNext(ctx context.Context, state standin.State, files iter.Seq[standin.File]) error {
	tree := state.Tree()
	c.versions.Store(c.head+1, expected{tree, crc32.ChecksumIEEE(tree.Index().Bytes())})
	_, err := c.publishStream(ctx, files)
	return err
}

func (c *crowd) ramp(ctx context.Context) error {
	for rate, length := fleetRate, 20*time.Second; ; rate, length = rate*3, 4*time.Second {
		before := c.mirror.Usage().CPU
		costs, err := c.arrive(ctx, rate, length)
		if err != nil {
			return err
		}
		cpu := (c.mirror.Usage().CPU - before) / time.Duration(len(costs))
		c.report(fmt.Sprintf("sessions at %d/s", rate), costs, "mirror CPU "+formatTime(cpu)+" each")
		if slices.ContainsFunc(costs, func(c cost) bool { return c.took > length/4 }) {
			return nil
		}
	}
}

// arrive starts sessions at random times, however slow the earlier ones are.
func (c *crowd) arrive(ctx context.Context, rate int, length time.Duration) ([]cost, error) {
	costs := make([]cost, rate*int(length.Seconds()))
	var group errgroup.Group
	due := time.Now()
	for i := range costs {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
		delay.For(ctx, time.Until(due))
		began := due
		group.Go(func() error {
			err := c.session(ctx)
			costs[i].took = time.Since(began)
			return err
		})
	}
	return costs, group.Wait()
}

func (c *crowd) session(ctx context.Context) error { return c.sessionOver(ctx, new(http.Transport)) }

func (c *crowd) sessionOver(ctx context.Context, transport http.RoundTripper) error {
	state := <-c.idle
	defer func() { c.idle <- state }()
	web := &http.Client{Transport: transport}
	defer web.CloseIdleConnections()
	reader, err := client.Open(c.cluster.Repo, client.Options{StateDir: state, Mirrors: []string{c.mirror.URL}, HTTPClient: web})
	if err != nil {
		return err
	}
	defer reader.Close()
	session, err := reader.Pin(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	want, ok := c.versions.Load(session.Version())
	if !ok {
		return fmt.Errorf("version %d was never published", session.Version())
	}
	return errors.Join(want.(expected).readIndex(session), want.(expected).readFiles(session))
}

func (e expected) readIndex(session *client.Session) error {
	index, err := session.Open(standin.IndexPath)
	if err != nil {
		return err
	}
	defer index.Close()
	sum := crc32.NewIEEE()
	if _, err := io.Copy(sum, index); err != nil || sum.Sum32() != e.index {
		return errors.Join(fmt.Errorf("the index of version %d is wrong", session.Version()), err)
	}
	return nil
}

func (e expected) readFiles(session *client.Session) error {
	files := popular(e.tree, 3)
	if err := session.Prefetch(files[0].Path, files[1].Path, files[2].Path); err != nil {
		return err
	}
	for _, f := range files {
		if content, err := session.ReadFile(f.Path); err != nil || !bytes.Equal(content, f.Bytes()) {
			return errors.Join(fmt.Errorf("%s of version %d is wrong", f.Path, session.Version()), err)
		}
	}
	return nil
}
