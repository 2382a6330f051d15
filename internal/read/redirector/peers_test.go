package redirector

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/visit"
)

// betweenDoors carries one door's calls to its peers, each with a delay.
type betweenDoors struct {
	http.RoundTripper
	from *door
	all  []*door
}

func (b betweenDoors) RoundTrip(r *http.Request) (*http.Response, error) {
	if b.from.behindNAT && r.URL.Host == string(b.from.config.Listen) {
		return nil, syscall.ECONNREFUSED
	}
	for _, to := range b.all {
		if r.URL.Host == string(to.config.Listen) && to != b.from && (to.cutOff.Load() || b.from.cutOff.Load()) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
	}
	select {
	case <-time.After(rand.N(40 * time.Millisecond)):
	case <-r.Context().Done():
	}
	return b.RoundTripper.RoundTrip(r)
}

// simulateThree runs three redirectors, which all have the same list of peers.
func simulateThree(t *testing.T, test func(*site, []*door)) {
	simulate(t, func(s *site) {
		doors := []*door{s.door, s.newDoor(), s.newDoor()}
		for _, d := range doors {
			d.config.Peers = []string{doors[0].url, doors[1].url, doors[2].url}
			d.config.PeerSecret = secretFile(t, "what-the-three-know\n")
			d.config.PeerClient = &http.Client{Transport: betweenDoors{s.client.Transport, d, doors}}
			d.start()
			defer func() { d.stop() }()
		}
		time.Sleep(time.Second)
		test(s, doors)
	})
}

func TestAVisitOutlastsTheRedirectorAtWhichItBegan(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		doors[0].wantBody("1", "/a/InRelease", as(1)...)
		s.release(s.a, s.b)
		for _, d := range doors { // each forgets all in turn
			d.config.State = t.TempDir()
			d.start()
			time.Sleep(time.Second)
		}
		doors[0].stop()
		doors[1].wantBody("1", "/b/InRelease", as(1)...)
		doors[2].wantBody("2", "/b/InRelease", as(2)...)
	})
}

func TestARedirectorThatIsCutOffGivesNoIndex(t *testing.T) {
	simulateThree(t, func(_ *site, doors []*door) {
		doors[0].wantBody("1", "/a/InRelease", as(1)...)
		doors[0].cutOff.Store(true)
		doors[0].wantStatus(http.StatusServiceUnavailable, "/b/InRelease", as(1)...)
		settle()
		doors[0].wantStatus(http.StatusServiceUnavailable, "/healthz")
		doors[0].wantStatus(http.StatusFound, "/pool/app_1.deb", as(1)...)
		doors[0].wantBody("1", "/v/1/b/InRelease", as(1)...)
		doors[1].wantBody("1", "/b/InRelease", as(1)...)
		doors[1].wantStatus(http.StatusOK, "/healthz")
	})
}

func TestARedirectorThatKnowsOnlyOfStaleMirrorsDoesNotGoBack(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		doors[2].stop()
		s.release(s.a)
		settle()
		doors[0].wantBody("2", "/a/InRelease", as(1)...)
		s.a.Stop()
		s.Origin.Stop()
		doors[2].start()
		doors[2].wantStatus(http.StatusServiceUnavailable, "/a/InRelease", as(2)...)
	})
}

func TestTwoOfThreeStartWithoutTheThird(t *testing.T) {
	simulateThree(t, func(_ *site, doors []*door) {
		doors[0].stop()
		doors[1].start()
		doors[1].wantBody("1", "/a/InRelease", as(1)...)
	})
}

