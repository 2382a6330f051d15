package session

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// offerRoot makes a server's head the given note.
func offerRoot(note []byte) testrepo.Fault {
	return on(wire.PathHead, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set(wire.HeaderProtocol, wire.Protocol)
		_ = json.NewEncoder(w).Encode(wire.Head{Root: note})
	})
}

func TestNeverBack(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"a": "1"}, behind)
		repo.Publish(files{"a": "2"})
		repo.List(behind)
		o := options(t, repo)
		pin(t, openWith(t, o, behind), 1)
		pin(t, openWith(t, o, behind, repo.Origin), 2)

		wantKind(t, second(openWith(t, o, behind).Pin(t.Context())), fail.ErrUnavailable)
		wantFile(t, pin(t, openWith(t, o), 2), "a", "2")

		r := openWith(t, o, behind)
		wantFile(t, must(r.At(t.Context(), 1)), "a", "1")
		if floor := must(r.Floor()); floor.Version != 2 {
			t.Errorf("naming version 1 left the floor at %d", floor.Version)
		}
	})
}

func TestFloorOnlyRisesAmongManyReaders(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		o := options(t, repo)
		var roots []trust.SignedRoot
		for i := range 20 {
			roots = append(roots, repo.Publish(files{"a": strings.Repeat("x", i)}))
		}
		var readers sync.WaitGroup
		for _, root := range roots {
			r := openWith(t, o) // each has its own lock file descriptor, as a process would
			readers.Go(func() {
				must(r.RaiseFloor(t.Context(), root.Note))
				if floor := must(r.Floor()); floor.Version < root.Version {
					t.Errorf("the floor fell from %d to %d", root.Version, floor.Version)
				}
			})
		}
		readers.Wait()
		if floor := must(openWith(t, o).Floor()); floor.Version != 20 {
			t.Errorf("the floor ended at %d", floor.Version)
		}
	})
}

func TestNoSessionWithoutAStoredFloor(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"a": "1"})
		r := open(t, repo)
		if err := os.WriteFile(r.state.path("floor"), []byte("torn"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := r.Pin(t.Context()); err == nil || !strings.Contains(err.Error(), "floor") {
			t.Errorf("pin with a damaged floor: %v", err)
		}
	})
}

func TestForgedRootRaisesNothing(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		liar := repo.NewMirror()
		forged := repo.Publish(files{"a": "1"}, liar).Root
		forged.Version = 99
		note := must(testrepo.NewSigner().SignRoot(forged)).Note
		liar.Break(offerRoot(note))

		r := open(t, repo, liar)
		wantKind(t, second(r.Pin(t.Context())), fail.ErrCorrupt)
		wantKind(t, second(r.RaiseFloor(t.Context(), note)), fail.ErrCorrupt)
		if floor := must(r.Floor()); floor.Version != 0 {
			t.Errorf("the floor rose to %d", floor.Version)
		}
		pin(t, open(t, repo, liar, repo.Origin), 1)
	})
}

func TestForkIsReported(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		fork := repo.Publish(files{"a": "1"}).Root
		r := open(t, repo)
		pin(t, r, 1)
		fork.Message = "another history"
		repo.Origin.Break(offerRoot(must(repo.Signer.SignRoot(fork)).Note))
		wantKind(t, second(r.Pin(t.Context())), fail.ErrCorrupt)
	})
}

func TestRotationsAreFollowedAndRemembered(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		o := options(t, repo)
		stolen, retired := repo.Publish(files{"a": "1"}, mirror).Root, repo.Signer
		pin(t, openWith(t, o, mirror), 1)
		repo.Rotate()
		repo.Publish(files{"a": "2"})
		repo.Rotate()
		repo.Publish(files{"a": "3"}, mirror)
		wantFile(t, pin(t, openWith(t, o, mirror), 3), "a", "3")
		wantFile(t, must(open(t, repo, mirror).At(t.Context(), 3)), "a", "3")

		stolen.Version = 50
		mirror.Break(offerRoot(must(retired.SignRoot(stolen)).Note))
		wantKind(t, second(openWith(t, o, mirror).Pin(t.Context())), fail.ErrCorrupt)
		// A client that has yet to hear of the rotations learns of them in the same round.
		pin(t, open(t, repo, mirror, repo.Origin), 3)
	})
}

