package watch

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
)

// Remote reads a watcher's record, and gives its times by this machine's clock.
// It is for one goroutine at a time.
type Remote struct {
	url    string
	client *http.Client
	clock  clockSample // the best so far
	cursor time.Time   // of the last event read, by the watcher's clock

	// Heard is when the watcher last answered.
	Heard time.Time
}

// clockSample compares two clocks by one exchange, as NTP does.
type clockSample struct {
	at        time.Time
	offset    time.Duration // how far the watcher's clock is ahead, if both ways took equally long
	roundTrip time.Duration
}

func compareClocks(sent time.Time, r reply, received time.Time) clockSample {
	return clockSample{
		at:        received,
		offset:    (r.Asked.Sub(sent) + r.Answered.Sub(received)) / 2,
		roundTrip: received.Sub(sent) - r.Answered.Sub(r.Asked),
	}
}

// beats reports whether a sample has a lower bound on its error than an older one.
// A queue can delay one way alone, and clocks drift apart by up to 50 parts in a million.
func (s clockSample) beats(older clockSample) bool {
	drift := s.at.Sub(older.at) / 20_000
	return older.at.IsZero() || s.roundTrip/2 < older.roundTrip/2+drift
}

// NewRemote returns a reader of the watcher of a server, for events from now on.
func NewRemote(server string) (*Remote, error) {
	host, port, err := Address(server)
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: &http.Transport{}, Timeout: 2 * longestWait}
	return &Remote{url: "http://" + net.JoinHostPort(host, port), client: client, cursor: time.Unix(0, 0)}, nil
}

// Close ends the connection.
func (r *Remote) Close() { r.client.CloseIdleConnections() }

// Offset returns how far the watcher's clock is ahead.
func (r *Remote) Offset() time.Duration { return r.clock.offset }

// Connect compares the clocks a few times, which is best done while the links are idle.
// Events from before it are skipped.
func (r *Remote) Connect(ctx context.Context) error {
	const exchanges = 5
	for range exchanges {
		answer, err := r.ask(ctx, "/clock")
		if err != nil {
			return err
		}
		r.cursor = answer.Answered
	}
	return nil
}

// Events returns the events since the last call. It waits a few seconds for one.
func (r *Remote) Events(ctx context.Context) ([]Event, error) {
	answer, err := r.ask(ctx, fmt.Sprint("/events?since=", r.cursor.UnixNano()))
	if err != nil {
		return nil, err
	}
	for i, e := range answer.Events {
		r.cursor = e.At
		answer.Events[i].At = r.local(e.At)
	}
	return answer.Events, nil
}

// Usage returns what the server has used since a time.
func (r *Remote) Usage(ctx context.Context, since time.Time) (Usage, error) {
	answer, err := r.ask(ctx, fmt.Sprint("/usage?since=", since.Add(r.clock.offset).UnixNano()))
	for i, outage := range answer.Usage.Outages {
		answer.Usage.Outages[i] = Span{From: r.local(outage.From), To: r.local(outage.To)}
	}
	return answer.Usage, err
}

func (r *Remote) local(t time.Time) time.Time { return t.Add(-r.clock.offset) }

func (r *Remote) ask(ctx context.Context, path string) (reply, error) {
	sent := time.Now()
	body, err := cluster.Get(ctx, r.client, r.url+path)
	received := time.Now()
	if err != nil {
		return reply{}, err
	}
	var answer reply
	if err := json.Unmarshal(body, &answer); err != nil {
		return reply{}, fmt.Errorf("%s is not a watcher: %w", r.url, err)
	}
	r.Heard = received
	sample := compareClocks(sent, answer, received)
	if sample.beats(r.clock) {
		r.clock = sample
	}
	return answer, nil
}
