package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// recipe returns the manual's block of commands that runs a program on pinned URLs.
func recipe(program string) string {
	for _, block := range blocksOf("reading.md") {
		if strings.Contains(block, "$(cat urls)") && strings.Contains(block, program+" ") {
			return "set +e; n=$(cat version)\n" + block
		}
	}
	panic("the manual has no recipe for " + program)
}

// A front stands before a server, and misleads a stock tool without failing it.
var misleadingFronts = map[string]func(w http.ResponseWriter, r *http.Request, target *url.URL) (handled bool){
	"it has moved": func(w http.ResponseWriter, r *http.Request, target *url.URL) bool {
		http.Redirect(w, r, strings.Replace(target.String(), "127.0.0.1", "localhost", 1)+r.RequestURI, http.StatusMovedPermanently)
		return true
	},
	"it alters files": func(w http.ResponseWriter, r *http.Request, target *url.URL) bool {
		if strings.HasSuffix(r.URL.Path, "big.iso") { // keeping the size and the time
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(testrepo.Tap(w, func(p []byte) []byte { return make([]byte, len(p)) }), r)
		}
		return strings.HasSuffix(r.URL.Path, "big.iso")
	},
	"it turns away each HEAD": func(w http.ResponseWriter, r *http.Request, _ *url.URL) bool {
		if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		return r.Method == http.MethodHead
	},
	"it cuts listings short": func(w http.ResponseWriter, r *http.Request, _ *url.URL) bool {
		if strings.HasSuffix(r.URL.Path, "/pool/") {
			w.Header().Set("Content-Type", "text/html")
			fmt.Fprintln(w, "<html><pre>")
		}
		return strings.HasSuffix(r.URL.Path, "/pool/")
	},
}

func TestARecipeReplacesACopyOnlyWithTheVersion(t *testing.T) {
	t.Parallel()
	for program, compare := range map[string]string{"curl": "cmp %s/big.iso big.iso", "wget": "diff -r %s copy", "rclone": "diff -r %s copy"} {
		t.Run(program, func(t *testing.T) {
			need(t, program)
			s := newLoneSite(t, time.Hour)
			s.fill(1)
			s.sh("cp -r tree/repo first")
			s.fill(2)
			s.sh("cd tree/repo; ln -s pool/deep link; mkdir void; echo 1 >caf\u00e9; echo 2 >cafe\u0301")
			s.publish()
			s.sh("slipway pin --for urls --path repo --write honest >version")
			origin := must(url.Parse(s.origin.Repo.OriginURLs()[0]))
			for fault, mislead := range misleadingFronts {
				front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if !mislead(w, r, origin) {
						httputil.NewSingleHostReverseProxy(origin).ServeHTTP(w, r)
					}
				}))
				defer front.Close()
				s.sh("rm -rf copy* big.iso*; cp -r first copy; cp first/big.iso .; touch -d yesterday $(find copy -name index)")
				s.write("urls", front.URL+"/v/1/repo/\n")
				want := "tree/repo"
				if _, err := s.try("%s", recipe(program)); err != nil {
					want = "first"
				}
				if out, err := s.try(compare, want); err != nil {
					t.Errorf("when %s, the copy isn't %s: %s", fault, want, out)
				}
				s.sh("cat honest >>urls; %s", recipe(program))
				s.sh(compare, "tree/repo")
			}
		})
	}
}

func TestARecipeLeavesASilentServer(t *testing.T) {
	t.Parallel()
	for program, result := range map[string]string{"curl": "big.iso", "wget": "copy/big.iso"} {
		t.Run(program, func(t *testing.T) {
			need(t, program)
			s := newLoneSite(t, time.Hour)
			s.write("tree/repo/big.iso", "image")
			s.publish()
			silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
			defer silent.Close()
			s.write("urls", silent.URL+"/v/1/repo/\n")
			s.write("recipe", regexp.MustCompile(`(time |timeout=)60`).ReplaceAllString(recipe(program), "${1}10"))
			s.sh("slipway pin --for urls --path repo --write honest >version; cat honest >>urls; timeout 100 sh recipe; cmp tree/repo/big.iso %s", result)
		})
	}
}

func TestTheWgetRecipeFailsOnNamesThatWgetChanges(t *testing.T) {
	need(t, "wget")
	s := newLoneSite(t, time.Hour)
	for _, name := range []string{"a b", "a%20b", strings.Repeat("n", 250)} {
		s.write("tree/repo/"+name, name)
	}
	s.publish()
	s.sh("slipway pin --for urls --path repo --write urls >version")
	if _, err := s.try("%s", recipe("wget")); err == nil {
		s.sh("diff -r tree/repo copy")
	} else {
		s.sh("test ! -e copy")
	}
}

func TestCmpNamesTheFirstDifference(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("cd tree; mkdir -p d/e void; echo 1 >d/e/f; touch empty; ln -s d/e link; ln -s none dangling; ln -s .. d/up")
	s.publish()
	for change, want := range map[string]string{
		"true":                      "0",
		"echo 2 >link/f":            `link/f" has other bytes`,
		"rm empty":                  `empty" is missing`,
		"rmdir void":                `void" is missing`,
		"touch d/a":                 `d/a" is not in the version`,
		"touch z":                   `z" is not in the version`,
		"rm empty; mkfifo empty":    `empty" is not a file of 0 bytes`,
		"rmdir void; echo 1 >void ": `void" can't be listed`,
	} {
		s.sh("rm -rf copy; mkdir -p copy/d/e copy/link copy/void; cd copy; echo 1 | tee d/e/f >link/f; touch empty; %s", change)
		out := s.sh("slipway cmp . copy && echo 0 || echo $?")
		if !strings.Contains(out, want) || (want != "0" && !strings.HasSuffix(out, "\n7")) {
			t.Errorf("after %q: %s", change, out)
		}
	}
}

func TestARecipeGetsPastWhatAnEarlierRunLeft(t *testing.T) {
	need(t, "curl", "rclone")
	s := newLoneSite(t, time.Hour)
	s.fill(1)
	s.sh("cp -r tree/repo copy; cp tree/repo/big.iso big.iso.1; cd tree/repo; rm -r index pool/deep; mkdir index; echo 1 | tee index/f >pool/deep")
	s.publish()
	s.sh("slipway pin --for urls --path repo --write urls >version")
	s.sh("%s\ncmp tree/repo/big.iso big.iso", recipe("curl"))
	s.sh("%s\ndiff -r tree/repo copy", recipe("rclone"))
}

// newerTool returns the command for a tool that few systems have yet. A variable may name it.
func newerTool(variable, name string) string { return cmp.Or(os.Getenv(variable), name) }

func TestTheWgetRecipeWorksWithWget2(t *testing.T) {
	wget2 := newerTool("WGET2", "wget2")
	need(t, wget2)
	s := newLoneSite(t, time.Hour)
	for _, name := range []string{"index", "index.html", "pool/g++_1~rc1.deb", "pool/deep/a b"} {
		s.write("tree/repo/"+name, name)
	}
	s.sh("mkdir tree/repo/void")
	s.publish()
	s.sh("slipway pin --for urls --path repo --write urls >version; mkdir bin; ln -s $(command -v %s) bin/wget", wget2)
	s.sh("PATH=$W/bin:$PATH; %s\ndiff -r tree/repo copy", recipe("wget"))
}
