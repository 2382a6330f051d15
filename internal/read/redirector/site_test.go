package redirector

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/serve/host"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

const (
	apt  = "Debian APT-HTTP/1.3 (2.6.1)"
	wget = "Wget/1.21.3"
)

// site is a repository with two listed mirrors, on a simulated clock. Its own door is a lone redirector.
type site struct {
	*testrepo.Repo
	*door
	t       *testing.T
	a, b    *testrepo.Server
	network testnet.Network
	client  *http.Client
}

// A door is one redirector.
type door struct {
	site   *site
	config Config
	url    string
	stop   func()
	// cutOff makes its calls to peers hang, and theirs to it.
	cutOff atomic.Bool
	// behindNAT makes its calls to itself fail.
	behindNAT bool
}

func simulate(t *testing.T, test func(*site)) {
	testrepo.Simulate(t, func(t *testing.T, r *testrepo.Repo) {
		s := &site{Repo: r, t: t, a: r.NewMirror(), b: r.NewMirror()}
		s.client = &http.Client{
			Transport:     &http.Transport{DialContext: s.network.Dial, DisableKeepAlives: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		s.door = s.newDoor()
		r.Publish(testrepo.Files{
			"iso/a b+?.iso": "odd", "iso/x.iso": "one", "latest.iso": "-> iso/x.iso", "folder.iso": testrepo.Folder,
			"a/InRelease": "1", "b/InRelease": "1", "pool/app_1.deb": "app 1", "pool/lib_1.deb": "lib 1",
		}, s.a, s.b)
		r.List(s.a, s.b)
		defer func() { s.stop() }()
		test(s)
	})
}

func (s *site) newDoor() *door {
	address := s.network.NewAddress()
	return &door{site: s, url: "http://" + address, stop: func() {}, config: Config{
		Settings:   Settings{Ports: host.Ports{Listen: host.Address(address)}, State: s.t.TempDir()},
		Repository: s.Config, HTTPClient: s.HTTPClient, Logger: slog.New(slog.DiscardHandler),
	}}
}

// start starts the redirector, or restarts it.
func (d *door) start() {
	d.stop()
	listener := d.site.network.ListenAt(string(d.config.Listen))
	r := must(Open(d.config))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- r.Serve(ctx, listener) }()
	d.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			d.site.t.Error(err)
		}
	})
}

type response struct {
	status int
	http.Header
	body string
}

// get asks as curl, unless the headers say otherwise.
func (d *door) get(path string, headers ...string) response {
	request := must(http.NewRequest(http.MethodGet, d.url+path, nil))
	request.Header.Set("User-Agent", "curl/8.0")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	got, err := d.site.client.Do(request)
	if err != nil {
		return response{body: err.Error()}
	}
	defer got.Body.Close()
	return response{got.StatusCode, got.Header, string(must(io.ReadAll(got.Body)))}
}

// as returns the headers of one of many machines that run apt.
func as(machine int) []string { return []string{"User-Agent", fmt.Sprint(apt, " ", machine)} }

func (d *door) wantStatus(want int, path string, headers ...string) response {
	d.site.t.Helper()
	got := d.get(path, headers...)
	if got.status != want {
		d.site.t.Errorf("%s with %q gave %d, %q %s; want %d", path, headers, got.status, got.body, got.Get("Slipway-Reason"), want)
	}
	return got
}

func (d *door) wantBody(want, path string, headers ...string) {
	d.site.t.Helper()
	if got := d.wantStatus(http.StatusOK, path, headers...); got.status == http.StatusOK && got.body != want {
		d.site.t.Errorf("%s with %q gave %q; want %q", path, headers, got.body, want)
	}
}

var machines atomic.Int64

// wantHolders checks where many clients are sent, and to which version there.
func (d *door) wantHolders(path string, holders map[*testrepo.Server]int) {
	d.site.t.Helper()
	got, want := map[string]bool{}, map[string]bool{}
	for range 60 {
		got[d.get(path, "User-Agent", fmt.Sprint("curl/", machines.Add(1))).Get("Location")] = true
	}
	if strings.HasPrefix(path, "/v/") {
		path = "/" + strings.SplitN(path, "/", 4)[3]
	}
	for server, version := range holders {
		want[fmt.Sprintf("%s/v/%d%s", server.URL, version, path)] = true
	}
	if !maps.Equal(got, want) {
		d.site.t.Errorf("%s went to %v; want %v", path, got, want)
	}
}

type holders = map[*testrepo.Server]int

// release replaces the application, and dates both indexes with its version's number.
func (s *site) release(mirrors ...*testrepo.Server) {
	old, next := s.Head.Version, fmt.Sprint(s.Head.Version+1)
	s.Publish(testrepo.Files{
		"a/InRelease": next, "b/InRelease": next, fmt.Sprintf("pool/app_%d.deb", old): testrepo.Deleted, "pool/app_" + next + ".deb": "app " + next,
	}, mirrors...)
}

const moment = 100 * time.Millisecond

func settle() { time.Sleep(2 * spreadFor) }

func refuse(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusServiceUnavailable)
}

func freeze(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }

// onFiles puts a fault before a server's stock URLs alone.
func onFiles(fault testrepo.Fault) testrepo.Fault {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if strings.HasPrefix(r.URL.Path, "/v/") {
			fault(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}
}
