package mirror

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/quota"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/pack"
)

// closedHours begin an hour from now.
func closedHours(t *testing.T) (h quota.Hours) {
	check(t, h.Set(time.Now().Add(time.Hour).Format("15:04-")+time.Now().Add(2*time.Hour).Format("15:04")))
	return h
}

// firstRelay returns the origin's view of it.
func (f *flotilla) firstRelay() fleet.MirrorView {
	var view fleet.View
	_ = f.Nodes[0].Reader().Fleet(f.t.Context(), &view) // then nothing is found
	for _, m := range view.Everyone() {
		if m.Name == "relay-0" {
			return m
		}
	}
	return fleet.MirrorView{}
}

func TestOutsideItsHoursAMirrorServesAndFeedsNobody(t *testing.T) {
	simulateFleet(t, 2, func(t *testing.T, f *flotilla) {
		night := f.relays[0]
		f.relays = f.relays[1:]
		check(t, night.settings.SyncHours.Set(time.Now().Add(3*time.Minute).Format("15:04-")+time.Now().Add(time.Hour).Format("15:04")))
		night.Reload(t.Context(), night.settings)
		time.Sleep(20 * time.Second)
		before, old := night.status().FetchedBytes, f.content
		f.publish()
		f.await()
		time.Sleep(30 * time.Second)
		night.expect("/v/1/file", 200, old)
		if s := night.status(); s.Version != 1 || s.NewestKnown != 2 || s.Paused == "" || s.FetchedBytes-before > payload/20 {
			t.Errorf("outside its hours: %+v", s)
		}
		if m := f.firstRelay(); m.State != fleet.Resting || m.Relay || !m.Listed {
			t.Errorf("the origin sees %+v", m)
		}
		time.Sleep(2 * time.Minute)
		night.await(2)
		eventually(t, "it to relay again", func() bool { return f.firstRelay().Relay })
	})
}

func TestHoursNeverDelayATakedown(t *testing.T) {
	for name, halfFetched := range map[string]bool{"of a version that is held": false, "of a half-fetched one": true} {
		t.Run(name, func(t *testing.T) {
			simulateIncident(t, func(in incident) {
				c := in.settings("night")
				m := in.follow(c, 1)
				path, content := control.Path("bad"), malware
				if halfFetched {
					c.DownloadLimit, path, content = 200_000, "worse", noise(9, 4<<20)
					m.Reload(in.t.Context(), c)
					in.Publish(map[string]string{"worse": string(content)})
					time.Sleep(8 * time.Second)
				}
				c.SyncHours = closedHours(in.t)
				m.Reload(in.t.Context(), c)
				time.Sleep(2 * time.Second)
				began := time.Now()
				in.takeDown(path)
				in.awaitCompliance()
				if took := time.Since(began); took > 15*time.Second {
					in.t.Errorf("it took %v", took)
				}
				in.wantOffDisk(c.Data, content[len(content)-1000:], content[len(content)*3/5:][:1000])
				if halfFetched {
					in.wantOffDisk(c.Data, content[:1000])
				} else {
					m.expect("/v/1/bad", 451, nil)
				}
			})
		})
	}
}

func TestAMonthlyLimitTurnsAwayNewReadersFirstAndOutlastsARestart(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		metered := f.relays[0]
		full := f.firstRelay().Weight
		metered.stop()
		metered.settings.MonthlyLimit = 20.5 * payload
		metered.start(t)
		read := func(times int) {
			for range times {
				metered.expect("/v/1/file", 200, f.content)
				time.Sleep(time.Second)
			}
			time.Sleep(15 * time.Second)
		}
		read(5)
		if m := f.firstRelay(); !m.Listed || m.Weight > full/4 || m.Relay {
			t.Errorf("far ahead of its pace, with a full weight of %v: %+v", full, m)
		}
		read(14)
		if m := f.firstRelay(); m.Listed || m.State != fleet.Resting {
			t.Errorf("past nine tenths: %+v", m)
		}
		read(2) // by open sessions; the last begins below the limit and ends above it
		metered.stop()
		metered.start(t)
		metered.expect("/v/1/file", 503, nil)
		f.publish()
		time.Sleep(20 * time.Second)
		if got := metered.version(); got != 1 {
			t.Errorf("it fetched version %d past its limit", got)
		}

		metered.settings.MonthlyLimit *= 100
		metered.Reload(t.Context(), metered.settings)
		f.await()
		eventually(t, "it to be listed again", func() bool { return f.firstRelay().Listed })
	})
}

