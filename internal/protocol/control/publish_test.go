package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// claimant starts a node that gives one reply to Leads, and acknowledges any publish with a version.
func (f fixture) claimant(reply Leadership, refusal error, version uint64) string {
	mux := http.NewServeMux()
	Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return reply, refusal })
	HandlePublish(mux, func(context.Context, Caller, Request, io.Reader) (Outcome, error) {
		return Outcome{Version: version}, refusal
	})
	return f.serve(mux)
}

func TestAPublishGoesOnlyToAConfirmedLeader(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		const afterRecovery = trust.EpochSize + 2
		leader := f.claimant(Leadership{}, nil, 7) // every node's credential has the name 1
		naming := func(address, id string) string {
			return f.claimant(Leadership{}, &RetryError{Reason: "follower", Leader: address, LeaderID: id}, 0)
		}
		first, recovery := recoveredKeys()
		down := f.network.NewAddress()
		removed := f.claimant(Leadership{}, nil, 666)
		for name, c := range map[string]struct {
			origins []string // the client turns to the first
			want    uint64
		}{
			"beside a silent node":       {[]string{leader, f.frozen(), naming(leader, "")}, 7},
			"under another address":      {[]string{leader, f.frozen(), naming(f.frozen(), "1")}, 7},
			"past a removed node":        {[]string{removed, naming(leader, "2"), naming(leader, "2")}, 7},
			"a removed node alone":       {[]string{removed, f.frozen(), f.frozen()}, 0},
			"against one follower":       {[]string{removed, f.frozen(), naming(f.frozen(), "2")}, 0},
			"a recovered node":           {[]string{f.claimant(Leadership{Epoch: 1, KeyList: recovery}, nil, afterRecovery), down, naming("", "")}, afterRecovery},
			"one that is opposed":        {[]string{f.claimant(Leadership{Epoch: 1, KeyList: recovery}, nil, 666), down, naming(f.frozen(), "2")}, 0},
			"one that only says that is": {[]string{f.claimant(Leadership{Recovered: true, KeyList: first.Note(1)}, nil, 666), f.frozen(), f.frozen()}, 0},
		} {
			client := f.client(time.Minute, c.origins...)
			client.leader.Store(&route{node: c.origins[0]})
			client.news.keys = first
			began := time.Now()
			outcome, err := client.Publish(t.Context(), Request{}, nil)
			if c.want == 0 {
				if err == nil || !strings.Contains(err.Error(), "today's repo.toml") {
					t.Errorf("%s: got version %d, %v", name, outcome.Version, err)
				}
			} else if waited := time.Since(began); err != nil || outcome.Version != c.want || waited >= firstReplyTimeout/4 {
				t.Errorf("%s: got version %d, %v, after %v of simulated time", name, outcome.Version, err, waited)
			}
		}
	})
}

func TestEffectsThatAreCutOffAreAskedForAgain(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		const count = 5000 // of 4 kB each, which is more than a plain reply holds
		var calls atomic.Int64
		node := f.node("", func(_ context.Context, _ Caller, r Request, _ io.Reader) (Outcome, error) {
			first := calls.Add(1) == 1
			return Outcome{}, r.Effects(Outcome{Version: 7}, func(yield func(manifest.Change, error) bool) {
				for i := range count {
					if first && i == count/2 {
						yield(manifest.Change{}, errors.New("the disk failed"))
						return
					}
					if !yield(manifest.Change{Path: fmt.Sprintf("%4000d", i)}, nil) {
						return
					}
				}
			})
		})
		got := 0
		outcome, err := f.client(time.Minute, node).Publish(t.Context(), Request{DryRun: true, Effects: func(_ Outcome, effects changeSeq) error {
			got = 0
			for _, err := range effects {
				if err != nil {
					return err
				}
				got++
			}
			return nil
		}}, nil)
		if err != nil || outcome.Version != 7 || got != count {
			t.Errorf("got %d effects, and %+v, %v", got, outcome, err)
		}
	})
}

func TestAnUnknownConditionIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		const unknown = `{"unless":"x"}`
		err := f.client(time.Minute, f.node("", answers(nil))).do(t.Context(), publishPath, fromBytes([]byte(unknown+"\n")), new(Outcome))
		if !errors.Is(err, fail.ErrUsage) {
			t.Errorf("in a request: %v", err)
		}
		if err := (&Request{IntentSize: len(unknown)}).ReadIntent(strings.NewReader(unknown)); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("in an intent: %v", err)
		}
	})
}

func FuzzReadIntent(f *testing.F) {
	sample := must((&Intent{Delete: []Path{"a\xff"}, Exclusions: &Exclusions{Files: []IgnoreFile{{"d", "# \xe9\n*.o"}}}}).encode())
	for _, size := range []int{len(sample), len(sample) + 1, -1, MaxIntent + 1} {
		f.Add(size, sample)
	}
	f.Fuzz(func(t *testing.T, size int, body []byte) {
		first := Request{IntentSize: size}
		if err := first.ReadIntent(bytes.NewReader(body)); err != nil {
			if !errors.Is(err, fail.ErrUsage) {
				t.Fatal(err)
			}
			return
		}
		encoded := must(first.Intent.encode())
		second := Request{IntentSize: len(encoded)}
		if err := second.ReadIntent(bytes.NewReader(encoded)); err != nil || !bytes.Equal(must(second.Intent.encode()), encoded) {
			t.Errorf("%s comes back as %+v, %v", encoded, second.Intent, err)
		}
	})
}

func TestAPublisherFromBefore060IsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		_, err := Call[Request, Outcome]("/v1/publish3").Do(t.Context(), f.client(time.Minute, f.node("", answers(nil))), Request{})
		if !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("got %v", err)
		}
	})
}

func recoveredKeys() (first *trust.Chain, recovery []byte) {
	root := testrepo.NewSigner()
	list := trust.FirstKeyList("test", testrepo.NewSigner().Public())
	first = must(must(trust.NewChain("test", root.Public())).Extend(must(root.SignKeyList(list))))
	return first, must(root.SignKeyList(list.Recover(testrepo.NewSigner().Public(), 1)))
}
