package mirror

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// order signs and adopts a takedown of a small file, as the first change under the current key.
func (u *upstream) order(content []byte) {
	order := trust.Order{ID: 1, File: object.Sum(content), Objects: []object.ID{object.Sum(content)}, Reason: "bad", Stamp: u.head.Stamp}
	note := trust.Takedowns{Repository: "test", Serial: trust.TakedownSerial(u.board.Chain().Seq(), 1), Orders: []trust.Order{order}}
	check(u.T, u.board.AdoptTakedowns(must(u.online.SignTakedowns(note))))
}

// delay has every answer take that long.
func (u *upstream) delay(d time.Duration) {
	u.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(d)
		return false
	}))
}

func TestARestartedMirrorWaitsForADistantOriginsOrders(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"bad": []byte("backdoor")}))
		m.stop()
		u.order([]byte("backdoor"))
		u.delay(1500 * time.Millisecond)
		start(t, c).expect("/v/1/bad", http.StatusUnavailableForLegalReasons, nil)
	})
}

func TestARestartedMirrorServesThoughTheOriginIsSilent(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		u.delay(time.Minute)
		began := time.Now()
		start(t, c).expect("/latest", http.StatusOK, []byte("1\n"))
		if took := time.Since(began); took > startupWait+time.Second {
			t.Errorf("the first answer took %v", took)
		}
	})
}

// A copy in another folder has no mark, as one has none after a reboot.
func TestACopyOfAMirrorOffersNothingUntilItHasCaughtUp(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		restored := u.config()
		check(t, os.CopyFS(restored.Data, os.DirFS(c.Data)))
		m = start(t, c)
		m.await(u.publish(files{"file": noise(2, 1<<20)}))
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()

		u.refuse()
		m = start(t, restored)
		m.expect("/latest", http.StatusServiceUnavailable, nil)
		m.expect("/v/1/file", http.StatusOK, []byte{1})
		u.refuseContent()
		eventually(t, "the origin's answer", func() bool { return !m.floor.unknown.Load() })
		m.expect("/latest", http.StatusServiceUnavailable, nil)
		u.intercept.Store(nil)
		m.await(2)
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()

		// Now it has a mark.
		u.refuse()
		start(t, restored).expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestAMirrorThatSharesItsKeyServesWhileBehindAndSaysSo(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		twin := &volunteer{settings: f.leaves[0].settings}
		twin.settings.Data = t.TempDir()
		twin.settings.DiskLimit = 1e6 + 4*payload
		twin.start(t).await(1)
		f.Publish(map[string]string{"large": string(noise(9, 5*payload))})
		f.leaves[0].await(2)
		time.Sleep(time.Minute)
		twin.expect("/latest", http.StatusOK, []byte("1\n"))
		if problems := twin.status().Problems; !strings.Contains(strings.Join(problems, "\n"), "same key") {
			t.Errorf("its problems are %q", problems)
		}
	})
}
