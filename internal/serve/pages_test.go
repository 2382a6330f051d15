package serve

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/pages"
)

const markup = `"><script>alert(1)</script>`

func (s *site) wantText(path string, wanted ...string) {
	s.t.Helper()
	body := s.want(s.do(path), 200).body
	for _, text := range wanted {
		if !strings.Contains(body, text) {
			s.t.Errorf("%s lacks %q", path, text)
		}
	}
	if strings.Contains(body, "<script") && path != "/metrics" || strings.Contains(body, `="javascript:`) || strings.Contains(body, `href="/`) {
		s.t.Errorf("%s has a script, or a link that would lose a proxy's prefix", path)
	}
}

func withFleet(view fleet.View, err error) func(*Config) {
	return func(c *Config) { c.Fleet = func(context.Context) (fleet.View, error) { return view, err } }
}

func TestStatusSaysHowFarBehindAndWhy(t *testing.T) {
	s := newSite(t)
	s.wantText("/", "No version on offer")
	s.publish(files{"a": "1"})
	s.wantText("/", "Serving version 1", "It is the newest")

	ahead := s.head.Root
	ahead.Version = 9
	must(s.board.PostRoot(must(s.signer.SignRoot(ahead)).Note))
	check(s.board.PostHeartbeat(must(s.signer.SignHeartbeat(trust.Heartbeat{Repository: "harborline", Version: 9, KeySeq: 1, Time: time.Now().Add(-5 * time.Hour)}))))
	s.status.Store(&wire.Status{Role: "mirror", DiskFull: true, Problems: []string{"the disk is full", "it can't keep up"}, Progress: &wire.Progress{Target: 9, BytesLeft: 3e9, SecondsLeft: 7200, CannotKeepUp: true}})
	s.wantText("/", "Serving version 1", "The newest is 9", "3.0 GB left", "about 2 h", "t keep up", "disk is full", "last heard from 5 h ago")
	s.wantText("/metrics", "slipway_version 1\n", "slipway_newest_known_version 9\n", "slipway_sync_disk_full 1\n")
	eventually(t, func() bool { // a response is counted once it has been sent
		return strings.Contains(s.do("/metrics").body, `slipway_http_requests_total{code="200",route="page"} 3`+"\n")
	})
	got := must(s.client.Status(t.Context()))
	if got.Version != 1 || got.NewestKnown != 9 || got.LagSeconds <= 0 || got.PublishedAt.Unix() != s.head.Stamp || got.Progress.Target != 9 || got.SentBytes == 0 {
		t.Errorf("got %+v", got)
	}
}

func TestEverybodysTextStaysText(t *testing.T) {
	s := newSite(t, withFleet(fleet.View{Settled: true, Mirrors: []fleet.MirrorView{{Name: markup, URL: "javascript:alert(1)"}}}, nil))
	s.status.Store(&wire.Status{Role: "origin", Name: markup, Problems: []string{markup}, Sources: []string{markup}, Members: []wire.Member{{Name: markup, State: markup}}})
	name := strings.ReplaceAll(markup, "/", "")
	s.publish(files{name + "/" + name: "-> " + markup, "bad\xff\u202ebytes": "x"}, markup)
	for _, path := range []string{"/", "/versions", "/changes/1", "/v/1/", "/v/1/" + pages.EscapePath(name) + "/"} {
		s.wantText(path, "&lt;script&gt;")
	}
	s.wantText("/v/1/", `bad\xff\u202ebytes`, `href="./bad%FF%E2%80%AEbytes"`)
	s.wantText("/metrics", `slipway_fleet_mirrors{state="silent"} 1`)
}

