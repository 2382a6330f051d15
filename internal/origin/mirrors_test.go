package origin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// standIn is a mirror's key, and a URL that passes requests on to an origin node.
type standIn struct {
	t      *testing.T
	url    string
	client *control.Client
}

// newStandIn starts one. wrap may change its requests and answers.
func newStandIn(t *testing.T, c *cluster, name string, behind *testcluster.Node, wrap func(http.Handler) http.Handler) standIn {
	target, err := url.Parse(behind.URL)
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = http.DefaultClient.Transport
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	listener := testcluster.Network.Listen()
	server := &http.Server{Handler: wrap(proxy)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return standIn{t, "http://" + listener.Addr().String(), c.Client(c.Grant(credential.Mirror, name))}
}

func honestly(next http.Handler) http.Handler { return next }

// answering has handler answer for the paths with that prefix.
func answering(prefix string, handler http.HandlerFunc) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		mux := http.NewServeMux()
		mux.Handle("/", next)
		mux.Handle(prefix, handler)
		return mux
	}
}

func (s standIn) checkIn(version uint64) fleet.Advice {
	advice, err := s.client.CheckIn(s.t.Context(), fleet.Report{URL: s.url, Version: version, Relay: true})
	check(s.t, err)
	return advice
}

func signedList(ctx context.Context, c *cluster, n *testcluster.Node) (trust.MirrorList, error) {
	chain, _ := c.Repo.Chain()
	note, _ := n.Reader().Mirrors(ctx)
	return chain.OpenMirrors(note)
}

func TestTheMirrorListFollowsGrantsAndOutlastsTheLeader(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		version := c.Publish(files{"f": "one"})
		old := c.Leader()
		for _, name := range []string{"good", "gone"} {
			newStandIn(t, c, name, old, honestly).checkIn(version)
		}
		if status, err := admin.AwaitFleet(ctx, c.Repo, admin.Goal{Version: version}, time.Minute); err != nil || len(status.Mirrors) != 2 {
			t.Fatalf("%+v, %v", status, err)
		}
		_, err := admin.AwaitFleet(ctx, c.Repo, admin.Goal{Version: version + 1}, 0)
		wantError(t, err, fail.ErrUnavailable)
		check(t, c.Admin.Revoke(ctx, "gone"))
		wantList := func(n *testcluster.Node, firstOrigin string) {
			testcluster.Eventually(t, func() error {
				list, err := signedList(ctx, c, n)
				if err == nil && (len(list.Mirrors) != 1 || list.Mirrors[0].Name != "good" || list.Origins[0] != firstOrigin) {
					err = fmt.Errorf("%s lists %+v", n.Address, list)
				}
				return err
			})
		}
		for _, n := range c.Nodes {
			wantList(n, old.URL)
		}
		old.Stop()
		wantList(c.Leader(), c.Leader().URL)
	})
}

func TestOnlyMirrorsThatServeRightAndCurrentBytesAreListed(t *testing.T) {
	for name, content := range map[string]string{"small": "genuine", "large": strings.Repeat("abcdefghijklmnopq", 100_000)} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) { checkManyMirrors(t, c, content) })
		})
	}
}

func checkManyMirrors(t *testing.T, c *cluster, content string) {
	node := c.Nodes[0]
	c.Publish(files{"a b/c%d?e#f": "old"})
	response, err := http.Get(node.URL + "/head")
	check(t, err)
	defer response.Body.Close()
	oldHead, err := io.ReadAll(response.Body)
	check(t, err)
	version := c.Publish(files{"a b/c%d?e#f": content})

	var sent atomic.Int64
	cases := map[string]struct {
		wrap     func(http.Handler) http.Handler
		unlisted string
	}{
		"honest": {wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet { // as a proxy that limits bodies would
					http.Error(w, "too large", http.StatusRequestEntityTooLarge)
					return
				}
				next.ServeHTTP(countingWriter{w, &sent}, r)
			})
		}},
		"ignores-range": {wrap: answering("/v/", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, content) })},
		"redirects": {wrap: answering("/v/", func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, node.URL+r.RequestURI, http.StatusMovedPermanently)
		})},
		"alters": {answering("/v/", func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(bytes.ToUpper([]byte(content))))
		}), "bytes differ"},
		"replays": {answering("/head", func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Slipway-Protocol", "1")
			_, _ = w.Write(oldHead)
		}), "offers version 1"},
		"lacks-files": {answering("/v/", http.NotFound), "404"},
		"hangs":       {answering("/v/", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }), "no answer"},
		"other-site":  {answering("/head", func(http.ResponseWriter, *http.Request) {}), "not a Slipway server"},
	}
	mirrors := map[string]standIn{}
	for name, mirror := range cases {
		mirrors[name] = newStandIn(t, c, name, node, mirror.wrap)
		mirrors[name].checkIn(version)
	}
	time.Sleep(25 * time.Second)

	list, err := signedList(t.Context(), c, node)
	check(t, err)
	for name, mirror := range cases {
		listed := strings.Contains(fmt.Sprint(list.Mirrors), name)
		why := mirrors[name].checkIn(version).Unlisted
		if listed != (mirror.unlisted == "") || listed != (why == "") || !strings.Contains(why, mirror.unlisted) {
			t.Errorf("%s: listed is %v, because of %q", name, listed, why)
		}
	}
	if sent.Load() > 6<<10 {
		t.Errorf("checks cost a good mirror %d bytes", sent.Load())
	}
}

