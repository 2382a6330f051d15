package redirector

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func (s *site) servers() []*testrepo.Server { return []*testrepo.Server{s.a, s.b, s.Origin} }

func (d *door) historyFile() string {
	return must(filepath.Glob(d.config.State + "/redirector/*/history"))[0]
}

func TestAPackageIsFoundHoweverManySymlinksHaveChangedSince(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"43/old_1.deb": "old", "44/new_1.deb": "new", "links/stable": "-> ../43", "current": "-> links/stable"}, s.a)
		s.Publish(testrepo.Files{"links/stable": "-> ../44"}, s.a)
		s.Publish(testrepo.Files{"links/stable": testrepo.Deleted}, s.a)
		s.Publish(testrepo.Files{"links": testrepo.Deleted}, s.a)
		for i := range 20 {
			s.Publish(testrepo.Files{"latest.iso": fmt.Sprint("-> ", i)}, s.a)
		}
		s.List(s.a)
		s.start()
		settle()
		asked := s.a.Requests(wire.PathRoot+"1") + s.Origin.Requests(wire.PathRoot+"1")
		s.wantStatus(http.StatusNotFound, "/current/never_1.deb", as(1)...)
		if now := s.a.Requests(wire.PathRoot+"1") + s.Origin.Requests(wire.PathRoot+"1"); now != asked {
			t.Errorf("a name that never existed held %d old versions", now-asked)
		}
		s.wantHolders("/current/old_1.deb", holders{s.a: 2})
		s.wantHolders("/current/new_1.deb", holders{s.a: 3})
	})
}

func TestOnlyTheServersSayWhenAPackageExpires(t *testing.T) {
	simulate(t, func(s *site) {
		s.Retention = 10 * time.Minute
		s.release(s.a, s.b)
		s.release(s.a, s.b)
		time.Sleep(time.Hour) // as while the origin is down, which doesn't count
		s.start()
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_2.deb", as(1)...)
		for _, server := range s.servers() {
			server.Expire(1)
			server.Expire(2)
		}
		time.Sleep(2 * pruneEvery)
		s.wantStatus(http.StatusNotFound, "/pool/app_2.deb", as(2)...)
		if kept := readPast(s.historyFile()).versions; len(kept) != 1 {
			t.Errorf("it remembers %d versions", len(kept))
		}
	})
}

func TestAHeldVersionOutlastsLaterOnesButATaggedOneGivesNoPackage(t *testing.T) {
	for name, want := range map[string]int{"held": http.StatusFound, "tagged": http.StatusNotFound} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				first := s.Head
				for i := range 40 {
					s.Publish(testrepo.Files{"news": fmt.Sprint(i)}, s.a, s.b)
				}
				s.Publish(testrepo.Files{"pool/app_1.deb": testrepo.Deleted}, s.a, s.b)
				if name == "tagged" {
					s.ShowCheckpoint(func(d *checkpoint.Draft) {
						d.SetTag(checkpoint.Tag{Name: "first", Version: checkpoint.Version{Number: 1, Root: first.ID()}})
					})
				}
				s.start()
				settle()
				for version := uint64(2); version < s.Head.Version; version++ {
					for _, server := range s.servers() {
						server.Expire(version)
					}
				}
				if name == "held" { // before it has heard
					s.wantStatus(want, "/pool/app_1.deb", as(1)...)
				}
				time.Sleep(2 * pruneEvery)
				s.wantStatus(want, "/pool/app_1.deb", as(2)...)
				s.wantStatus(http.StatusNotFound, "/pool/never_1.deb", as(2)...)
			})
		})
	}
}

func TestTheHistoryOutlastsARestart(t *testing.T) {
	simulate(t, func(s *site) {
		for range 100 {
			s.release(s.a, s.b)
		}
		s.start()
		settle()
		for _, server := range s.servers() {
			server.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				time.Sleep(500 * time.Millisecond)
				honest.ServeHTTP(w, r)
			})
		}
		s.stop()
		s.config.Data = t.TempDir()
		s.start()
		s.wantStatus(http.StatusNotFound, "/pool/never_1.deb", as(1)...)
		s.wantStatus(http.StatusFound, "/pool/app_2.deb", as(1)...)

		s.stop()
		saved := must(os.ReadFile(s.historyFile()))
		saved[len(saved)/2] ^= 1
		must(0, os.WriteFile(s.historyFile(), saved, 0o600))
		if kept := readPast(s.historyFile()); len(kept.versions) > 0 || kept.Compared > 0 {
			t.Error("a damaged history is believed")
		}
		s.start()
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_2.deb", as(2)...)
	})
}