func TestANewReaderFetchesOnlyTheNewestKeyList(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		for range 100 {
			repo.Rotate()
		}
		repo.Publish(files{"a": "1"}, mirror)
		o := options(t, repo)
		pin(t, openWith(t, o, mirror), 1)
		pin(t, openWith(t, o, mirror), 1)
		if got := mirror.Requests("/keys/"); got != 1 {
			t.Errorf("two pins asked for %d lists", got)
		}
		wantFile(t, must(open(t, repo, mirror).At(t.Context(), 1)), "a", "1")
		if got := mirror.Requests("/keys/") - 1; got > 2 {
			t.Errorf("opening a version asked for %d lists", got)
		}
	})
}

func TestAServerFetchesEveryKeyListInFewRoundTrips(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		for range 100 {
			repo.Rotate()
		}
		repo.Publish(files{"a": "1"}, mirror)
		o := options(t, repo)
		pin(t, openWith(t, o, mirror), 1) // which leaves a gap in the state folder

		const trip = 100 * time.Millisecond
		mirror.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(trip)
			honest.ServeHTTP(w, r)
		})
		o.EveryKeyList = true
		reader, began := openWith(t, o, mirror), time.Now()
		pin(t, reader, 1)
		if took := time.Since(began); took > 20*trip {
			t.Errorf("it took %v", took)
		}
		for seq := uint64(1); seq <= 101; seq++ {
			if reader.Chain().Note(seq) == nil {
				t.Fatalf("it lacks list %d", seq)
			}
		}
	})
}

func TestAStampThatABurstPutAheadKeepsNoOfferFresh(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	beat := now.Add(-11 * time.Minute)
	for ahead, want := range map[time.Duration]time.Time{-time.Hour: beat, 20 * time.Second: beat.Add(20 * time.Second), 5 * time.Minute: beat} {
		o := offer{heartbeat: trust.Heartbeat{Version: 1, Time: beat}}
		o.root.Version, o.root.Stamp = 300, beat.Add(ahead).Unix()
		if got := o.newestAt(); !got.Equal(want) || o.fresh() {
			t.Errorf("with a stamp %v past the heartbeat, it was the newest %v ago", ahead, now.Sub(got))
		}
	}
}

func TestStaleHeartbeatGoesElsewhereThenWarns(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		frozen := repo.NewMirror()
		repo.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		repo.Publish(files{"a": "1"}, frozen)
		repo.List(frozen)
		warnings := func(want uint64) string {
			var log strings.Builder
			o := options(t, repo)
			o.Logger = slog.New(slog.NewTextHandler(&log, nil))
			pin(t, openWith(t, o), want)
			return log.String()
		}
		if log := warnings(1); !strings.Contains(log, "still the newest") {
			t.Errorf("with only stale servers it logged %q", log)
		}

		repo.Now = time.Now
		frozen.Beat()
		asked := repo.Origin.Requests(wire.PathHead) + 1 // a new client asks for its number
		if log := warnings(1); log != "" || repo.Origin.Requests(wire.PathHead) != asked {
			t.Errorf("an idle repository with a fresh heartbeat troubled the origin, or logged %q", log)
		}

		// A fresh heartbeat for a later version doesn't vouch for a replayed root.
		other := repo.NewMirror()
		repo.Publish(files{"a": "2"})
		other.Take(must(open(t, repo).At(t.Context(), 1)).Root())
		repo.List(other)
		if log := warnings(2); log != "" {
			t.Errorf("logged %q", log)
		}
	})
}

func TestANewClientPassesOverAMirrorThatKnowsItIsBehind(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"f": "1"}, behind)
		repo.List(behind)
		returning := open(t, repo)
		pin(t, returning, 1)
		behind.HearOf(repo.Publish(files{"f": "2"}))
		pin(t, open(t, repo), 2)
		pin(t, returning, 1)

		repo.Origin.Stop()
		pin(t, open(t, repo, behind, repo.Origin), 1)
	})
}