type countingWriter struct {
	http.ResponseWriter
	count *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.count.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func TestARelayInItsFirstCopyIsAdvisedWithinASecond(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		time.Sleep(time.Minute)
		cold := newStandIn(t, c, "cold", c.Nodes[0], honestly)
		other := newStandIn(t, c, "other", c.Nodes[0], honestly)
		cold.checkIn(0)
		time.Sleep(time.Second / 2)
		if sources := other.checkIn(0).Spares; len(sources) != 1 || sources[0] != cold.url {
			t.Errorf("the sources are %v", sources)
		}
	})
}

func TestWhatAMirrorHasReportedOutlastsTheLeader(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			simulate(t, nodes, func(t *testing.T, c *cluster) {
				c.Publish(files{"f": "one"})
				version := c.Publish(files{"f": "two"})
				old := c.Leader()
				mirror := newStandIn(t, c, "m", old, honestly)
				mirror.checkIn(version)
				time.Sleep(6 * time.Second)
				old.Stop()
				if nodes == 1 {
					old.Start()
				}
				if told := mirror.checkIn(1).Told; told != version {
					t.Errorf("with %d nodes it is told %d", nodes, told)
				}
			})
		})
	}
}

func TestWaitingForTheFleet(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		wait := func(fraction float64, want error) {
			t.Helper()
			time.Sleep(2 * time.Second) // a node keeps its view of the fleet for one
			start := time.Now()
			_, err := admin.AwaitFleet(t.Context(), c.Repo, admin.Goal{Version: version, Fraction: fraction, Deadline: 5 * time.Second}, time.Second)
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			if took := time.Since(start); want != nil && took != 5*time.Second {
				t.Errorf("it gave up after %v", took)
			}
		}
		time.Sleep(time.Minute)
		wait(0, fail.ErrUnavailable) // there is no mirror

		var mirrors []standIn
		for i := range 4 {
			mirrors = append(mirrors, newStandIn(t, c, fmt.Sprint("m", i), c.Nodes[0], honestly))
			mirrors[i].checkIn(version)
		}
		wait(1, nil)
		version = c.Publish(files{"f": "two"})
		time.Sleep(time.Minute)
		wait(0, fail.ErrUnavailable) // all are silent

		mirrors[0].checkIn(version)
		mirrors[1].checkIn(version)
		wait(0, nil)
		mirrors[2].checkIn(version - 1)
		wait(0, fail.ErrUnavailable)
		wait(0.5, nil)
		wait(0.6, fail.ErrUnavailable)

		// A new leader counts those that it has yet to hear from.
		c.Nodes[0].Stop()
		c.Nodes[0].Start()
		mirrors[0].checkIn(version)
		wait(0, fail.ErrUnavailable)
		wait(0.5, fail.ErrUnavailable)
	})
}

func TestALeaderThatHasLostTheListDoesNotReplaceItWithAnEmptyOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		version := c.Publish(files{"f": "one"})
		mirror := newStandIn(t, c, "m", node, honestly)
		node.Stop()
		disk, err := store.Open(filepath.Join(node.Dir, store.DirName), store.Options{})
		check(t, err)
		check(t, errors.Join(disk.SetMeta("bulletin/mirrors", nil), disk.Close()))
		node.Start()
		time.Sleep(10 * time.Second)
		if list, err := signedList(t.Context(), c, node); err == nil {
			t.Fatalf("it signed %+v", list)
		}
		mirror.checkIn(version)
		time.Sleep(time.Second)
		if list, err := signedList(t.Context(), c, node); err != nil || len(list.Mirrors) != 1 {
			t.Errorf("got %+v, %v", list, err)
		}
	})
}

func TestARelaysRatingAndPlanOutlastTheLeader(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		old := c.Leader()
		behind := c.Nodes[(slices.Index(c.Nodes, old)+1)%len(c.Nodes)]
		relay, leaf := newStandIn(t, c, "relay", behind, honestly), newStandIn(t, c, "leaf", behind, honestly)
		asRelay := fleet.Report{URL: relay.url, Relay: true, Version: version, OriginRTT: time.Millisecond, PlanSum: fleet.Plan{}.Sum()}
		second := map[string]time.Duration{relay.url: time.Second}
		asLeaf := fleet.Report{
			Version: version, OriginRTT: time.Millisecond, PlanSum: asRelay.PlanSum, Link: fleet.Link{Down: 20e6},
			Received: map[string]uint64{relay.url: 15e6}, Waited: second, Sending: second,
		}
		for range 4 {
			_, err := relay.client.CheckIn(t.Context(), asRelay)
			check(t, err)
			_, err = leaf.client.CheckIn(t.Context(), asLeaf)
			check(t, err)
			time.Sleep(3 * time.Second)
		}

		old.Stop()
		c.Leader()
		advice, err := leaf.client.CheckIn(t.Context(), fleet.Report{OriginRTT: time.Millisecond, PlanSum: asRelay.PlanSum})
		if err != nil || advice.Plan == nil || !slices.Equal(advice.Plan.Sources(), []string{relay.url}) {
			t.Fatalf("before the relay has checked in, the advice is %+v, %v", advice, err)
		}
		_, err = relay.client.CheckIn(t.Context(), asRelay)
		check(t, err)
		status, _ := admin.AwaitFleet(t.Context(), c.Repo, admin.Goal{Version: version}, 0)
		if !slices.ContainsFunc(status.Mirrors, func(m fleet.MirrorView) bool { return m.Level == 1 && m.Rating == 30e6 }) {
			t.Errorf("the mirrors are %+v", status.Mirrors)
		}
	})
}
