package redirector

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

var (
	uv       = []string{"User-Agent", "uv/0.12.0", "Accept", "application/vnd.pypi.simple.v1+html"}
	projects = []string{"simple/app/index.html", "simple/a/index.html", "simple/b/index.html"}
)

// asOneCommand runs requests that keep their connection.
func (s *site) asOneCommand(run func(*door)) {
	machine := &site{t: s.t, client: &http.Client{Transport: &http.Transport{DialContext: s.network.Dial}}}
	defer machine.client.CloseIdleConnections()
	run(&door{site: machine, url: s.url})
}

func TestUvsNextCommandGetsTheNewestVersion(t *testing.T) {
	orders := [][]string{{"a", "b"}, {"b", "a"}}
	for _, proxy := range [][]string{nil, {"X-Forwarded-For", "192.0.2.1"}} {
		simulate(t, func(s *site) {
			headers := append(proxy, uv...)
			s.start()
			for i, text := range []string{"1", "2", "3", "4"} {
				s.replace(text, projects...)
				time.Sleep(visit.Pause)
				if proxy != nil && i == 1 { // its second round has yet to be seen
					text = "1"
				}
				s.asOneCommand(func(d *door) {
					d.wantBody(text, "/simple/app/", headers...)
					time.Sleep(time.Second) // it fetches the wheel
					for _, name := range orders[i%2] {
						d.wantBody(text, "/simple/"+name+"/", headers...)
					}
				})
			}
		})
	}
}

// The commands are "a", soon after "app a", and that takes long over a wheel.
func TestUvThatNeedsAnEarlierCommandsProjectKeepsItsVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", projects...)
		s.wantBody("1", "/simple/a/", uv...)
		time.Sleep(time.Second)
		s.asOneCommand(func(d *door) {
			d.wantBody("1", "/simple/app/", uv...)
			s.replace("2", projects...)
			time.Sleep(2 * visit.Pause)
			d.wantBody("1", "/simple/a/", uv...)
		})
	})
}

func TestANewProjectIsFoundOnlyAtTheStartOfACommand(t *testing.T) {
	for _, headers := range [][]string{uv, {"User-Agent", "pip/24.0", "Accept", uv[3]}} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", projects...)
			s.wantBody("1", "/simple/app/", headers...)
			s.replace("2", append(projects, "simple/new/index.html")...)
			time.Sleep(visit.Pause)
			s.wantBody("1", "/simple/a/", headers...)
			s.wantStatus(http.StatusNotFound, "/simple/new/", headers...)
			time.Sleep(visit.Pause)
			s.wantBody("2", "/simple/new/", headers...)
		})
	}
}

func TestPipsBuildThatAsksForAPageAgainKeepsItsVersion(t *testing.T) {
	pip := []string{"User-Agent", "pip/24.0", "Accept", uv[3]}
	for _, tools := range [][]string{{"app"}, {"b", "app"}} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", append(projects, "simple/src/index.html", "src-1.tar.gz")...)
			s.wantBody("1", "/simple/app/", pip...)
			s.wantBody("1", "/simple/src/", pip...)
			s.get("/src-1.tar.gz", pip...)
			s.replace("2", "simple/app/index.html", "simple/a/index.html")
			time.Sleep(visit.Pause)
			for _, name := range append(tools, "a") {
				s.wantBody("1", "/simple/"+name+"/", pip...)
			}
		})
	}
}

func TestPipThatPollsASourcePackageMoves(t *testing.T) {
	pip := []string{"User-Agent", "pip/24.0", "Accept", uv[3]}
	for tool, commands := range map[string]int{"/simple/b/": 1, "": 4} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", append(projects, "app-1.tar.gz")...)
			s.ShowImmutable("*.tar.gz")
			settle()
			var got string
			for i := range commands + 1 {
				got = s.get("/simple/app/", pip...).body
				s.get("/app-1.tar.gz", pip...)
				if time.Sleep(time.Second); tool != "" {
					s.get(tool, pip...)
				}
				if i == 0 {
					s.replace("2", "simple/app/index.html")
				}
				time.Sleep(visit.Pause)
			}
			if got != "2" {
				t.Errorf("with the tool %q it has version %s", tool, got)
			}
		})
	}
}

