package hook

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// simulateLibalpm serves the sources "core" and "extra". The test gets a function that returns a path's status and body.
func simulateLibalpm(t *testing.T, test func(t *testing.T, repo *testrepo.Repo, get func(path string) (int, string))) {
	simulateService(t, func(t *testing.T, repo *testrepo.Repo, _ *libalpmServer, get func(string) (int, string)) {
		test(t, repo, get)
	})
}

func simulateService(t *testing.T, test func(t *testing.T, repo *testrepo.Repo, s *libalpmServer, get func(path string) (int, string))) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		s := newLibalpmServer(NewRun(io.Discard, nil), t.TempDir(), "", t.TempDir())
		for _, name := range []string{"core", "extra"} {
			dir := filepath.Join(s.sourcesDir, name)
			testrepo.Must(0, os.Mkdir(dir, 0o755))
			testrepo.Must(0, os.WriteFile(dir+"/source.toml", []byte(`path = "$repo/$arch"`), 0o644))
			testrepo.Must(0, os.WriteFile(dir+"/repo.toml", testrepo.Must(repo.Config.Marshal()), 0o644))
			source := testrepo.Must(setup.Load(dir))
			options := source.ReaderOptions()
			options.StateDir, options.HTTPClient = t.TempDir(), repo.HTTPClient
			folder := testrepo.Must(pin.Open(options, pinlist.PacmanWrapper, source.Path))
			defer folder.Close()
			s.sources[name] = &libalpmSource{Source: source, folder: folder}
		}
		test(t, repo, s, func(path string) (int, string) {
			reply := httptest.NewRecorder()
			s.routes().ServeHTTP(reply, httptest.NewRequestWithContext(withSent(t.Context(), nil), http.MethodGet, path, nil))
			return reply.Code, reply.Body.String()
		})
	})
}

func TestOneRefreshThroughTheServiceGetsOneVersion(t *testing.T) {
	simulateLibalpm(t, func(t *testing.T, repo *testrepo.Repo, get func(string) (int, string)) {
		release := func(text string) {
			repo.Publish(testrepo.Files{"core/x/core.db": text, "core/x/core.db.sig": text, "extra/x/extra.db": text})
		}
		want := func(text string, paths ...string) {
			t.Helper()
			for _, path := range paths {
				if _, got := get(path); got != text {
					t.Errorf("%s is %q, not %q", path, got, text)
				}
			}
		}
		release("1")
		want("1", "/core/x/core.db")
		release("2")
		want("1", "/core/x/core.db.sig", "/extra/x/extra.db")
		want("2", "/core/x/core.db")
		release("3")
		time.Sleep(longestRefresh - time.Minute) // for another server's database
		want("2", "/extra/x/extra.db")

		// Two programs at once.
		want("3", "/core/x/core.db")
		release("4")
		want("3", "/core/x/core.db", "/extra/x/extra.db", "/extra/x/extra.db")
		want("4", "/core/x/core.db")

		// That one is never finished, and then a program polls one source.
		release("5")
		time.Sleep(longestRefresh + time.Second)
		want("5", "/extra/x/extra.db")
		release("6")
		for range 2 {
			time.Sleep(longestRefresh / 2)
			want("5", "/extra/x/extra.db")
		}
		time.Sleep(time.Second)
		want("6", "/extra/x/extra.db")
	})
}

func TestARefreshOutlastsARestartOfTheService(t *testing.T) {
	simulateService(t, func(t *testing.T, repo *testrepo.Repo, s *libalpmServer, get func(string) (int, string)) {
		for i, step := range []struct {
			source, want string
			after        time.Duration
		}{
			{"core", "1", time.Second}, {"extra", "1", time.Minute},
			{"extra", "3", time.Second}, {"core", "3", time.Second}, // in another order, as parallel requests come
			{"extra", "5", time.Second}, {"core", "6", longestRefresh + time.Second},
		} {
			text := strconv.Itoa(i + 1)
			repo.Publish(testrepo.Files{"core/x/core.db": text, "extra/x/extra.db": text})
			time.Sleep(step.after)
			s.run, s.refreshes = NewRun(io.Discard, nil), map[string]*refreshes{}
			if _, got := get("/" + step.source + "/x/" + step.source + ".db"); got != step.want {
				t.Errorf("in version %s, %s is %q, not %q", text, step.source, got, step.want)
			}
		}
	})
}

func TestARequestThatIsOvertakenBeginsNoRefresh(t *testing.T) {
	simulateService(t, func(t *testing.T, repo *testrepo.Repo, s *libalpmServer, get func(string) (int, string)) {
		s.configFile = filepath.Join(t.TempDir(), "pacman.conf")
		var config string
		for _, name := range []string{"core", "extra"} {
			section := filepath.Join(s.sourcesDir, name, "section.conf")
			testrepo.Must(0, os.WriteFile(section, []byte("Include = pin\n"), 0o644))
			config += "[" + name + "]\nInclude = " + section + "\n"
		}
		testrepo.Must(0, os.WriteFile(s.configFile, []byte(config), 0o644))
		repo.Publish(testrepo.Files{"core/x/core.db": "1", "extra/x/extra.db": "1"})
		overtaken := context.WithValue(t.Context(), cameKey{}, time.Now())
		time.Sleep(time.Millisecond)
		get("/extra/x/extra.db")
		core := s.sources["core"]
		testrepo.Must(s.refresh(overtaken, core, pacmanDB{core.Source, s.dbPath, "x"}))

		repo.Publish(testrepo.Files{"core/x/core.db": "2", "extra/x/extra.db": "2"})
		if _, got := get("/core/x/core.db"); got != "2" {
			t.Errorf("the next refresh gets version %q", got)
		}
	})
}

