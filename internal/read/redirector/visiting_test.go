package redirector

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

var (
	pacman = []string{"User-Agent", "pacman/6.0.2 (Linux x86_64) libalpm/13.0.2"}
	dnf    = []string{"User-Agent", "libdnf"}
)

// replace publishes one text at some paths, and waits until that is on offer.
func (s *site) replace(text string, paths ...string) {
	files := testrepo.Files{}
	for _, path := range paths {
		files[path] = text
	}
	s.Publish(files, s.a, s.b)
	time.Sleep(5 * moment)
}

func TestRequestsThatComeAtOnceMoveAVisitAtAnyRedirectors(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		for _, text := range []string{"1", "2", "3", "4"} {
			s.replace(text, "core.db", "extra.db")
			time.Sleep(visit.Pause)
			var asking sync.WaitGroup
			asking.Go(func() { doors[0].wantBody(text, "/core.db", pacman...) })
			asking.Go(func() { doors[1].wantBody(text, "/extra.db", pacman...) })
			asking.Wait()
		}
	})
}

func TestAnEntryPointThatComesAgainAloneKeepsItsVersion(t *testing.T) {
	const a, b = "a/repodata/repomd.xml", "b/repodata/repomd.xml"
	for _, again := range []string{a, b} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", a, b)
			s.wantBody("1", "/"+a, dnf...)
			s.wantBody("1", "/"+b, dnf...)
			s.replace("2", a, b)
			for range 3 { // as after a prompt, and in retries
				time.Sleep(5 * time.Second)
				s.wantBody("1", "/"+again, dnf...)
			}
		})
	}
}

func TestDnfBesideAMissingRepositoryHasOneVersion(t *testing.T) {
	const a, b = "a/repodata/repomd.xml", "b/repodata/repomd.xml"
	simulate(t, func(s *site) {
		s.start()
		const list = "a/repodata/primary.xml.gz"
		s.replace("1", a, b, list)
		var first string
		for release := range 24 {
			first = s.get("/"+a, dnf...).body
			s.wantBody("1", "/"+list, dnf...)
			s.replace(fmt.Sprint(release+2), a, b)
			time.Sleep(4 * time.Second) // it reads the list
			for range 4 {
				s.wantStatus(http.StatusNotFound, "/missing/repodata/repomd.xml", dnf...)
			}
			s.wantBody(first, "/"+b, dnf...)
			time.Sleep(time.Second)
		}
		if first == "1" {
			t.Error("it never moves")
		}
	})
}

func TestAnUnknownClientHasOneVersionOfEveryFileThroughALongSilence(t *testing.T) {
	files := []string{"dists/s/InRelease", "dists/s/main/i18n/Translation-en.gz", "dists/s/main/dep11/icons-64x64.tar.gz", "dists/s/unheard-of", "r/repodata/repomd.xml", "key"}
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", files...)
		for _, file := range files {
			s.wantBody("1", "/"+file, "User-Agent", "Apt-Cacher-NG/3.7.4")
			s.replace("2", files...)
			time.Sleep(time.Minute)
		}
	})
}

func TestAListThatNoReleaseVouchesForKeepsItsVisit(t *testing.T) {
	for _, entry := range []string{"flat/Release", "Release", "a/InRelease"} {
		simulate(t, func(s *site) {
			list := path.Join(path.Dir(entry), "Packages")
			s.start()
			s.replace("1", list, "b/InRelease")
			s.get("/"+entry, as(1)...)
			s.wantBody("1", "/"+list, as(1)...)
			s.replace("2", list, "b/InRelease")
			s.wantBody("1", "/b/InRelease", as(1)...)
		})
	}
}