func TestOriginIsLeftAlone(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirrors := []*testrepo.Server{repo.NewMirror(), repo.NewMirror(), repo.NewMirror(), repo.NewMirror()}
		repo.Publish(files{"a": "1"}, mirrors...)
		repo.List(mirrors...)
		o := options(t, repo)
		mirrors[0].Stop()
		for range 20 {
			wantFile(t, pin(t, openWith(t, o), 1), "a", "1")
		}
		all, lists, heads := repo.Origin.Requests("/"), repo.Origin.Requests(wire.PathMirrors), repo.Origin.Requests(wire.PathHead)
		if all != 2 || lists != 1 || heads != 1 {
			t.Errorf("the origin had %d requests, %d for the list and %d for its head; want only the first pin's two", all, lists, heads)
		}

		r := openWith(t, o)
		must(r.RaiseFloor(t.Context(), repo.Publish(files{"a": "2"}).Note))
		s := pin(t, r, 2)
		wantFile(t, s, "a", "2")
		mirrors[2].Take(repo.Head)
		if got, want := s.Holders(t.Context()), []string{mirrors[2].URL, repo.Origin.URL}; !slices.Equal(got, want) {
			t.Errorf("holders are %q, want %q", got, want)
		}
	})
}

func TestNamedServersOnlyAndInOrder(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		a, b := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"f": "1"}, a, b)
		wantFile(t, pin(t, open(t, repo, b, a), 1), "f", "1")
		if a.Requests(wire.PathObjects) != 0 || b.Requests(wire.PathObjects) != 1 {
			t.Error("the first named server didn't serve the file")
		}
		s := pin(t, open(t, repo, a), 1)
		a.Stop()
		wantKind(t, second(read(t, s, "f")), fail.ErrUnavailable)
		if n := repo.Origin.Requests("/"); n != 0 {
			t.Errorf("the origin had %d requests", n)
		}
	})
}

func TestANamedMirrorThatRefusedThePinKeepsItsPlace(t *testing.T) {
	for failure, keepsPlace := range map[syscall.Errno]bool{syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: false} {
		t.Run(failure.Error(), func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				restarting, spare := repo.NewMirror(), repo.NewMirror()
				repo.Publish(files{"f": "1"}, restarting, spare)
				var back atomic.Bool
				transport := repo.HTTPClient.Transport.(*http.Transport)
				dial := transport.DialContext
				transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					if "http://"+address == restarting.URL && !back.Load() {
						return nil, &net.OpError{Op: "dial", Net: network, Err: os.NewSyscallError("connect", failure)}
					}
					return dial(ctx, network, address)
				}
				s := pin(t, open(t, repo, restarting, spare), 1)
				back.Store(true)
				wantFile(t, s, "f", "1")
				if first, second := restarting.Requests(wire.PathObjects), spare.Requests(wire.PathObjects); first+second != 1 || (first == 1) != keepsPlace {
					t.Errorf("the first mirror had %d requests for content, and the second %d", first, second)
				}
			})
		})
	}
}

func TestAtTellsItsFailuresApart(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		gone, skipped, dead, wrong := repo.NewMirror(), repo.NewMirror(), repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"a": "1"}, gone)
		repo.Publish(files{"a": "2"}, gone, skipped)
		gone.Expire(1)
		dead.Stop()
		wrong.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = w.Write(repo.Head.Note) })
		at := func(version uint64, mirrors ...*testrepo.Server) error {
			return second(open(t, repo, mirrors...).At(t.Context(), version))
		}
		wantKind(t, at(1, gone, repo.Origin), nil)
		wantKind(t, at(1, gone, skipped), fail.ErrExpired)
		wantKind(t, at(1, gone, dead), fail.ErrUnavailable)
		wantKind(t, at(1, skipped), fail.ErrUnavailable)
		wantKind(t, at(1, wrong), fail.ErrCorrupt)
		wantKind(t, at(3), fail.ErrNotFound)
		wantKind(t, at(3, skipped), fail.ErrUnavailable)
		repo.Origin.Expire(1)
		wantKind(t, at(1, dead, repo.Origin), fail.ErrExpired)
		wantKind(t, at(1), fail.ErrExpired)
	})
}

func TestPinWaitsForAStartingOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"a": "1"})
		repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			if w.WriteHeader(http.StatusServiceUnavailable); repo.Origin.Requests(wire.PathHead) == 2 {
				repo.Origin.Break(nil)
			}
		})
		r := must(Open(options(t, repo)))
		defer r.Close()
		wantFile(t, must(r.PinOrigin(t.Context())), "a", "1")
	})
}

