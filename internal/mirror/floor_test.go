package mirror

import (
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// TestMain keeps the mirrors' marks out of the host's own directory for them.
func TestMain(m *testing.M) {
	marks := must(os.MkdirTemp("", "marks"))
	defer os.RemoveAll(marks)
	if err := os.Setenv("SLIPWAY_MARK_DIR", marks); err != nil {
		panic(err)
	}
	m.Run()
}

func TestARestoredMirrorOffersNoOlderVersionThoughTheOriginIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		backup := filepath.Join(t.TempDir(), "backup")
		check(t, os.CopyFS(backup, os.DirFS(c.Data)))
		m = start(t, c)
		m.await(u.publish(files{"file": {2}}))
		m.expect("/latest", 200, []byte("2\n"))
		m.stop()

		check(t, os.RemoveAll(c.Data))
		check(t, os.Rename(backup, c.Data))
		u.refuse()
		m = start(t, c)
		m.expect("/v/1/file", 200, []byte{1})
		m.expect("/latest", 503, nil)
		if problems := m.status().Problems; !strings.Contains(strings.Join(problems, "\n"), "gone back") {
			t.Errorf("its problems are %q", problems)
		}
	})
}

func TestAMirrorSaysWhyItIsUnlisted(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		lost := f.keyed("lost")
		lost.settings.Advertise = URL("http://" + testcluster.Network.NewAddress())
		lost.start(t).await(f.version)
		time.Sleep(20 * time.Second)
		if problems := lost.status().Problems; len(problems) != 1 || !strings.Contains(problems[0], "refused") {
			t.Errorf("its problems are %q", problems)
		}
	})
}

func TestAReaderThatIsOvertakenByASwitchIsNotRefused(t *testing.T) {
	f := openFloor("key", t.TempDir(), logTo(t))
	version, err := f.admit(func() uint64 {
		must(f.admit(func() uint64 { return 2 }))
		return 1
	})
	if version != 1 || err != nil {
		t.Errorf("it was given %d, %v", version, err)
	}
	if _, err := f.admit(func() uint64 { return 1 }); err == nil {
		t.Error("a later reader was given the older version")
	}
}

func TestAReaderThatWaitedForTheMarkDoesNotWriteItAgain(t *testing.T) {
	f := openFloor("key", t.TempDir(), logTo(t))
	f.bound(1)
	f.noteHeld(1)

	f.mu.Lock() // as the first reader of version 2 does
	var second sync.WaitGroup
	second.Go(func() { f.raise(2) })
	for stacks := new(strings.Builder); !strings.Contains(stacks.String(), "(*Mutex).Lock") || !strings.Contains(stacks.String(), "(*floor).raise"); {
		stacks.Reset()
		check(t, pprof.Lookup("goroutine").WriteTo(stacks, 2))
	}
	f.save(2)
	written := must(os.Open(f.mark))
	defer written.Close()
	f.mu.Unlock()
	second.Wait()

	if !os.SameFile(must(written.Stat()), must(os.Stat(f.mark))) {
		t.Error("the mark was written again")
	}
}
