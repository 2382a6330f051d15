package redirector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAScriptThatListsAFolderTwiceKeepsItsSums(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "dl/SHA256SUMS", "dl/a.iso")
		s.wantBody("1", "/dl/SHA256SUMS", "User-Agent", wget)
		s.wantStatus(http.StatusOK, "/dl/", "User-Agent", wget)
		s.replace("2", "dl/SHA256SUMS", "dl/a.iso")
		time.Sleep(visit.Pause)
		s.wantStatus(http.StatusOK, "/dl/", "User-Agent", wget)
		s.wantBody("1", "/dl/a.iso", "User-Agent", wget)
	})
}

var (
	rclone = []string{"User-Agent", "rclone/v1.60"}
	// linked are the headers of a recursive wget, after its first request.
	linked = []string{"User-Agent", wget, "Referer", "http://dl.example.org/r/"}
)

func TestEachCopyOfARepositoryHasTheNewIndex(t *testing.T) {
	for _, index := range []string{"r/repodata/repomd.xml", "r/x86_64/core.db", "r/noarch/repodata.json", "r/dists/stable/InRelease"} {
		simulate(t, func(s *site) {
			s.start()
			for _, text := range []string{"1", "2", "3"} {
				list := "r/repodata/" + text + "123456789abcdef0123456789abcdef-primary.xml.gz"
				s.replace(text, index, list, "r/x86_64/a-1-1-any.pkg.tar.zst", "r/other/repodata.json")
				time.Sleep(visit.Pause)
				s.wantStatus(http.StatusOK, "/r/", "User-Agent", wget)
				s.wantBody(text, "/"+list, linked...)
				s.wantBody(text, "/"+index, linked...)
				s.wantBody(text, "/r/other/repodata.json", linked...)
			}
		})
	}
}

func TestACopyThatAPublishOvertakesKeepsItsVersion(t *testing.T) {
	for _, tool := range [][2][]string{{{"User-Agent", wget}, linked}, {rclone, rclone}} {
		simulate(t, func(s *site) {
			files := []string{"r/a/latest.iso", "r/b/latest.iso", "r/dists/stable/InRelease"}
			packages := []string{"r/b/old_1.deb", "r/b/old_2.deb", "r/b/old_3.deb"}
			s.start()
			s.replace("1", append(files, packages...)...)
			s.ShowImmutable("*.deb")
			settle()
			s.wantStatus(http.StatusOK, "/r/", tool[0]...)
			s.replace("2", append(files, "r/b/new_1.deb")...)
			for _, file := range packages { // which take longer than a visit lingers
				time.Sleep(visit.Linger / 2)
				s.get("/"+file, tool[1]...)
			}
			if got := s.get("/r/b/", tool[1]...).body; !strings.Contains(got, "old_1") || strings.Contains(got, "new_1") {
				t.Errorf("%s lists %s", tool[0], got)
			}
			for _, file := range files {
				time.Sleep(visit.Pause)
				s.wantBody("1", "/"+file, tool[1]...)
			}
		})
	}
}

func TestACopyHoldsNoLaterDownloadBack(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/latest.iso", "r/SHA256SUMS")
		s.wantStatus(http.StatusOK, "/r/", "User-Agent", wget)
		s.wantBody("1", "/r/SHA256SUMS", linked...)
		s.replace("2", "r/latest.iso", "r/SHA256SUMS")
		s.wantBody("2", "/r/latest.iso", "User-Agent", wget)
	})
}

func TestSyncsThatNeverRestMoveAfterAMinute(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/a", "r/b")
		s.wantStatus(http.StatusOK, "/r/", rclone...)
		s.wantBody("1", "/r/a", rclone...)
		s.replace("2", "r/a", "r/b")
		for range visit.Patience/time.Second + 3 {
			time.Sleep(time.Second)
			s.wantStatus(http.StatusOK, "/r/", rclone...)
		}
		s.wantBody("2", "/r/b", rclone...)
	})
}

// rcloneSees returns the size that rclone is told.
func (s *site) rcloneSees(path string) int {
	request := must(http.NewRequest(http.MethodHead, s.url+path, nil))
	request.Header.Set(rclone[0], rclone[1])
	got, err := s.client.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer got.Body.Close()
	return int(got.ContentLength)
}

