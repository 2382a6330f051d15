package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

type publishFunc = func(context.Context, Caller, Request, io.Reader) (Outcome, error)

type fixture struct {
	*testing.T
	admin   *credential.Credential
	network *testnet.Network
}

// simulate runs a test with a simulated clock and network.
func simulate(t *testing.T, test func(*testing.T, fixture)) {
	testnet.Bubble(t, func(t *testing.T) { test(t, fixture{t, must(credential.NewAuthority()), new(testnet.Network)}) })
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// listen opens the control port of a new address.
func (f fixture) listen() (address string, l net.Listener) {
	address = f.network.NewAddress()
	return address, f.network.ListenAt(config.ControlAddr(address))
}

// node starts a server that leads unless it has a leader to name.
func (f fixture) node(leader string, publish publishFunc) string {
	mux := http.NewServeMux()
	var redirect error
	if leader != "" {
		redirect = &RetryError{Reason: "follower", Leader: leader}
	}
	Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, redirect })
	Begin.Handle(mux, func(context.Context, Caller, None) (Ticket, error) { return Ticket{}, redirect })
	HandlePublish(mux, func(ctx context.Context, from Caller, r Request, body io.Reader) (Outcome, error) {
		if _, err := io.Copy(io.Discard, body); err != nil {
			return Outcome{}, err
		}
		return publish(ctx, from, r, body)
	})
	return f.serve(mux)
}

// serve starts a node that leads, unless mux says otherwise.
func (f fixture) serve(mux *http.ServeMux) string {
	others := http.NewServeMux()
	Leads.Handle(others, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, nil })
	mux.Handle("/v1/", others)
	return f.serveAs("1", mux)
}

func (f fixture) serveAs(name string, mux *http.ServeMux) string {
	return f.serveFollowing(name, "", mux)
}

// serveFollowing starts a node that endorses a leader.
func (f fixture) serveFollowing(name, leaderID string, mux *http.ServeMux) string {
	address, l := f.listen()
	server := &httptest.Server{Listener: l, Config: &http.Server{Handler: mux}}
	secure := must(must(f.admin.Issue(credential.Origin, name)).ServerTLS(f.admin.CertificatePEM()))
	server.TLS = Endorsing(secure, func() string { return leaderID })
	server.StartTLS()
	f.Cleanup(server.Close)
	return address
}

// frozen returns a node that takes connections and never says a word.
func (f fixture) frozen() string {
	address, l := f.listen()
	f.Cleanup(func() { l.Close() })
	return address
}

func (f fixture) client(timeout time.Duration, nodes ...string) *Client {
	c := NewClient(nodes, must(f.admin.ClientTLS(f.admin.CertificatePEM())), timeout)
	c.http.DialContext = f.network.Dial
	f.Cleanup(c.Close)
	return c
}

// answers gives each of errs in turn, and then the last for ever.
func answers(errs ...error) publishFunc {
	var calls atomic.Int64
	return func(context.Context, Caller, Request, io.Reader) (Outcome, error) {
		return Outcome{Version: 7}, errs[min(int(calls.Add(1)), len(errs))-1]
	}
}

func TestFindsALeaderThatIsNotListed(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		leader := f.node("", answers(nil))
		client := f.client(time.Minute, f.frozen(), f.node(leader, nil), f.node(leader, nil))
		if outcome, err := client.Publish(t.Context(), Request{}, nil); err != nil || outcome.Version != 7 {
			t.Errorf("%+v, %v", outcome, err)
		}
	})
}

func TestBeginFindsTheLeaderItself(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		var calls atomic.Int64
		client := func(err error) *Client {
			mux := http.NewServeMux()
			Begin.Handle(mux, func(context.Context, Caller, None) (Ticket, error) { return Ticket{Version: uint64(calls.Add(1))}, err })
			leader := f.serve(mux)
			return f.client(time.Minute, f.frozen(), leader, f.node(leader, nil))
		}
		if ticket, err := client(nil).Begin(t.Context()); err != nil || ticket.Version != 1 {
			t.Errorf("%+v, %v", ticket, err)
		}
		if _, err := client(ErrDenied).Begin(t.Context()); !errors.Is(err, ErrDenied) {
			t.Errorf("a refusal came back as %v", err)
		}
	})
}

func TestAPeersCallsNeverGoToTheLeader(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		follower := f.node(f.node("", answers(nil)), nil)
		peer := NewPeer(follower, &http.Transport{DialContext: f.network.Dial, TLSClientConfig: must(f.admin.ClientTLS(f.admin.CertificatePEM()))}, time.Minute)
		defer peer.Close()
		for range 2 {
			if _, err := Leads.Do(t.Context(), peer, None{}); err == nil || err.Error() != "follower" {
				t.Errorf("a call to a follower gave %v", err)
			}
		}
	})
}

