package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// recording is a transport that notes the requests of one session.
type recording struct {
	http.Transport
	mu        sync.Mutex
	exchanges []exchange
}

type exchange struct {
	request *http.Request
	body    []byte
	reply   int64 // its length
}

func (r *recording) RoundTrip(request *http.Request) (*http.Response, error) {
	e := exchange{request: request}
	if request.Method == http.MethodPost {
		body, _ := request.GetBody() // it is in memory
		e.body, _ = io.ReadAll(body)
	}
	response, err := r.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	reply, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(reply))
	e.reply = int64(len(reply))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.exchanges = append(r.exchanges, e)
	return response, err
}

// replay repeats the requests on a new connection. Each that names objects must
// get as many bytes as it first did.
func (r *recording) replay(ctx context.Context) error {
	var web http.Transport
	defer web.CloseIdleConnections()
	for _, e := range r.exchanges {
		request := e.request.Clone(ctx)
		if e.body != nil {
			request.Body = io.NopCloser(bytes.NewReader(e.body))
		}
		response, err := web.RoundTrip(request)
		if err != nil {
			return err
		}
		n, err := io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		if err != nil || response.StatusCode != http.StatusOK || (e.body != nil && n != e.reply) {
			return errors.Join(fmt.Errorf("replaying %s: %s with %d bytes, not %d", request.URL.Path, response.Status, n, e.reply), err)
		}
	}
	return nil
}

// saturate finds the mirror's own limit. Real clients give out long before it,
// as each hashes the whole index, so it records a session of each regular and
// repeats their requests as fast as the mirror answers.
func (c *crowd) saturate(ctx context.Context) error {
	const sessions, atOnce = 6000, 32 // few enough to end before the versions do
	var recordings []*recording
	// The first turn brings every cache up to date, and the second follows one change.
	for _, pause := range []time.Duration{0, publishEvery} {
		time.Sleep(pause)
		recordings = nil
		var turn errgroup.Group
		for range regulars {
			r := new(recording)
			recordings = append(recordings, r)
			turn.Go(func() error { return c.sessionOver(ctx, r) })
		}
		if err := turn.Wait(); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	costs := make([]cost, sessions)
	start := time.Now()
	before := c.mirror.Usage().CPU
	for i := range costs {
		group.Go(func() (err error) {
			costs[i], err = timed(func() error { return recordings[rand.IntN(regulars)].replay(ctx) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	took := time.Since(start)
	cpu := c.mirror.Usage().CPU - before
	c.report("sessions replayed", costs, fmt.Sprintf("%.0f a second", sessions/took.Seconds()),
		fmt.Sprintf("mirror CPU %s each, %.2f cores", formatTime(cpu/sessions), cpu.Seconds()/took.Seconds()))
	return nil
}