func TestAFileAndItsSignatureAgreeInEitherOrder(t *testing.T) {
	files := []string{"a.iso", "a.iso.sig", "b.iso", "b.iso.sig", "tool-2.x.tar.gz", "SHA256SUMS"}
	simulate(t, func(s *site) {
		s.start()
		s.replace("old", files...)
		for _, pair := range [][2]string{{"a.iso", "a.iso.sig"}, {"b.iso", "b.iso.sig"}, {"SHA256SUMS", "tool-2.x.tar.gz"}, {"tool-2.x.tar.gz", "SHA256SUMS"}} {
			first := s.get("/"+pair[0], "User-Agent", wget).body
			s.replace(time.Now().String(), files...)
			time.Sleep(20 * time.Second)
			s.wantBody("one", "/iso/x.iso", "User-Agent", wget)
			s.wantBody(first, "/"+pair[1], "User-Agent", wget)
		}
		s.replace("new", "c.iso", "c.iso.sig")
		s.wantBody("new", "/c.iso", "User-Agent", wget)
		s.wantBody("new", "/c.iso.sig", "User-Agent", wget)
	})
}

func TestDownloadsAloneAreAlwaysTheNewest(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("1", "/a/InRelease", "User-Agent", wget)
		for _, text := range []string{"1", "2", "3"} {
			s.replace(text, "a.iso", "b.iso", "a/InRelease", "b/InRelease")
			s.wantBody(text, "/a.iso", "User-Agent", wget)
			s.wantBody(text, "/b.iso", "User-Agent", wget)
		}
		s.wantBody("1", "/b/InRelease", "User-Agent", wget)
	})
}

func TestARedirectorThatIsCutOffGivesNoFileThatMayHaveBeenReplaced(t *testing.T) {
	const icons = "dists/s/main/dep11/icons-64x64.tar.gz"
	simulateThree(t, func(s *site, doors []*door) {
		s.replace("1", icons, "tool-x86_64.tar.gz", "tool-2.x.tar.gz")
		s.ShowImmutable("*.deb")
		settle()
		doors[0].cutOff.Store(true)
		doors[0].wantStatus(http.StatusServiceUnavailable, "/"+icons, as(1)...)
		doors[0].wantStatus(http.StatusServiceUnavailable, "/tool-x86_64.tar.gz")
		doors[0].wantStatus(http.StatusServiceUnavailable, "/tool-2.x.tar.gz")
		doors[0].wantStatus(http.StatusFound, "/pool/app_1.deb")
		settle()
	})
}

func TestAConnectionOfAptsKeepsItsVersionWhenAnotherMachineMovesTheVisit(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		machine := &site{t: s.t, client: &http.Client{Transport: &http.Transport{DialContext: s.network.Dial}}}
		defer machine.client.CloseIdleConnections()
		slow := &door{site: machine, url: s.url}
		slow.wantBody("1", "/a/InRelease", as(1)...)
		s.release(s.a, s.b)
		time.Sleep(2 * visit.Pause)
		s.wantBody("2", "/a/InRelease", as(1)...)
		slow.wantBody("1", "/b/InRelease", as(1)...)
		time.Sleep(2 * visit.Pause)
		slow.wantBody("2", "/a/InRelease", as(1)...)
	})
}

func TestAnAnswerThatAFrozenRedirectorOwesKeepsTheVisit(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		s.Publish(testrepo.Files{"a/Packages": testrepo.Binary(1, 4<<20)}, s.a, s.b)
		settle()
		doors[0].wantBody("1", "/a/InRelease", as(1)...)
		request := must(http.NewRequest(http.MethodGet, doors[0].url+"/a/Packages", nil))
		request.Header.Set(as(1)[0], as(1)[1])
		unread, err := s.client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer unread.Body.Close()
		time.Sleep(2 * time.Second)
		doors[0].cutOff.Store(true)
		s.release(s.a, s.b)
		time.Sleep(2 * visit.Linger)
		doors[1].wantBody("1", "/b/InRelease", as(1)...)
		_, _ = io.Copy(io.Discard, unread.Body)
		settle()
	})
}