func TestOnlyAClientThatHasSeenNoVersionBelievesThatTheOriginIsEmpty(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"a": "1"})
		seasoned := openWith(t, options(t, repo))
		pin(t, seasoned, 1)
		repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set(wire.HeaderReason, wire.ReasonNoVersion)
			w.WriteHeader(http.StatusServiceUnavailable)
		})
		_, err := seasoned.PinOrigin(t.Context())
		wantKind(t, err, fail.ErrUnavailable)
		_, err = openWith(t, options(t, repo)).PinOrigin(t.Context())
		wantKind(t, err, fail.ErrNotFound)
	})
}

func TestOvertakenSessionDoesNotWrite(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"a": "1"})
		r := open(t, repo)
		older := pin(t, r, 1)
		repo.Publish(files{"a": "2"})
		pin(t, r, 2)
		if err := older.CheckHighest(); !errors.Is(err, ErrStale) {
			t.Errorf("got %v", err)
		}
	})
}

func TestHistorySkipsGapsAndEndsAtExpiry(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		for i := range 40 {
			if root := repo.Publish(files{"a": strings.Repeat("x", i)}); root.Version%10 == 0 {
				mirror.Take(root)
			}
		}
		repo.Origin.Expire(1)
		versions := func(r *Reader) (got []uint64) {
			for root, err := range pin(t, r, 40).History(t.Context()) {
				got = append(got, must(root, err).Version)
			}
			return got
		}
		if got := versions(open(t, repo, mirror)); !slices.Equal(got, []uint64{40, 30, 20, 10}) {
			t.Errorf("from the mirror: %v", got)
		}
		if got := versions(open(t, repo)); len(got) != 39 || got[38] != 2 {
			t.Errorf("from the origin: %v", got)
		}
	})
}

func TestAStampFarAheadOfTheClockProvesNoFreshness(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		frozen := repo.NewMirror()
		repo.Now = func() time.Time { return time.Now().Add(1000 * time.Hour) }
		repo.Publish(files{"a": "1"}, frozen)
		frozen.Beat()
		repo.Now = time.Now // the leader's clock is set right
		repo.List(frozen)
		repo.Publish(files{"a": "2"})
		pin(t, open(t, repo), 2)
	})
}

func TestPinOriginBelievesNoNodeThatARecoveryLeftBehind(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		o, left, mirror := options(t, repo), repo.NewMirror(), repo.NewMirror()
		repo.Config.Origins = append(slices.Clone(repo.Config.Origins), strings.TrimPrefix(left.URL, "http://"))
		repo.Publish(files{"a": "1"}, left, mirror)
		repo.List(mirror)
		pin(t, openWith(t, o), 1) // the saved list names both nodes
		repo.Rotate()
		repo.Publish(files{"a": "2"}, mirror)
		repo.Origin.Stop()
		if s, err := openWith(t, o).PinOrigin(t.Context()); err == nil {
			t.Errorf("it gave version %d as the head", s.root.Version)
		}
	})
}

func TestCheckHeldSoonReachesTheOriginPastSilentMirrors(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		var urls []string
		for range wantedHolders {
			m := repo.NewMirror()
			m.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
			urls = append(urls, m.URL)
		}
		repo.Publish(files{"a": "1"})
		repo.Publish(files{"a": "2"})
		repo.Origin.Expire(1)
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, lack := openWith(t, options(t, repo)).FirstHolder(ctx, 1, append(urls, repo.Origin.URL))
		wantKind(t, lack, fail.ErrExpired)
	})
}

func TestAPinWithOnlyStaleOffersWaitsLittleForSilentServers(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		live, frozen := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"a": "1"}, live, frozen)
		repo.List(live, frozen)
		r := openWith(t, options(t, repo))
		pin(t, r, 1)
		time.Sleep(2 * staleAfter)
		for _, s := range []*testrepo.Server{frozen, repo.Origin} {
			s.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		}
		start := time.Now()
		wantFile(t, pin(t, r, 1), "a", "1")
		if took := time.Since(start); took >= hedge.Timeout {
			t.Errorf("it took %v", took)
		}
	})
}
