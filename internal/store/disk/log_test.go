package disk

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestALogNeverWritesToAHardLinkedCopy(t *testing.T) {
	live, backup := Dir{OS, t.TempDir()}, Dir{OS, t.TempDir()}
	run := func(text string) {
		log := NewLog(live, "log", 0o600, 4096)
		for range 3 {
			if err := errors.Join(log.Rewrite([]byte(text)), log.Append(bytes.Repeat([]byte(text), 1000))); err != nil {
				t.Fatal(err)
			}
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
	}
	run("old")
	copied := map[string][]byte{}
	for _, name := range []string{"log", "log.spare"} {
		data, err := live.ReadFile(name)
		if err = errors.Join(err, os.Link(live.Join(name), backup.Join(name))); err != nil {
			t.Fatal(err)
		}
		copied[name] = data
	}
	run("newer")
	for name, want := range copied {
		if got, err := backup.ReadFile(name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the copy of %s has changed: %.10q, %v", name, got, err)
		}
	}
}