func TestANewProjectAfterALargeWheelMovesNoCommand(t *testing.T) {
	for _, proxy := range [][]string{nil, {"X-Forwarded-For", "192.0.2.1"}} {
		simulate(t, func(s *site) {
			pip := append(proxy, "User-Agent", "pip/24.0", "Accept", uv[3])
			s.start()
			s.replace("1", projects...)
			s.asOneCommand(func(d *door) {
				d.wantBody("1", "/simple/app/", pip...)
				s.replace("2", append(projects, "simple/new/index.html")...)
				time.Sleep(visit.Pause)
				d.wantStatus(http.StatusNotFound, "/simple/new/", pip...)
			})
			time.Sleep(visit.Pause)
			s.wantBody("2", "/simple/new/", pip...)
		})
	}
}

func TestPipsBuildThatTakesLongOverAToolKeepsItsVersion(t *testing.T) {
	pip := []string{"User-Agent", "pip/24.0", "Accept", uv[3]}
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", append(projects, "src-1.tar.gz")...)
		s.wantBody("1", "/simple/app/", pip...)
		s.get("/src-1.tar.gz", pip...)
		s.replace("2", "simple/app/index.html", "simple/a/index.html")
		s.asOneCommand(func(child *door) {
			for _, name := range []string{"b", "app"} {
				child.wantBody("1", "/simple/"+name+"/", pip...)
				time.Sleep(visit.Pause)
			}
		})
		s.wantBody("1", "/simple/a/", pip...)
	})
}

func TestUvThatAsksForANewProjectBesideAnotherHasOneVersion(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		for i := range 20 {
			headers, name := []string{"User-Agent", fmt.Sprint("uv/", i), "Accept", uv[3]}, fmt.Sprint("simple/new", i, "/")
			s.replace(fmt.Sprint("old", i), projects...)
			doors[0].get("/simple/b/", headers...)
			s.replace(fmt.Sprint("new", i), append(projects, name+"index.html")...)
			time.Sleep(visit.Pause)
			var app, added response
			var asking sync.WaitGroup
			asking.Go(func() { added = doors[0].get("/"+name, headers...) })
			asking.Go(func() { app = doors[0].get("/simple/app/", headers...) })
			if asking.Wait(); added.status == http.StatusOK && added.body != app.body {
				t.Fatalf("it gets %s beside %s", added.body, app.body)
			}
		}
	})
}

func TestUvFindsANewProjectWhicheverPageItAsksForFirst(t *testing.T) {
	for _, pages := range [][]string{{"new", "app"}, {"app", "new"}} {
		simulateThree(t, func(s *site, doors []*door) {
			s.replace("1", projects...)
			for _, name := range []string{"b", "app", "a"} {
				doors[0].wantBody("1", "/simple/"+name+"/", uv...)
			}
			s.replace("2", append(projects, "simple/new/index.html")...)
			time.Sleep(2 * visit.Pause)
			var asking sync.WaitGroup
			for _, name := range pages {
				asking.Go(func() { doors[0].wantBody("2", "/simple/"+name+"/", uv...) })
				time.Sleep(time.Microsecond)
			}
			asking.Wait()
		})
	}
}

func TestKnownPipFindsANewProjectThroughAProxy(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		pip := []string{"X-Forwarded-For", "192.0.2.1", "User-Agent", "pip/24.0", "Accept", uv[3]}
		s.start()
		s.replace("1", projects...)
		s.wantBody("1", "/simple/app/", pip...)
		s.replace("2", append(projects, "simple/new/index.html")...)
		time.Sleep(visit.Pause)
		if got := s.get("/simple/new/", pip...).status; got != http.StatusOK {
			fault = fmt.Errorf("it gets %d", got)
		}
	})
	testbug.Known(t, "new-python-project-is-not-found-at-the-redirector", fault)
}

func TestKnownAJobThatEndsWithANewProjectFindsIt(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		pip := []string{"User-Agent", "pip/24.0", "Accept", uv[3]}
		s.start()
		for _, name := range []string{"first", "second"} {
			s.replace(name, append(projects, "simple/"+name+"/index.html")...)
			time.Sleep(visit.Pause)
			for _, page := range []string{"app", "a", name} {
				if page == name {
					time.Sleep(time.Second) // another pip starts
				}
				if got := s.get("/simple/"+page+"/", pip...).status; got != http.StatusOK {
					fault = fmt.Errorf("it gets %d for %s", got, page)
				}
			}
		}
	})
	testbug.Known(t, "pip-job-that-ends-with-a-new-project-keeps-failing", fault)
}