func TestRcloneSeesThatItsFilesHaveChangedTogether(t *testing.T) {
	for _, files := range [][]string{{"a.iso"}, {"a.iso", "SHA256SUMS"}} {
		simulate(t, func(s *site) {
			s.start()
			for _, text := range []string{"1", "22", "333"} {
				s.replace(text, files...)
				time.Sleep(visit.Pause)
				for _, file := range files {
					if size := s.rcloneSees("/" + file); size != len(text) {
						t.Errorf("%s of %q has size %d; want %d", file, files, size, len(text))
					}
					s.wantBody(text, "/"+file, rclone...)
					if text == "333" {
						s.replace("meanwhile", files...)
					}
				}
			}
		})
	}
}

func TestRclonesLookAtAFileMovesNoCopyOfAFolder(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/a.iso")
		s.wantBody("1", "/r/a.iso", rclone...)
		s.replace("22", "r/a.iso")
		time.Sleep(visit.Pause)
		listed := s.get("/r/", rclone...).Get("Slipway-Version")
		time.Sleep(visit.Pause)
		if size := s.rcloneSees("/r/a.iso"); listed != "2" || size != 1 {
			t.Errorf("it lists version %s, and then sees size %d", listed, size)
		}
	})
}

func TestManyDownloadsThatNeverChangeHoldNoSumsBack(t *testing.T) {
	for change, want := range map[string]string{"latest.iso": "2", "pkg-3.tar.gz": "1", "pkg-": "1"} {
		simulate(t, func(s *site) {
			files := []string{"README", "pkg-"}
			for i := range 60 {
				files = append(files, fmt.Sprintf("pkg-%d.tar.gz", i))
			}
			s.start()
			s.replace("1", append(files, "latest.iso", "SHA256SUMS")...)
			for _, file := range files {
				s.wantBody("1", "/"+file, "User-Agent", wget)
			}
			s.Publish(testrepo.Files{change: testrepo.Deleted}, s.a, s.b)
			s.replace("2", "SHA256SUMS")
			s.wantBody(want, "/SHA256SUMS", "User-Agent", wget)
		})
	}
}

func TestACopyThatFollowsADownloadListsWhatItsSumsDo(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("one", "/iso/x.iso", "User-Agent", wget)
		for _, name := range []string{"first", "second", "third"} {
			s.replace(name, "r/"+name, "r/SHA256SUMS")
			time.Sleep(visit.Pause)
			listing := s.get("/r/", "User-Agent", wget).body
			if sums := s.get("/r/SHA256SUMS", linked...).body; !strings.Contains(listing, sums) || name == "third" && sums != name {
				t.Errorf("the %s copy has the %s sums, which fit its listing: %v", name, sums, strings.Contains(listing, sums))
			}
		}
	})
}

func TestASyncThatComesToAFolderOfAnEarlierCommandKeepsItsVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/dists/Packages", "r/pool/a")
		s.wantStatus(http.StatusOK, "/r/dists/", rclone...)
		s.replace("2", "r/dists/Packages", "r/pool/a")
		for _, text := range []string{"1", "2"} {
			time.Sleep(visit.Pause)
			listed := s.get("/r/", rclone...).Get("Slipway-Version")
			if got := s.get("/r/dists/", rclone...).Get("Slipway-Version"); got != listed {
				t.Errorf("it lists versions %s and %s", listed, got)
			}
			s.wantBody(text, "/r/dists/Packages", rclone...)
		}
	})
}

func TestWgetsRequestForRobotsMovesNoCopy(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/SHA256SUMS")
		s.wantStatus(http.StatusOK, "/r/", "User-Agent", wget)
		s.replace("2", "r/SHA256SUMS", "robots.txt")
		s.get("/robots.txt", "User-Agent", wget)
		s.wantBody("1", "/r/SHA256SUMS", linked...)
	})
}

func TestEachRcloneCatHasTheNewestVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, text := range []string{"1", "2"} {
			s.replace(text, "r/VERSION")
			time.Sleep(visit.Pause)
			s.rcloneSees("/r/VERSION")
			s.wantStatus(http.StatusOK, "/r/", rclone...)
			s.wantBody(text, "/r/VERSION", rclone...)
		}
	})
}