func TestTheServiceGivesThePackagesOfEveryDatabaseThatItGave(t *testing.T) {
	simulateLibalpm(t, func(t *testing.T, repo *testrepo.Repo, get func(string) (int, string)) {
		for _, version := range []string{"1", "2", "3"} {
			repo.Publish(testrepo.Files{"core": testrepo.Deleted})
			repo.Publish(testrepo.Files{"core/x/core.db": version, "core/x/a-" + version + ".pkg.tar.zst": version, "extra/x/extra.db": ""})
			get("/core/x/core.db")
			get("/extra/x/extra.db")
		}
		repo.Origin.Expire(1)
		repo.Origin.Expire(2)
		for version, want := range map[string]int{"1": 404, "2": 200, "3": 200, "4": 404} {
			if got, body := get("/core/x/a-" + version + ".pkg.tar.zst"); got != want {
				t.Errorf("package %s gives %d: %s", version, got, body)
			}
		}
	})
}

func TestTheServiceGivesOnlyASourcesOwnFiles(t *testing.T) {
	simulateLibalpm(t, func(t *testing.T, repo *testrepo.Repo, get func(string) (int, string)) {
		repo.Publish(testrepo.Files{"core/x/core.db": "1", "core/x/bad.pkg": "backdoor", "core/x/dir/f": "1", "other": "1"})
		for path, want := range map[string]int{
			"/core/x/bad.pkg": 200, "/core/x/absent": 404, "/core/x/dir": 404, "/core/y/core.db": 404, "/none/x/none.db": 404,
			"/core/x/..%2F..%2Fother": 404, "/core/%2E%2E/other": 404, "/%2E%2E/x/core.db": 404,
		} {
			if got, body := get(path); got != want {
				t.Errorf("%s gives %d: %s", path, got, body)
			}
		}
		repo.TakeDown("backdoor", false)
		if got, body := get("/core/x/bad.pkg"); got != http.StatusUnavailableForLegalReasons {
			t.Errorf("a file that was taken down gives %d: %s", got, body)
		}
		repo.Origin.Stop()
		if got, body := get("/core/x/core.db"); got != http.StatusServiceUnavailable {
			t.Errorf("with no server, the database gives %d: %s", got, body)
		}
	})
}

func TestTheServiceMovesOnAsSoonAsItsVersionExpires(t *testing.T) {
	simulateLibalpm(t, func(t *testing.T, repo *testrepo.Repo, get func(string) (int, string)) {
		repo.Publish(testrepo.Files{"core/x/core.db": "1", "core/x/a.pkg": "a", "core/x/b.pkg": "b"})
		get("/core/x/core.db")
		get("/core/x/a.pkg")
		repo.Publish(testrepo.Files{"core/x/core.db": "2", "core/x/a.pkg": "a", "core/x/b.pkg": "b"})
		repo.Origin.Expire(1)
		if got, body := get("/core/x/b.pkg"); got != http.StatusOK || body != "b" {
			t.Errorf("a package that hasn't changed gives %d: %s", got, body)
		}
	})
}

func TestAParallelRefreshAfterAShortOneHasOneVersionInAnyOrder(t *testing.T) {
	later := map[string][]string{"testing": {"core", "extra"}, "core": {"extra"}}
	var r refreshes
	now, moved := time.Now(), 0
	r.ask("testing", []string{"core", "extra"}, false, now)
	for range 10 {
		for _, refresh := range []string{"core extra testing", "extra testing core", "extra core testing", "testing core extra"} {
			now = now.Add(time.Minute)
			for i, source := range strings.Fields(refresh) {
				if r.ask(source, slices.Clone(later[source]), i > 0, now) {
					if moved++; i > 0 {
						t.Fatalf("in %q, %s moves", refresh, source)
					}
				}
			}
		}
	}
	if moved < 3 {
		t.Errorf("it moves %d times in 40 minutes", moved)
	}
}

func TestARefreshThatAFastClockDatedEndsInTime(t *testing.T) {
	var before refreshes
	file := filepath.Join(t.TempDir(), "refreshes")
	before.ask("core", []string{"extra"}, false, time.Now().Add(2*time.Hour)) // and is interrupted
	if err := before.save(file); err != nil {
		t.Fatal(err)
	}
	r, now := loadRefreshes(file), time.Now()
	for i, want := range []bool{false, true} {
		now = now.Add(longestRefresh * 2 / 3)
		if moves := r.ask("core", []string{"extra"}, false, now); moves != want {
			t.Errorf("refresh %d moves: %v", i, moves)
		}
		r.ask("extra", nil, false, now)
	}
}

func TestARefreshThatLeavesASourceOutPutsNoLaterOneOutOfStep(t *testing.T) {
	later := map[string][]string{"testing": {"core", "extra"}, "core": {"extra"}}
	var r refreshes
	now := time.Now()
	// The first source of each refresh may move, and no other. A leading + marks a request that overlaps the one before.
	for _, refresh := range []string{"core extra", "testing core extra", "testing core extra", "extra", "extra +testing +core", "testing core extra"} {
		for i, request := range strings.Fields(refresh) {
			source, beside := strings.CutPrefix(request, "+")
			if moves := r.ask(source, slices.Clone(later[source]), beside, now); moves != (i == 0) {
				t.Errorf("in %q, %s moves: %v", refresh, source, moves)
			}
		}
	}
	r.ask("core", []string{"extra"}, false, now) // and is interrupted
	if r.supersede(); !r.ask("core", []string{"extra"}, false, now) {
		t.Error("a refresh stays below the wrapper's pin")
	}
}