func TestAListThatAProxyHasTakenInIsNoSilence(t *testing.T) {
	const a, b, list = "a/repodata/repomd.xml", "b/repodata/repomd.xml", "a/repodata/0123456789abcdef0123456789abcdef-primary.xml.gz"
	for silence, want := range map[time.Duration]string{visit.Linger + 30*time.Second: "1", visit.Linger + time.Minute: "2"} {
		simulate(t, func(s *site) {
			proxied := append([]string{"X-Forwarded-For", "192.0.2.1"}, dnf...)
			s.start()
			s.Publish(testrepo.Files{list: testrepo.Binary(1, 40*visit.SlowestLink)}, s.a, s.b)
			s.replace("1", a, b)
			s.wantBody("1", "/"+a, proxied...)
			if got := s.wantStatus(http.StatusOK, "/"+list, proxied...); got.Get("X-Accel-Buffering") != "no" {
				s.t.Errorf("nginx may keep the list: %v", got.Header)
			}
			s.replace("2", a, b)
			time.Sleep(silence)
			s.wantBody(want, "/"+b, proxied...)
		})
	}
}

func TestALostVersionIsRefusedHoweverOftenItIsTried(t *testing.T) {
	simulate(t, func(s *site) {
		kept := s.Head
		s.start()
		s.replace("lost", "core.db", "extra.db")
		s.wantBody("lost", "/core.db", pacman...)
		s.Recover(kept)
		s.replace("new", "core.db", "extra.db")
		settle()
		for range 5 {
			s.wantStatus(http.StatusGone, "/extra.db", pacman...)
		}
		s.wantBody("new", "/core.db", pacman...)
		s.wantBody("new", "/extra.db", pacman...)
	})
}

func TestADnfThatPollsLeavesALostVersion(t *testing.T) {
	const a, b = "a/repodata/repomd.xml", "b/repodata/repomd.xml"
	simulate(t, func(s *site) {
		kept := s.Head
		s.start()
		s.replace("lost", a, b)
		s.wantBody("lost", "/"+a, dnf...)
		s.wantBody("lost", "/"+b, dnf...)
		s.Recover(kept)
		s.replace("new", a, b)
		settle()
		s.wantBody("new", "/"+a, dnf...)
		s.wantBody("new", "/"+b, dnf...)
	})
}

func TestEveryAnswerOnAConnectionOfAptsNamesOneVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		machine := &door{url: s.url, site: &site{t: s.t, client: &http.Client{Transport: &http.Transport{DialContext: s.network.Dial}}}}
		defer machine.site.client.CloseIdleConnections()
		machine.wantBody("1", "/a/InRelease", as(1)...)
		s.replace("2", "b/InRelease")
		machine.wantBody("1", "/b/InRelease", as(1)...)
	})
}

func TestMambaGetsNoShardedIndexWhereThereIsAPlainOne(t *testing.T) {
	const shards = "/repodata_shards.msgpack.zst"
	mamba := []string{"User-Agent", "mamba/2.9.0 libcurl/8.21.0"}
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "both"+shards, "both/repodata.json", "only"+shards)
		s.wantStatus(http.StatusNotFound, "/both"+shards, mamba...)
		s.wantBody("1", "/only"+shards, mamba...)
		s.wantBody("1", "/v/2/both"+shards, mamba...)
		s.wantBody("1", "/both"+shards, "User-Agent", "conda/26.7.3 libmambapy/2.5.0")
	})
}

func TestUvMayReadARangeOfAWheel(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("wheel", "demo-1-py3-none-any.whl")
		s.wantStatus(http.StatusFound, "/demo-1-py3-none-any.whl", "User-Agent", `uv/0.12.0 {"installer":{"name":"uv"}}`, "Range", "bytes=2-4")
	})
}

func TestAVisitsFileThatCannotBeWrittenStopsNoReader(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("1", "/a/InRelease", as(1)...)
		s.stop()
		file := must(filepath.Glob(s.config.State + "/redirector/*/visits"))[0]
		must(0, os.Remove(file))
		must(0, os.Mkdir(file, 0o700))
		s.start()
		if got := s.get("/b/InRelease", as(1)...); !strings.HasPrefix(got.body, "1") {
			t.Errorf("it gives %+v", got)
		}
	})
}

func TestADownloadAgreesWithItsCheckOfAnyUsualName(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, check := range []string{"a.iso.minisig", "a.iso.sha256", "sha256sums.txt", "A-CHECKSUM"} {
			for _, pair := range [][2]string{{"a.iso", check}, {check, "a.iso"}} {
				agent := []string{"User-Agent", wget + " " + pair[0] + pair[1]}
				s.replace("old", pair[:]...)
				s.wantBody("old", "/"+pair[0], agent...)
				s.replace("new", pair[:]...)
				s.wantBody("old", "/"+pair[1], agent...)
			}
		}
	})
}