func TestEachCopyThatItsUserGaveARefererHasTheNewestVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, text := range []string{"1", "2", "3"} {
			s.replace(text, "r/sub/SHA256SUMS")
			time.Sleep(visit.Pause)
			s.wantStatus(http.StatusOK, "/r/", linked...)
			s.replace("meanwhile", "r/sub/SHA256SUMS")
			time.Sleep(visit.Pause)
			s.wantStatus(http.StatusOK, "/r/sub/", linked...)
			s.wantBody(text, "/r/sub/SHA256SUMS", linked...)
		}
	})
}

func TestASlowCopyThatComesToAFolderOfAnEarlierOneKeepsItsVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantStatus(http.StatusOK, "/iso/", "User-Agent", wget)
		s.wantStatus(http.StatusOK, "/", "User-Agent", wget)
		s.replace("two", "iso/x.iso")
		time.Sleep(visit.Pause)
		s.wantStatus(http.StatusOK, "/iso/", linked...)
		s.wantBody("one", "/iso/x.iso", linked...)
	})
}

func TestAJobThatCopiesThePoolFirstThenSyncsTheNewestVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, text := range []string{"1", "2", "3"} {
			s.replace(text, "r/pool/a", "r/Packages")
			time.Sleep(visit.Pause)
			for _, folder := range []string{"/r/pool/", "/r/", "/r/pool/"} {
				s.wantStatus(http.StatusOK, folder, rclone...)
			}
			s.wantBody(text, "/r/Packages", rclone...)
			time.Sleep(visit.Patience / 2)
		}
	})
}

func TestASyncThatFetchesAnEarlierCommandsFileKeepsItsVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/a.iso", "r/sums.txt")
		s.wantBody("1", "/r/sums.txt", rclone...)
		s.replace("2", "r/a.iso", "r/sums.txt")
		time.Sleep(visit.Pause)
		listed := s.get("/r/", rclone...).Get("Slipway-Version")
		time.Sleep(visit.Pause)
		if got := s.get("/r/sums.txt", rclone...).Get("Slipway-Version"); got != listed {
			t.Errorf("it lists version %s, and gets the sums of %s", listed, got)
		}
	})
}

func TestAJobWhoseSyncLeavesThePoolOutGetsTheNewestVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, text := range []string{"1", "2", "3"} {
			s.replace(text, "r/pool/a", "r/Packages")
			time.Sleep(visit.Pause)
			for _, step := range [][2]string{{"/r/pool", "a"}, {"/r", "Packages"}} {
				s.rcloneSees(step[0])
				s.wantStatus(http.StatusOK, step[0]+"/", rclone...)
				s.wantBody(text, step[0]+"/"+step[1], rclone...)
			}
		}
	})
}

func TestACopyOfTwoFoldersThatFollowsOneOfItsSecondHasOneVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for i, folders := range [][]string{{"/r/pool/"}, {"/r/lists/", "/r/pool/"}} {
			s.replace(fmt.Sprint(i), "r/pool/a", "r/lists/a")
			time.Sleep(visit.Pause)
			for _, folder := range folders {
				s.wantStatus(http.StatusOK, folder, "User-Agent", wget)
				s.wantBody(fmt.Sprint(i), folder+"a", linked...)
			}
		}
	})
}

func TestKnownACopyOfTwoFoldersThatAPublishOvertakesHasOneVersion(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/pool/a", "r/lists/a")
		s.wantStatus(http.StatusOK, "/r/pool/", "User-Agent", wget)
		s.wantBody("1", "/r/pool/a", linked...)
		s.replace("2", "r/pool/a", "r/lists/a")
		s.wantStatus(http.StatusOK, "/r/lists/", "User-Agent", wget)
		if got := s.get("/r/lists/a", linked...).body; got != "1" {
			fault = fmt.Errorf("its second folder is of version %s", got)
		}
	})
	testbug.Known(t, "wget-copy-of-two-folders-is-mixed", fault)
}

func TestAListingFitsTheSumsThatFollowIt(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/SHA256SUMS")
		s.wantBody("1", "/r/SHA256SUMS", "User-Agent", wget)
		s.replace("2", "r/SHA256SUMS")
		for range 3 {
			time.Sleep(visit.Pause)
			listed := s.get("/r/", "User-Agent", wget).Get("Slipway-Version")
			if got := s.get("/r/SHA256SUMS", "User-Agent", wget).Get("Slipway-Version"); got != listed {
				t.Errorf("it lists version %s, and gets the sums of %s", listed, got)
			}
		}
		s.wantBody("2", "/r/SHA256SUMS", "User-Agent", wget)
	})
}