func TestKeepFreeStopsSyncingUntilItIsLowered(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		content := noise(1, 300_000)
		u.publish(files{"f": content})
		c := u.config()
		m := start(t, c)
		m.await(1)
		c.KeepFree = 1 << 60
		m.Reload(t.Context(), c)
		u.publish(files{"g": noise(2, 300_000)})
		eventually(t, "the sync to stop", func() bool { return m.status().DiskFull })
		m.expect("/v/1/f", 200, content)
		if problems := fmt.Sprint(m.status().Problems); !strings.Contains(problems, "keep_free") {
			t.Errorf("it says %s", problems)
		}
		c.KeepFree = 1e6
		m.Reload(t.Context(), c)
		time.Sleep(time.Minute)
		m.await(2)
	})
}

func TestARecoveryEndsAMirrorsRest(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		u.publish(files{"package": []byte("sound")})
		sound := u.head
		m.await(u.publish(files{"package": []byte("false")}))
		c.SyncHours = closedHours(t)
		m.Reload(t.Context(), c)
		time.Sleep(5 * time.Second)

		u.online = newSigner(t, "recovered")
		check(t, u.board.PostKeyList(must(u.offline.SignKeyList(u.board.Chain().Latest().Recover(u.online.Public(), sound.Version)))))
		u.head = sound
		u.head.Version = trust.EpochSize
		m.await(u.publish(files{"other": {1}}))
		m.expect("/v/2/package", http.StatusGone, nil)
		if time.Sleep(5 * time.Second); m.status().Paused == "" {
			t.Error("it doesn't rest again")
		}
	})
}

func TestAMonthlyLimitNeverDelaysATakedown(t *testing.T) {
	simulateIncident(t, func(in incident) {
		old := in.Publish(map[string]string{"worse": string(noise(9, 2<<20))})
		c := in.settings("metered")
		c.MonthlyLimit, c.DownloadLimit = 4<<20, 1e6
		m := in.follow(c, in.Publish(map[string]string{"worse": "mended"}))
		in.Publish(map[string]string{"update": string(noise(8, 10<<20))})
		eventually(in.t, "the pause", func() bool { return m.status().Paused != "" })
		must(in.Admin.TakeDown(in.t.Context(), control.Takedown{Path: "worse", Version: old, Reason: "a backdoor"}))
		time.Sleep(20 * time.Second)
		in.awaitCompliance()
	})
}

func TestWhatAFirstCopyLeftBehindNeverDelaysATakedown(t *testing.T) {
	simulateIncident(t, func(in incident) {
		old := in.Publish(map[string]string{"worse": string(noise(9, 2<<20))})
		in.Publish(map[string]string{"worse": "mended", "a-image": string(noise(8, 20<<20))})
		c := in.settings("new")
		c.DownloadLimit = 200e3
		m := run(in.t, must(Open(c, logTo(in.t))))
		time.Sleep(40 * time.Second)
		m.await(in.Publish(map[string]string{"a-image": "small"}))
		must(in.Admin.TakeDown(in.t.Context(), control.Takedown{Path: "worse", Version: old, Reason: "a backdoor"}))
		time.Sleep(20 * time.Second)
		in.awaitCompliance()
	})
}

func TestTagsCountTowardsTheMonthlyLimit(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.tag("large", s.replace(10e6))
		s.replace(10)
		s.mirror.settings.KeepTags, s.mirror.settings.MonthlyLimit, s.mirror.settings.DownloadLimit = true, 2e6, 1e6
		s.mirror.start(t)
		time.Sleep(time.Minute)
		if status := s.mirror.status(); status.Paused == "" || status.FetchedBytes < 1e6 || s.mirror.store.Stats().LiveBytes > 4e6 {
			t.Errorf("it holds %d bytes: %+v", s.mirror.store.Stats().LiveBytes, status)
		}
	})
}

func TestARestingMirrorMakesRoomForARepair(t *testing.T) {
	simulateStaging(t, 24e6, func(t *testing.T, s stagingSite) {
		s.mirror.await(s.replace(12e6))
		served := s.content
		s.replace(20e6)
		s.mirror.awaitFull()
		s.mirror.stop()
		check(t, os.Remove(filepath.Join(s.mirror.settings.Data, store.DirName, "packs", pack.Name(2))))
		s.mirror.settings.DiskLimit -= 4e6 // as if the target had taken the pack's room
		s.mirror.settings.SyncHours = closedHours(t)
		s.mirror.start(t)
		time.Sleep(5 * time.Minute)
		s.mirror.expect("/v/2/file", http.StatusOK, served)
	})
}

func TestKeepFreeStopsNoRepair(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := loseFirstVersion(t, u)
		c.KeepFree = 1 << 60
		u.refuse(wire.PathObjects) // until the recount has forgotten where they were
		m := start(t, c)
		time.Sleep(time.Minute)
		u.intercept.Store(nil)
		time.Sleep(time.Minute)
		m.expect("/v/1/a/file", http.StatusOK, noise(0, 100_000))
	})
}