func TestChangesAreListedUpToALimit(t *testing.T) {
	s := newSite(t)
	s.publish(files{"kept": "1", "edited": "1", "dropped": "1"})
	s.publish(files{"edited": "2", "dropped": deleted, "new": folder})
	s.wantText("/changes/2", `deleted<td class="wide path"><a href="../v/1/dropped">`, `changed<td class="wide path"><a href="../v/2/edited">`, `added<td`)
	many := files{}
	for i := range changesShown + 1 {
		many[fmt.Sprint("f", i)] = ""
	}
	s.publish(many)
	s.wantText("/changes/3", "the first 1000", "slipway diff 2 3")
	check(s.store.Expire(2))
	s.wantText("/changes/3", "versions in between", "slipway diff 1 3")
	check(s.store.Expire(1))
	s.wantText("/changes/3", "no earlier version")
}

func TestTheFleetShowsItsWorstMirrorsFirst(t *testing.T) {
	view := fleet.View{Settled: true, Spreads: []fleet.SpreadView{
		{Version: 1, Reached: 600, Median: time.Second, P90: 10 * time.Second, Slowest: time.Minute}, {Version: 2},
	}}
	for i := range 600 {
		view.Mirrors = append(view.Mirrors, fleet.MirrorView{Name: fmt.Sprint("m", i), Version: 2, Alive: true})
	}
	view.Mirrors[300].Lag, view.Mirrors[400].Lag, view.Mirrors[500].Alive = time.Second, time.Hour, false
	var worst []string
	for _, m := range pages.Summarize(view, nil).Worst[:3] {
		worst = append(worst, m.Name)
	}
	if got := strings.Join(worst, " "); got != "m500 m400 m300" {
		t.Errorf("got %s", got)
	}
	newSite(t, withFleet(view, nil)).wantText("/", "600 mirrors", "597 current", "2 behind", "1 silent", "The other 588", "half in 1 s, 90% in 10 s, the slowest in 60 s")
	newSite(t, withFleet(view, nil)).wantText("/fleet", `"name":"m599"`)
	leaderless := newSite(t, withFleet(fleet.View{}, errors.New("there is no leader")))
	leaderless.wantText("/", "there is no leader")
	leaderless.want(leaderless.do("/fleet"), 503, "Slipway-Reason: there is no leader")
}