func TestManyDownloadsAgreeWithTheirSumsAndAreTheNewest(t *testing.T) {
	for _, count := range []int{5, 40} {
		simulate(t, func(s *site) {
			var others []string
			for i := range count {
				others = append(others, fmt.Sprint("part", i))
			}
			s.start()
			s.replace("old", append(others, "first", "SHA256SUMS")...)
			s.wantBody("old", "/first", "User-Agent", wget)
			s.replace("new", "first", "SHA256SUMS")
			for _, agent := range []string{wget, wget + " with no sums"} {
				for _, other := range others {
					s.wantBody("old", "/"+other, "User-Agent", agent)
				}
			}
			s.wantBody("old", "/SHA256SUMS", "User-Agent", wget)
			s.replace("newer", "first")
			s.wantBody("newer", "/first", "User-Agent", wget+" with no sums")
		})
	}
}

func TestPipAndUvReadEveryPageInOneVersion(t *testing.T) {
	pages := []string{"simple/app/index.html", "simple/lib/index.html"}
	for _, agent := range []string{"pip/24.0", "uv/0.12.0"} {
		simulate(t, func(s *site) {
			headers := []string{"User-Agent", agent, "Accept", "application/vnd.pypi.simple.v1+html"}
			s.start()
			s.replace("1", pages...)
			s.wantBody("1", "/simple/app/", headers...)
			s.replace("2", pages...)
			time.Sleep(2 * visit.Pause) // it fetches the wheel
			s.wantBody("1", "/simple/lib/", headers...)
			time.Sleep(visit.Linger + time.Second)
			s.wantBody("2", "/simple/app/", headers...)
		})
	}
}

func TestAVisitThatMayBeSilentForLongOutlastsARestart(t *testing.T) {
	const a, b, list = "a/repodata/repomd.xml", "b/repodata/repomd.xml", "a/repodata/0123456789abcdef0123456789abcdef-primary.xml.gz"
	simulate(t, func(s *site) {
		proxied := append([]string{"X-Forwarded-For", "192.0.2.1"}, dnf...)
		s.start()
		s.Publish(testrepo.Files{list: testrepo.Binary(1, 300*visit.SlowestLink)}, s.a, s.b)
		s.replace("1", a, b)
		s.wantBody("1", "/"+a, proxied...)
		s.wantStatus(http.StatusOK, "/"+list, proxied...)
		s.replace("2", a, b)
		for machine := range 3 { // each of which begins a new file of visits
			time.Sleep(visit.Linger + time.Second)
			s.wantBody("1", "/a/InRelease", as(machine)...)
		}
		s.start()
		s.wantBody("1", "/"+b, proxied...)
	})
}

func TestAWriteOnceDownloadAgreesWithTheSumsThatFollowIt(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"pool/SHA256SUMS": "of app 1"}, s.a, s.b)
		s.ShowImmutable("*.deb")
		s.start()
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_1.deb")
		time.Sleep(moment)
		s.Publish(testrepo.Files{"pool/app_1.deb": testrepo.Deleted, "pool/app_2.deb": "app 2"}, s.a, s.b)
		s.replace("of app 2", "pool/SHA256SUMS")
		s.wantBody("of app 1", "/pool/SHA256SUMS")
	})
}

func TestADatabaseThatCurlDownloadsAgreesWithItsSums(t *testing.T) {
	for _, pair := range [][2]string{{"geoip.db", "SHA256SUMS"}, {"SHA256SUMS", "geoip.db"}, {"geoip.db", "geoip.db.sig"}} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", pair[0], pair[1], "geoip.db.tar.gz")
			s.wantBody("1", "/"+pair[0], "User-Agent", wget)
			s.replace("2", pair[:]...)
			time.Sleep(2 * visit.Pause)
			s.wantBody("1", "/"+pair[1], "User-Agent", wget)
		})
	}
}

