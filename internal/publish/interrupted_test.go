package publish

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAnEditAfterAnInterruptedCheckoutDoesNotUndoARevert(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "added"} {
		idle, live := twoCopies(t)
		live.write(name, "bad")
		version := live.mustPublish()
		if err := idle.checkout(&flakyVersion{stopAfter: 1}); !errors.Is(err, errInterrupted) {
			t.Fatal(err)
		}
		live.mustRevert(version)
		idle.write(name, "bad, and edited")
		_, err := idle.publish(nil)
		idle.wantConflict(err)

		check(t, idle.checkout(steady(), name))
		idle.write(name, "edited afresh")
		idle.mustPublish()
	}
}

func TestAnotherCopysDamagedRecordStopsNoCheckout(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"MANIFEST*", "*.sst"} {
		idle, live := twoCopies(t)
		idle.write("mine", "")
		live.write("a", "new")
		live.mustPublish()
		labels, err := fs.Glob(os.DirFS(idle.state), "copies/*/*/copy.json")
		check(t, err)
		damaged := 0
		for _, label := range labels {
			if text, _ := os.ReadFile(filepath.Join(idle.state, label)); !bytes.Contains(text, []byte(live.dir+`"`)) {
				continue
			}
			paths, _ := filepath.Glob(filepath.Join(idle.state, filepath.Dir(label), "record", files))
			for _, path := range paths {
				text, err := os.ReadFile(path)
				check(t, errors.Join(err, os.WriteFile(path, bytes.Repeat([]byte{0xff}, len(text)), 0o600)))
				damaged++
			}
		}
		if err := idle.checkout(steady()); err != nil || damaged == 0 {
			t.Errorf("with %d of %s damaged: %v", damaged, files, err)
		}
	}
}
