package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/pages"
)

// The script runs beside a page, and says what a person would find wrong with it.
const inspectPage = `<iframe src="%s" style="width: %dpx; height: 800px; border: 0" onload="
	const page = this.contentDocument, details = page.querySelector('details');
	if (details) details.open = true;
	document.body.textContent = JSON.stringify({
		rows: page.querySelectorAll('.sponsors a, .mirrors td:first-child > bdi, .mirrors td:first-child > a').length,
		injected: page.querySelectorAll('.injected').length,
		overflow: page.documentElement.scrollWidth > page.documentElement.clientWidth,
		literal: page.body.textContent.includes('<b class=injected>'),
	})"></iframe>`

func TestTheFleetsPagesInABrowser(t *testing.T) {
	const browser = "chromium"
	need(t, browser)
	const mirrors, hostile = 600, `"><b class=injected>` + "\u202e" + `</table><script>alert(1)</script>`
	now := time.Now()
	register := fleet.NewRegister(nil, trust.Root{Version: 1}, nil, nil, now.Add(-time.Hour))
	granted := map[string]bool{"never-came": false}
	for i := range mirrors {
		name := fmt.Sprintf("mirror-%03d", i)
		report := fleet.Report{URL: "https://" + name + ".example.org", Version: 1, Release: "0.8.0", Running: time.Hour, Sent: uint64(i) * 7e9}
		report.Profile = fleet.Profile{Sponsor: fmt.Sprint("Example University ", i/2), Country: strings.Fields("NO BR DE US JP ZA IN AU ?")[i%9], Contact: "secret@example.org"}
		switch i % 100 {
		case 0:
			report.Sponsor, report.Problem, report.Release, report.Country = hostile, hostile, hostile, "<b"
		case 1:
			report.Sponsor = strings.Repeat("W", 5000)
		}
		checkIn := register.CheckIn
		if granted[name] = i%10 == 9; granted[name] {
			checkIn = register.CheckInCache
		}
		must(checkIn(name, report, now))
	}
	view := register.WithAbsent(register.View(now), granted, now)
	frame := pages.Frame{Site: "harborline", Home: "./"}

	s := newShell(t)
	site := httptest.NewServer(http.FileServer(http.Dir(s.dir)))
	defer site.Close()
	flags := "--headless --disable-gpu --no-first-run --disable-background-networking --disable-component-update --disable-sync --user-data-dir=profile"
	if os.Geteuid() == 0 {
		flags += " --no-sandbox" // without which it doesn't start as root
	}
	for _, page := range []struct {
		name string
		data any
		rows int
	}{
		{"sponsors.html", pages.Credit(frame, view), mirrors},
		{"home.html", pages.HomeData{Frame: frame, Status: wire.Status{Role: "origin"}, Fleet: pages.Summarize(view, nil)}, mirrors + 1},
	} {
		html := string(must(pages.Render(page.name, page.data)))
		if strings.Contains(html, "secret@") {
			t.Errorf("%s shows a contact", page.name)
		}
		s.write(page.name, html)
		for _, width := range []int{360, 1280} {
			s.write("inspect.html", fmt.Sprintf(inspectPage, page.name, width))
			got := s.sh("%s %s --dump-dom %s/inspect.html 2>/dev/null", browser, flags, site.URL)
			if want := fmt.Sprintf(`{"rows":%d,"injected":0,"overflow":false,"literal":true}`, page.rows); !strings.Contains(got, want) {
				t.Errorf("%s at %d px: %.300s", page.name, width, got)
			}
		}
		if dir := os.Getenv("SLIPWAY_TEST_SCREENSHOTS"); dir != "" {
			s.sh("%s %s --window-size=1280,900 --screenshot=%s/%s.png %s/%[4]s", browser, flags, dir, page.name, site.URL)
		}
	}
}