func TestPacmanThatFetchesByCurlHasOneVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "core/core.db", "core/a-1-1-any.pkg.tar.zst", "extra/extra.db", "extra/extra.files.tar.gz")
		s.wantBody("1", "/core/core.db")
		s.replace("2", "core/core.db", "extra/extra.db")
		s.wantBody("1", "/extra/extra.db")
	})
}

func TestADatabaseHoldsNoOtherDownloadBackAndHidesNone(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "geoip.db", "a.iso", "SHA256SUMS")
		s.wantBody("1", "/geoip.db", "User-Agent", wget)
		s.replace("2", "geoip.db", "a.iso", "SHA256SUMS")
		s.wantBody("2", "/a.iso", "User-Agent", wget)
		s.replace("3", "a.iso", "SHA256SUMS")
		s.wantBody("2", "/SHA256SUMS", "User-Agent", wget)
	})
}

func TestANewWriteOnceDownloadHasTheNewSums(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"SHA256SUMS": "1"}, s.a, s.b)
		s.start()
		s.wantBody("1", "/SHA256SUMS")
		s.replace("2", "SHA256SUMS", "pool/app_2.deb")
		s.ShowImmutable("*.deb")
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_2.deb")
		s.wantBody("2", "/SHA256SUMS")
	})
}

func TestEachRunOfAScriptHasTheNewestVersion(t *testing.T) {
	for _, script := range []string{"city.db asn.db SHA256SUMS", "LICENSE city.db asn.db SHA256SUMS", "a.iso SHA256SUMS b.iso SHA256SUMS", "SHA256SUMS a.iso SHA256SUMS b.iso"} {
		simulate(t, func(s *site) {
			s.start()
			for _, text := range []string{"1", "2", "3"} {
				s.replace(text, strings.Fields(script)...)
				time.Sleep(visit.Pause)
				for file := range strings.FieldsSeq(script) {
					s.wantBody(text, "/"+file, "User-Agent", wget)
				}
			}
		})
	}
}

func TestEachCopyOfAFolderHasTheNewestVersion(t *testing.T) {
	for _, agent := range []string{wget, "rclone/v1.60"} {
		simulate(t, func(s *site) {
			s.start()
			for _, name := range []string{"first", "second", "third"} {
				s.replace(name, "dl/"+name, "dl/SHA256SUMS", "dl/more/SHA256SUMS")
				time.Sleep(visit.Pause)
				if got := s.get("/dl/", "User-Agent", agent).body; !strings.Contains(got, name) {
					t.Errorf("the listing for %s lacks %s", agent, name)
				}
				s.wantBody(name, "/dl/SHA256SUMS", "User-Agent", agent)
				s.replace("meanwhile", "dl/SHA256SUMS", "dl/more/SHA256SUMS")
				time.Sleep(visit.Pause)
				s.wantStatus(http.StatusOK, "/dl/more/", "User-Agent", agent)
				s.wantBody(name, "/dl/more/SHA256SUMS", "User-Agent", agent)
			}
		})
	}
}

func TestACopyOfManyFoldersListsTheNewest(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, name := range []string{"first", "second"} {
			s.replace("1", "a/"+name, "pool/"+name)
			for _, folder := range []string{"/a/", "/pool/"} {
				if got := s.get(folder, "User-Agent", "rclone/v1.60").body; !strings.Contains(got, name) {
					t.Errorf("%s lacks %s", folder, name)
				}
			}
		}
	})
}

func TestAStopLeavesNoDoubtOfWhatWasDownloaded(t *testing.T) {
	for cutOff, want := range map[bool]string{false: "2", true: "1"} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", "README", "SHA256SUMS")
			s.wantBody("1", "/README", "User-Agent", wget)
			settle() // the visit's change may end after the answer, and a stop that overtakes it leaves a doubt
			s.stop()
			if cutOff {
				must(0, os.Remove(must(filepath.Glob(s.config.State + "/redirector/*/visits.whole"))[0]))
			}
			s.start()
			s.wantStatus(http.StatusOK, "/-/latest")
			settle()
			s.start() // which ends no earlier doubt
			s.replace("2", "SHA256SUMS")
			settle()
			s.wantBody(want, "/SHA256SUMS", "User-Agent", wget)
		})
	}
}