func TestAnOutcomeIsUnknownOnlyIfACopyMayStillLand(t *testing.T) {
	turnedAway, proposed := &RetryError{Reason: "no leader"}, &RetryError{Reason: "deposed", Proposed: true}
	conflict := Decided{&manifest.ConflictError{Paths: []string{"a\xff"}, Total: 1}}
	for name, c := range map[string]struct {
		answers []error
		want    error
	}{
		"never proposed":             {[]error{turnedAway}, fail.ErrUnavailable},
		"proposed, then no leader":   {[]error{proposed, turnedAway}, fail.ErrUnknownOutcome},
		"proposed, then landed":      {[]error{proposed, nil}, nil},
		"proposed, then in conflict": {[]error{proposed, conflict}, fail.ErrConflict},
		"proposed, then locked out":  {[]error{proposed, ErrDenied}, fail.ErrUnknownOutcome},
		"locked out":                 {[]error{ErrDenied}, ErrDenied},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f fixture) {
				_, err := f.client(3*time.Second, f.node("", answers(c.answers...))).Publish(t.Context(), Request{ID: "1"}, nil)
				if !errors.Is(err, c.want) || errors.Is(err, fail.ErrUnknownOutcome) != errors.Is(c.want, fail.ErrUnknownOutcome) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestDoubtOutlastsAnUploadToTheNextLeader(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		client := f.client(time.Minute, f.node("", answers(&RetryError{Proposed: true}, ErrIncomplete, errors.New("disk full"))))
		for _, want := range []error{ErrIncomplete, fail.ErrUnknownOutcome} {
			if _, err := client.Publish(t.Context(), Request{ID: "1"}, nil); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
	})
}

func TestTheTimeoutRunsOnlyWithoutProgress(t *testing.T) {
	const timeout = 3 * time.Second
	for step, want := range map[uint64]error{1: nil, 0: fail.ErrUnknownOutcome} {
		t.Run(strconv.FormatUint(step, 10), func(t *testing.T) {
			simulate(t, func(t *testing.T, f fixture) {
				node := f.node("", func(ctx context.Context, from Caller, _ Request, _ io.Reader) (Outcome, error) {
					for began := time.Now(); ctx.Err() == nil && (step == 0 || time.Since(began) < timeout*3/2); time.Sleep(keepAliveEvery / 4) {
						from.Progress.Add(step)
					}
					return Outcome{}, ctx.Err()
				})
				if _, err := f.client(timeout, node).Publish(t.Context(), Request{}, nil); !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			})
		})
	}
}

func FuzzPath(f *testing.F) {
	f.Add("a b/%2F\xff\n\"+")
	f.Fuzz(func(t *testing.T, path string) {
		var got Path
		if err := json.Unmarshal(must(json.Marshal(Path(path))), &got); err != nil || string(got) != path {
			t.Errorf("%q came back as %q: %v", path, got, err)
		}
	})
}

func FuzzBodies(f *testing.F) {
	f.Add([]byte("{\"id\":\"0.a\"}\n\x00\x04\x01a\x00\x00"))
	f.Add(object.New([]byte("a")).Append(nil))
	mux := http.NewServeMux()
	HandlePublish(mux, func(_ context.Context, _ Caller, _ Request, body io.Reader) (_ Outcome, err error) {
		for _, err = range Stream(bufio.NewReader(body), manifest.ReadChange) { //nolint:revive // the last error is all that counts
		}
		return Outcome{}, err
	})
	HandleMissing(mux, func(_ context.Context, _ Caller, _ string, read func() ([]object.ID, error)) ([]bool, error) {
		ids, err := read()
		if err != nil {
			return nil, err
		}
		return make([]bool, len(ids)), nil
	})
	HandleLeafHints(mux, func(_ context.Context, _ Caller, _ string, read func() ([]Leaf, error)) error {
		_, err := read()
		return err
	})
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, path := range []string{publishPath, missingPath, leafHintsPath} {
			reply := httptest.NewRecorder()
			mux.ServeHTTP(withDeadlines{reply}, httptest.NewRequest(http.MethodPost, "https://origin"+path, bytes.NewReader(body)))
			if !json.Valid(reply.Body.Bytes()) {
				t.Errorf("%s gave %d %q", path, reply.Code, reply.Body)
			}
		}
	})
}

type withDeadlines struct{ http.ResponseWriter }

func (withDeadlines) SetReadDeadline(time.Time) error { return nil }