func secretFile(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "secret")
	must(0, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func TestWhoeverAnswersAtAPeersURLNeedsTheSecret(t *testing.T) {
	for secret, want := range map[string]int{"\uFEFFwhat-the-three-know\r\n": http.StatusOK, "what-an-impostor-guesses": http.StatusServiceUnavailable} {
		simulateThree(t, func(_ *site, doors []*door) {
			doors[1].config.PeerSecret = secretFile(t, secret)
			doors[1].start()
			time.Sleep(time.Second)
			doors[2].stop()
			doors[0].wantStatus(want, "/a/InRelease", as(1)...)
			doors[1].wantStatus(want, "/a/InRelease", as(1)...)
		})
	}
}

func TestPeersChangeTheirSecretOneAtATime(t *testing.T) {
	const old, next = "what-the-three-know\n", "what-they-will-know\n"
	simulateThree(t, func(_ *site, doors []*door) {
		for _, text := range []string{"none\n" + old, "none", next + "none", next} {
			for i, d := range doors {
				d.stop()
				doors[(i+1)%3].wantBody("1", "/a/InRelease", as(1)...)
				d.config.PeerSecret = secretFile(t, text)
				d.start()
				time.Sleep(time.Second)
				d.wantBody("1", "/a/InRelease", as(1)...)
			}
		}
	})
}

func TestTwoOfThreeGoOnThoughNoneCanReachItself(t *testing.T) {
	simulateThree(t, func(_ *site, doors []*door) {
		for _, d := range doors {
			d.stop()
		}
		for _, d := range doors[:2] {
			d.behindNAT = true
			d.start()
		}
		settle()
		for _, d := range doors[:2] {
			d.wantBody("1", "/a/InRelease", as(1)...)
			d.wantStatus(http.StatusOK, "/healthz")
		}
	})
}

func TestOnlyPeersAreBelieved(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		stranger := s.newDoor()
		stranger.config.Peers, stranger.config.PeerClient = []string{doors[0].url}, s.client
		stranger.config.PeerSecret = doors[0].config.PeerSecret
		stranger.start()
		defer stranger.stop()
		stranger.wantStatus(http.StatusServiceUnavailable, "/a/InRelease")
		if status := stranger.get("/status").body; !strings.Contains(status, "--peer") {
			t.Errorf("its status is %s", status)
		}

		unsigned := must(http.NewRequest(http.MethodPost, doors[0].url+peers.PathMessage, strings.NewReader(`{"step":"raise","floor":99}`)))
		unsigned.Header.Set("Slipway-Peer", strings.TrimSpace(doors[1].get(peers.PathIdentity).body))
		got, err := s.client.Do(unsigned)
		if err != nil {
			t.Fatal(err)
		}
		defer got.Body.Close()
		if got.StatusCode != http.StatusForbidden {
			t.Errorf("a message with no signature gets %s", got.Status)
		}
		doors[0].wantBody("1\n", "/-/latest")
	})
}

// Each machine asks two redirectors at once for its two indexes, while versions come and one redirector at a time fails.
func TestNoUpdateIsMixedOrGoesBackWhileRedirectorsFail(t *testing.T) {
	simulateThree(t, func(s *site, doors []*door) {
		var over atomic.Bool
		var highest, whole atomic.Int64
		var running sync.WaitGroup
		for machine := range 6 {
			running.Go(func() {
				for !over.Load() {
					before := highest.Load()
					var got [2]response
					var asking sync.WaitGroup
					for i, path := range []string{"/a/InRelease", "/b/InRelease"} {
						asking.Go(func() { got[i] = doors[rand.N(3)].get(path, as(machine)...) })
					}
					asking.Wait()
					if got[0].status == http.StatusOK && got[1].status == http.StatusOK {
						whole.Add(1)
						version := must(strconv.ParseInt(got[0].body, 10, 64))
						if got[0].body != got[1].body || version < before {
							t.Errorf("machine %d got versions %s and %s, after %d had been given", machine, got[0].body, got[1].body, before)
						}
						for seen := highest.Load(); seen < version; seen = highest.Load() {
							highest.CompareAndSwap(seen, version)
						}
						time.Sleep(visit.Pause + time.Second)
					} else {
						time.Sleep(visit.Linger + time.Second) // so that its next update is a new visit, whatever this one left
					}
				}
			})
		}
		for round := range 12 {
			d := doors[round%3]
			if round%2 == 0 {
				d.cutOff.Store(true)
			} else {
				d.stop()
			}
			for range 4 {
				s.release(s.a, s.b)
				time.Sleep(700 * time.Millisecond)
			}
			if !d.cutOff.Swap(false) {
				d.config.State = t.TempDir()
				d.start()
			}
			for range 10 {
				s.release(s.a, s.b)
				time.Sleep(3 * time.Second)
			}
		}
		over.Store(true)
		running.Wait()
		if whole.Load() < 30 {
			t.Errorf("only %d updates finished", whole.Load())
		}
		time.Sleep(visit.Linger)
		doors[0].wantBody(fmt.Sprint(s.Head.Version), "/a/InRelease")
	})
}