func TestAScriptThatPollsAnOldListingMovesAfterAMinute(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/SHA256SUMS")
		s.wantBody("1", "/r/SHA256SUMS", "User-Agent", wget)
		s.replace("2", "r/SHA256SUMS", "r/added")
		var listing string
		for range visit.Patience/time.Second + 5 {
			time.Sleep(time.Second)
			listing = s.get("/r/", "User-Agent", wget).body
		}
		if !strings.Contains(listing, "added") {
			t.Errorf("it still lists %s", listing)
		}
	})
}

func TestKnownAListingFitsTheSumsThatFollowAPublish(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/SHA256SUMS")
		s.wantStatus(http.StatusOK, "/r/", "User-Agent", wget)
		s.replace("2", "r/SHA256SUMS")
		if got := s.get("/r/SHA256SUMS", "User-Agent", wget).body; got != "1" {
			fault = fmt.Errorf("it gets the sums of version %s", got)
		}
	})
	testbug.Known(t, "script-gets-an-old-listing-and-new-sums", fault)
}

// runJob runs a job twice, with a publish between, and reports an answer that is not the newest. Each step is a command of rclone's.
func runJob(t *testing.T, steps [][]string, headers ...string) (fault error) {
	headers = append(headers, rclone...)
	simulate(t, func(s *site) {
		s.start()
		for _, text := range []string{"1", "2"} {
			s.replace(text, "NEWS", "r/pool/a", "r/Packages")
			time.Sleep(visit.Pause)
			for _, paths := range steps {
				s.asOneCommand(func(d *door) {
					for _, path := range paths {
						if got := d.get(path, headers...).body; !strings.HasSuffix(path, "/") && got != text {
							fault = fmt.Errorf("%s is of version %s", path, got)
						}
					}
				})
			}
		}
	})
	return fault
}

var (
	fileFirst = [][]string{{"/NEWS"}, {"/r/", "/r/Packages"}}
	poolFirst = [][]string{{"/r/pool/", "/r/pool/a"}, {"/r/", "/r/Packages"}}
)

func TestAJobOfSeveralRclonesGetsTheNewestVersion(t *testing.T) {
	for _, steps := range [][][]string{fileFirst, poolFirst} {
		if err := runJob(t, steps); err != nil {
			t.Error(steps, err)
		}
	}
}

func TestKnownAJobOfSeveralRclonesGetsTheNewestVersionThroughAProxy(t *testing.T) {
	t.Run("file", func(t *testing.T) {
		testbug.Known(t, "rclone-job-that-fetches-a-file-and-then-syncs-stays-stale", runJob(t, fileFirst, "X-Forwarded-For", "192.0.2.1"))
	})
	t.Run("pool", func(t *testing.T) {
		testbug.Known(t, "rclone-job-with-trailing-slashes-stays-stale", runJob(t, poolFirst, "X-Forwarded-For", "192.0.2.1"))
	})
}

func TestASyncThatStallsBeforeAnEarlierCommandsFolderKeepsItsVersion(t *testing.T) {
	for _, stall := range []time.Duration{visit.Pause, time.Minute} {
		simulate(t, func(s *site) {
			s.start()
			s.replace("1", "r/pool/a")
			s.asOneCommand(func(d *door) { d.wantStatus(http.StatusOK, "/r/pool/", rclone...) })
			s.asOneCommand(func(d *door) {
				d.wantStatus(http.StatusOK, "/r/", rclone...)
				s.replace("2", "r/pool/a")
				if time.Sleep(stall); stall == time.Minute {
					d.site.client.CloseIdleConnections()
				}
				d.wantStatus(http.StatusOK, "/r/pool/", rclone...)
				d.wantBody("1", "/r/pool/a", rclone...)
			})
		})
	}
}

func TestKnownAScriptThatPollsAListingSeesANewFileAtOnce(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.replace("1", "r/SHA256SUMS")
		s.wantBody("1", "/r/SHA256SUMS", "User-Agent", wget)
		s.replace("2", "r/SHA256SUMS", "r/added")
		var fault error
		for range 10 {
			time.Sleep(time.Second)
			fault = nil
			if listing := s.get("/r/", "User-Agent", wget).body; !strings.Contains(listing, "added") {
				fault = fmt.Errorf("it still lists %s", listing)
			}
		}
		testbug.Known(s.t, "script-that-polls-a-listing-stays-stale", fault)
	})
}