func TestWithTheOriginDownASearchGoesPastWhatTheMirrorsSkipped(t *testing.T) {
	for name, never := range map[string]int{"restarted": http.StatusNotFound, "new": http.StatusServiceUnavailable} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.Publish(testrepo.Files{"pool/brief_1.deb": "brief"})
				s.Publish(testrepo.Files{"pool/app_1.deb": testrepo.Deleted, "pool/brief_1.deb": testrepo.Deleted})
				s.Publish(testrepo.Files{"news": "4"}, s.a, s.b)
				s.start()
				settle()
				s.stop()
				s.Origin.Stop()
				if name == "new" {
					must(0, os.Remove(s.historyFile()))
				}
				s.config.Data = t.TempDir()
				s.start()
				settle()
				s.wantStatus(http.StatusFound, "/pool/app_1.deb", as(1)...)
				s.wantStatus(http.StatusServiceUnavailable, "/pool/brief_1.deb", as(1)...)
				s.wantStatus(never, "/pool/never_1.deb", as(1)...)
				s.wantStatus(never, "/pool/never-1-1-any.pkg.tar.zst.sig", pacman...)
				if status := s.get("/status").body; strings.Contains(status, "deleted package") != (name == "new") {
					t.Errorf("the status is %s", status)
				}
			})
		})
	}
}

func TestAnUnsignedPackageHasNoSignatureThoughTheHistoryIsNotWhole(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"news": "2"})
		s.Publish(testrepo.Files{"demo-1-1-any.pkg.tar.zst": "demo"}, s.a, s.b)
		s.start()
		settle()
		s.stop()
		must(0, os.Remove(s.historyFile()))
		s.Origin.Stop()
		s.start()
		settle()
		s.wantStatus(http.StatusNotFound, "/demo-1-1-any.pkg.tar.zst.sig", pacman...)
	})
}

func TestAPackageThatWasDeletedInABurstComesFromTheMirrors(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"pool/brief_1.deb": "brief"})
		s.Publish(testrepo.Files{"pool/app_1.deb": testrepo.Deleted, "pool/brief_1.deb": testrepo.Deleted}, s.a, s.b)
		s.start()
		settle()
		s.wantHolders("/pool/app_1.deb", holders{s.a: 1, s.b: 1})
		s.wantBody("brief", "/pool/brief_1.deb", as(1)...)
	})
}

func TestWithTheOriginDownAPackageIsFoundBehindALongBurst(t *testing.T) {
	for name, diesInIt := range map[string]bool{"after the burst": false, "in the burst": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.Publish(testrepo.Files{"pool/lib_1.deb": testrepo.Deleted}, s.a, s.b)
				s.start()
				settle()
				if diesInIt { // so the versions are listed, and never compared
					s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
						if strings.HasPrefix(r.URL.Path, "/objects") || r.Method == http.MethodPost {
							refuse(w, r, honest)
						} else {
							honest.ServeHTTP(w, r)
						}
					})
				}
				for i := range 20 {
					s.Publish(testrepo.Files{fmt.Sprint("pool/new_", i, ".deb"): "new"})
				}
				s.Publish(testrepo.Files{"pool/app_1.deb": testrepo.Deleted})
				s.Publish(testrepo.Files{"news": "1"}, s.a, s.b)
				time.Sleep(visit.Linger)
				s.Origin.Stop()
				settle()
				s.wantHolders("/pool/lib_1.deb", holders{s.a: 1, s.b: 1})
				s.wantHolders("/pool/app_1.deb", holders{s.a: 2, s.b: 2})
			})
		})
	}
}

func TestARedirectorThatIsCutFromTheOriginFindsANewlyDeletedPackage(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.Origin.Break(freeze)
		for i := range 100 {
			s.Publish(testrepo.Files{"news": fmt.Sprint(i)})
		}
		s.replace("last", "news")
		for _, name := range []string{"pool/app_1.deb", "pool/lib_1.deb"} {
			time.Sleep(spreadFor + time.Second)
			s.Publish(testrepo.Files{name: testrepo.Deleted}, s.a, s.b)
			time.Sleep(time.Second)
			s.wantStatus(http.StatusFound, "/"+name, "User-Agent", apt)
		}
	})
}