func TestAlertsAndDocsNameRealMetrics(t *testing.T) {
	s := newSite(t, withFleet(fleet.View{Settled: true, Mirrors: []fleet.MirrorView{{Name: "m", Alive: true}}, Spreads: []fleet.SpreadView{{Reached: 1}, {}}}, nil))
	s.status.Store(&wire.Status{Name: "a:1", Members: []wire.Member{{Name: "1", Address: "a:1"}}})
	check(s.board.PostHeartbeat(must(s.signer.SignHeartbeat(trust.Heartbeat{Repository: "harborline", KeySeq: 1, Time: time.Now()}))))
	s.do("/status")
	metrics, docs := s.do("/metrics").body, string(must(os.ReadFile("../../docs/reference/monitoring.md")))
	for _, name := range regexp.MustCompile(`slipway_\w+`).FindAllString(docs+string(must(os.ReadFile("../../packaging/prometheus/alerts.yml"))), -1) {
		if strings.HasPrefix(name, "slipway_origin_") {
			continue // package origin adds to these, and checks them all on a real node
		}
		if !regexp.MustCompile(`\b` + name + `\b`).MatchString(metrics) {
			t.Errorf("there is no metric %s", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (slipway_\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(docs, match[1]) {
			t.Errorf("docs/reference/monitoring.md lacks %s", match[1])
		}
	}
}

func TestEachProblemIsShownOnceAndPrintable(t *testing.T) {
	s := newSite(t)
	s.status.Store(&wire.Status{DiskFull: true, Problems: []string{"disk is full", "not ready: disk is full", "disk is full", "a\x1b[2J\nb\u202e"}})
	if got := must(s.client.Status(t.Context())).Problems; !slices.Equal(got, []string{"not ready: disk is full", "a?[2J b?"}) {
		t.Errorf("got %q", got)
	}
	if n := strings.Count(s.do("/").body, "disk is full"); n != 1 {
		t.Errorf("the page says it %d times", n)
	}
}

func TestThePageIsNotGreenWhileAMemberIsDown(t *testing.T) {
	s := newSite(t)
	s.publish(files{"a": "1"})
	for healthy, dot := range map[bool]string{true: "current", false: "stopped"} {
		s.status.Store(&wire.Status{Role: "origin", Members: []wire.Member{{Healthy: true}, {Healthy: healthy}}})
		s.wantText("/", `<h1><i class="dot `+dot)
	}
}

func TestTheFleetSaysWhyAMirrorStoppedOrIsUnlisted(t *testing.T) {
	s := newSite(t, withFleet(fleet.View{Settled: true, Mirrors: []fleet.MirrorView{
		{Name: "a", Alive: true, Stopped: true, Problem: "no room " + markup, Release: "0.9.1"},
		{Name: "b", Alive: true, Version: 1, Unlisted: "refused " + markup},
	}}, nil))
	s.wantText("/", "1 stopped", "no room ", "0.9.1", "1 unlisted", "refused ", "&lt;script&gt;")
}

const browser = "Accept: text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8"

func wantInPage(t *testing.T, page response, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(page.body, part) {
			t.Errorf("no %s in:\n%s", part, page.body)
		}
	}
}

func TestThePageNamesTheSiteInText(t *testing.T) {
	s := newSite(t, func(c *Config) { c.Name, c.Sponsor, c.Contact = "<i>north", "A & B <script>", "x\u202e@example.org" })
	wantInPage(t, s.do("/"), "&lt;i&gt;north", "A &amp; B &lt;script&gt;", `x\u202e@example.org`)
}

func TestAListingLinksToTheFoldersAboveIt(t *testing.T) {
	s := newSite(t, func(c *Config) {
		c.PublicURL = "http://example.org/pub/harborline"
		c.Unpinned = []Alias{{"/linux/debian/", "a"}}
	})
	s.publish(files{"a/<b>/c/f": noise(1_234_567), "a/<b>/c/g": noise(999_600), "a/<b>/c/h": noise(9_960), "a/<b>/c/i": "12"})
	for _, prefix := range []string{"", "/pub/harborline"} {
		wantInPage(t, s.do(prefix+"/v/1/a/%3Cb%3E/c/"), `href="../../../../../">Status`, `href="../../../"><bdi>Version 1`, `href="../"><bdi>&lt;b&gt;`,
			`1.2 MB  <a href="./f"`, `1.0 MB  <a href="./g"`, ` 10 kB  <a href="./h"`, ` 2  B  <a href="./i"`)
		wantInPage(t, s.do(prefix+"/linux/debian/%3Cb%3E/"), `href="../../../">Status`, ` <bdi>linux`, `href="../"><bdi>debian`)
	}
	if deep := s.want(s.do("/v/1/"+strings.Repeat("./", 2000)), 200); len(deep.body) > 100<<10 {
		t.Errorf("a deep path made a page of %d bytes", len(deep.body))
	}
}

func TestOnlyABrowserGetsAnErrorAsAPage(t *testing.T) {
	s := newSite(t)
	wantInPage(t, s.want(s.do("/latest/", browser), 503, "Retry-After: 1"), "no version is held whole yet", `href="../">See`)
	s.publish(files{"d/f": "1"})
	for path, c := range map[string]struct {
		status int
		want   []string
	}{
		"/v/1/d/%3Cb%3E": {404, []string{"&lt;b&gt;", `href="../../../v/1/d/"`}},
		"/v/9/d/f":       {409, []string{`href="../../../latest/d/"`}},
		"/v/9/d/":        {409, []string{`href="../../../latest/d/"`}},
		"/latest/d/f":    {400, []string{`href="../../v/1/d/f"`}},
		"/nothing":       {404, []string{`href="./latest/">Browse`}},
	} {
		wantInPage(t, s.want(s.do(path, browser), c.status, "Content-Type: text/html; charset=utf-8", "Cache-Control: no-store"), c.want...)
		s.want(s.do(path, "Accept: "+pythonIndex+", text/html; q=0.01"), c.status, "Content-Type: text/plain; charset=utf-8")
	}
}
