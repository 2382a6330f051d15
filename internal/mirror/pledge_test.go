package mirror

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
)

// fallBehind publishes a version that takes the mirror 48 s, and returns the mirror's disk as it is 5 s later.
func (s stagingSite) fallBehind() Config {
	s.Publish(map[string]string{"large": string(noise(1, 6e6))})
	time.Sleep(5 * time.Second)
	s.mirror.stop()
	return copyOf(s.t, s.mirror.settings) // which has no mark
}

func (s stagingSite) awaitSwitch(version uint64) {
	for s.mirror.version() < version {
		time.Sleep(time.Millisecond)
	}
}

func simulateSlowMirror(t *testing.T, test func(*testing.T, stagingSite)) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.mirror.settings.DownloadLimit = 125_000
		s.mirror.start(t)
		test(t, s)
	})
}

func TestAMirrorThatRebootsWhileBehindGivesItsVersion(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.mirror.settings = s.fallBehind()
		for range 2 {
			s.mirror.start(t).expect("/latest", http.StatusOK, []byte("1\n"))
			s.mirror.stop()
			s.mirror.settings = copyOf(t, s.mirror.settings)
		}
		s.mirror.start(t).awaitSlowly(2)
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestAFullMirrorThatRebootsGivesItsVersion(t *testing.T) {
	simulateStaging(t, smallDisk, func(t *testing.T, s stagingSite) {
		s.replace(smallDisk)
		s.mirror.awaitFull()
		time.Sleep(time.Second)
		s.mirror.stop()
		s.mirror.settings = copyOf(t, s.mirror.settings)
		s.mirror.start(t).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestAPledgeThatHasEndedProvesNoDisk(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		snapshot := s.fallBehind()
		s.mirror.start(t)
		s.awaitSwitch(2)
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
		s.mirror.stop()
		s.mirror.settings = snapshot
		s.mirror.start(t)
		for range 600 {
			if status, body := s.mirror.get("/latest"); status == http.StatusOK && string(body) != "2\n" {
				t.Fatalf("/latest went back to %s", body)
			}
			if s.mirror.version() < 2 && s.mirror.floor.whyInDoubt(1) == nil {
				t.Fatal("the restored disk counts as proven")
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestLatestKeepsAPledgeUntilTheOriginEndsIt(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.fallBehind()
		peer := start(t, Config{Repo: s.repo, Data: t.TempDir()})
		peer.await(2)
		slow := start(t, s.mirror.settings, peer.url)
		time.Sleep(30 * time.Second)
		for _, node := range s.Nodes {
			node.Stop()
		}
		time.Sleep(40 * time.Second)
		slow.expect("/v/2/first", http.StatusOK, nil)
		slow.expect("/latest", http.StatusOK, []byte("1\n"))
		slow.stop()
		slow = start(t, s.mirror.settings, peer.url)
		slow.expect("/latest", http.StatusOK, []byte("1\n"))
		for _, node := range s.Nodes {
			node.Start()
		}
		time.Sleep(time.Minute)
		slow.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func (s stagingSite) waitCounts(version uint64) bool {
	const within = 3 * time.Second
	_, err := admin.AwaitFleet(s.t.Context(), s.Repo, admin.Goal{Version: version, Deadline: within}, within)
	return err == nil
}

func TestAWaitLeavesOutARebootedMirrorThatWithholdsLatest(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.mirror.stop()
		s.Publish(map[string]string{"large": string(noise(1, 6e6))})
		s.mirror.settings = copyOf(t, s.mirror.settings)
		s.mirror.start(t)
		time.Sleep(3 * time.Second)
		if s.waitCounts(1) {
			t.Error("the wait counts a mirror whose /latest fails")
		}
		s.mirror.expect("/latest", http.StatusServiceUnavailable, nil)
		s.awaitSwitch(2)
		if !s.waitCounts(2) {
			t.Error("the wait leaves out a mirror that has caught up")
		}
	})
}

func TestAWaitLeavesOutAMirrorThatAPledgeHoldsBack(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.Publish(map[string]string{"large": string(noise(1, 6e6))})
		time.Sleep(10 * time.Second)
		if !s.mirror.pledger.calling.TryAcquire(1) { // as a call that hangs does
			t.Fatal("a call is under way")
		}
		s.awaitSwitch(2)
		if s.waitCounts(2) {
			t.Error("the wait counts a mirror whose /latest is older")
		}
		s.mirror.expect("/latest", http.StatusOK, []byte("1\n"))
		s.mirror.pledger.calling.Release(1)
		if !s.waitCounts(2) {
			t.Error("the wait leaves out a mirror whose pledge has ended")
		}
	})
}

func TestARunThatTrustsItsDiskTakesThePledgeOutOfTheMark(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		s.fallBehind()
		pledged := s.mirror.pledger.current()
		s.mirror.settings.TrustOwnDisk = true
		s.mirror.start(t).awaitSlowly(2)
		s.mirror.expect("/latest", http.StatusOK, []byte("2\n"))
		if err := saveMeta(s.mirror.store, pledgeKey, pledged); err != nil { // as a restored disk has it
			t.Fatal(err)
		}
		s.mirror.stop()
		for _, node := range s.Nodes {
			node.Stop()
		}
		s.mirror.settings.TrustOwnDisk = false
		s.mirror.start(t).expect("/latest", http.StatusServiceUnavailable, nil)
	})
}
