package workcopy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open returns a working copy that is the current directory, with these files.
func open(t *testing.T, files ...string) *Copy {
	t.Chdir(t.TempDir())
	write(t, files...)
	c, err := Open(t.Context(), Options{StateDir: t.TempDir(), Tree: "."})
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

func write(t *testing.T, files ...string) {
	for _, path := range files {
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte("x"), 0o644)))
	}
}

func scan(t *testing.T, c *Copy, s Scan, listed ...string) (*Edits, error) {
	s.Into, s.Tally = c.NewEdits(), new(Tally)
	t.Cleanup(s.Into.Close)
	if listed != nil {
		s.Only = c.NewEdits()
		defer s.Only.Close()
		for _, path := range listed {
			check(t, s.Only.Add(manifest.Change{Path: path}))
		}
	}
	return s.Into, c.Scan(t.Context(), s)
}

// commit scans and records, and checks the changes: "+path", "-path" or "~path".
func commit(t *testing.T, c *Copy, listed []string, want ...string) {
	t.Helper()
	edits, err := scan(t, c, Scan{}, listed...)
	check(t, err)
	var got []string
	for change, err := range edits.Changes("") {
		check(t, err)
		sign := map[bool]string{true: "+", false: "~"}[change.Old.Kind == manifest.Absent]
		if change.New.Kind == manifest.Absent {
			sign = "-"
		}
		got = append(got, sign+change.Path)
	}
	if want != nil && !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	check(t, errors.Join(c.begin(1, false), c.recordEdits(edits, pending{})))
}

func TestAWideDirectory(t *testing.T) {
	c := open(t)
	for i := range 3 * batchSize {
		write(t, fmt.Sprintf("wide/%04d", 2*i))
	}
	commit(t, c, nil)
	write(t, "wide/0001", "wide/1533/sub", "wide/9999")
	check(t, errors.Join(os.Remove("wide/0510"), os.Remove("wide/0512"), os.Chmod("wide/1000", 0o755)))
	commit(t, c, nil, "+wide/0001", "-wide/0510", "-wide/0512", "~wide/1000", "+wide/1533", "+wide/1533/sub", "+wide/9999")
	commit(t, c, nil, []string{}...)
}

func TestAWideDirectoryWhoseNamesAreNotAllHeld(t *testing.T) {
	defer func(was int) { maxVisited = was }(maxVisited)
	maxVisited = batchSize
	TestAWideDirectory(t)
}

func TestSubtreesAroundTheSizeOfAnExcerpt(t *testing.T) {
	c := open(t)
	var want []string
	for size := batchSize - 2; size <= batchSize+2; size++ {
		for i := range size {
			write(t, fmt.Sprintf("top/%d/in/%03d", size, i))
		}
		write(t, fmt.Sprintf("top/%d.after", size))
	}
	commit(t, c, nil)
	commit(t, c, nil, []string{}...)
	for size := batchSize - 2; size <= batchSize+2; size++ {
		gone, added := fmt.Sprintf("top/%d/in/%03d", size, size-1), fmt.Sprintf("top/%d/new", size)
		check(t, os.Remove(gone))
		write(t, added)
		want = append(want, "-"+gone, "+"+added)
	}
	commit(t, c, nil, want...)

	check(t, os.RemoveAll("top"))
	commit(t, c, nil)
	rec, err := readRecord(c.file(recordName))
	check(t, err)
	defer rec.close()
	left := rec.cursor()
	for path := range left.entries {
		t.Errorf("%q is still recorded", path)
	}
	check(t, left.close())
}

func TestListedPaths(t *testing.T) {
	c := open(t, "a/1", "a/2", "b/c/1", "d/1", "d/2")
	commit(t, c, nil)
	write(t, "new/deep/1", "new/deep/2", "d/3", "unlisted")
	check(t, errors.Join(os.RemoveAll("a"), os.RemoveAll("b"), os.Remove("d/1")))
	commit(t, c, []string{"new/deep/1", "d/3", "d", "b/c/1", "a/1", "a/1", "never/there"},
		"-a/1", "-b", "-b/c", "-b/c/1", "-d/1", "+d/3", "+new", "+new/deep", "+new/deep/1")
	commit(t, c, nil, "-a", "-a/2", "+new/deep/2", "+unlisted")

	check(t, os.Symlink("d", "link"))
	if _, err := scan(t, c, Scan{}, "link/2"); err == nil || !strings.Contains(err.Error(), `"link/2" leaves the tree`) {
		t.Errorf("got %v", err)
	}
}

func TestAnEditThatKeepsSizeAndTimeIsSeenAtOnce(t *testing.T) {
	c := open(t)
	for i := range 10 {
		check(t, errors.Join(os.WriteFile("f", []byte{byte(i)}, 0o644), os.Chtimes("f", time.Unix(1, 0), time.Unix(1, 0))))
		commit(t, c, nil, map[bool]string{true: "+f", false: "~f"}[i == 0])
	}
}

func TestAFingerprintIsTrustedOnlyAfterItsTick(t *testing.T) {
	now := time.Unix(1000, 500_000_000)
	for _, c := range []struct {
		changed time.Time
		wait    time.Duration
		ok      bool
	}{
		{now.Add(-time.Millisecond), fineTick - time.Millisecond, true},
		{now.Add(-time.Minute), 0, true},
		{time.Unix(1000, 0), coarseTick - time.Second/2, true},
		{now.Add(time.Minute), 0, false},
	} {
		if wait, ok := (fingerprint{uint64(c.changed.UnixNano())}).settlesIn(now); ok != c.ok || ok && max(wait, 0) != c.wait {
			t.Errorf("changed at %v: wait %v, %v", c.changed, wait, ok)
		}
	}
}

func TestAFileThatChangesWhileReadFailsTheScan(t *testing.T) {
	c := open(t, "busy")
	before, err := os.Stat("busy")
	check(t, err)
	_, err = scan(t, c, Scan{NewSink: func() manifest.Sink {
		return manifest.PutFunc(func(object.Object) error {
			return errors.Join(os.WriteFile("busy", []byte("y"), 0), os.Chtimes("busy", before.ModTime(), before.ModTime()))
		})
	}})
	if err == nil || !strings.Contains(err.Error(), `busy" changed while it was being read`) {
		t.Errorf("got %v", err)
	}
}

func TestRefusalsNameThePath(t *testing.T) {
	for want, makeIt := range map[string]func(t *testing.T) error{
		`it" is a pipe`: func(*testing.T) error { return unix.Mkfifo("it", 0o644) },
		`it" is a socket`: func(t *testing.T) error {
			l, err := net.Listen("unix", "it")
			t.Cleanup(func() { l.Close() })
			return err
		},
		`it" holds 1099511627777 bytes`: func(t *testing.T) error {
			write(t, "it")
			return os.Truncate("it", manifest.MaxFileSize+1)
		},
		`it" cannot be read`: func(t *testing.T) error {
			if os.Getuid() == 0 {
				t.Skip("root reads everything")
			}
			return os.WriteFile("it", nil, 0)
		},
		"the limit is 4096": func(*testing.T) (err error) {
			name := strings.Repeat("n", 255)
			for range 17 {
				err = errors.Join(err, os.Mkdir(name, 0o755), os.Chdir(name))
			}
			return err
		},
	} {
		t.Run(want, func(t *testing.T) {
			c := open(t)
			check(t, makeIt(t))
			if _, err := scan(t, c, Scan{}); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestMassDeleteIsOverHalf(t *testing.T) {
	c := open(t, "d/1", "d/2", "e/3", "e/4")
	commit(t, c, nil)
	for _, step := range []struct {
		remove string
		want   error
	}{{"d", nil}, {"e/3", control.ErrMassDelete}} {
		check(t, os.RemoveAll(step.remove))
		edits, err := scan(t, c, Scan{})
		check(t, err)
		if err := c.GuardMassDelete(edits, 0); !errors.Is(err, step.want) {
			t.Errorf("without %s: got %v", step.remove, err)
		}
	}
}

func TestAHandfulIsAMassDeleteIfItLeavesNoFile(t *testing.T) {
	c := open(t, "d/1", "d/2", "3")
	commit(t, c, nil)
	wantGuard := func(want error) {
		t.Helper()
		edits, err := scan(t, c, Scan{})
		check(t, err)
		if err := c.GuardMassDelete(edits, control.SmallDeletion.Files); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	check(t, os.RemoveAll("d"))
	wantGuard(nil)
	check(t, os.Remove("3"))
	wantGuard(control.ErrMassDelete)
	check(t, os.WriteFile("4", nil, 0o644))
	wantGuard(nil)
}

func FuzzParseEdit(f *testing.F) {
	f.Add([]byte("\x00a"), manifest.AppendEntry(appendState(nil, manifest.Entry{Kind: manifest.Symlink, Target: "t"}, fingerprint{1, 2, 3, 4}), manifest.Entry{}))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		e, err := parseEdit(spill.Pair{Key: key, Value: value})
		if err != nil {
			return
		}
		again, err := parseEdit(spill.Pair{Key: key, Value: manifest.AppendEntry(appendState(nil, e.New, e.seen), e.Old)})
		if err != nil || again != e {
			t.Fatalf("%+v became %+v, %v", e, again, err)
		}
	})
}

func TestAFileThatIsLinkedOrTouchedWhileReadIsReadAgain(t *testing.T) {
	for name, disturb := range map[string]func(outside string) error{
		"linked":  func(outside string) error { return os.Link("busy", outside) },
		"touched": func(string) error { return os.Chtimes("busy", time.Unix(1, 0), time.Unix(1, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := open(t, "busy")
			outside := filepath.Join(t.TempDir(), "link")
			edits, err := scan(t, c, Scan{NewSink: func() manifest.Sink {
				return manifest.PutFunc(func(object.Object) error { return disturb(outside) })
			}})
			check(t, err)
			if edits.Added() != 1 {
				t.Errorf("found %d files", edits.Added())
			}
		})
	}
}

func TestOnlyNewContentIsBuilt(t *testing.T) {
	c := open(t, "edited", "rewritten")
	commit(t, c, nil)
	write(t, "rewritten")
	check(t, os.WriteFile("edited", []byte("y"), 0o644))
	built := make(chan string, 2)
	_, err := scan(t, c, Scan{Build: func(path string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
		built <- path
		return manifest.StreamFile(content, sink)
	}})
	check(t, err)
	if count := len(built); count != 1 || <-built != "edited" {
		t.Errorf("%d files were built, want only the edited one", count)
	}
	commit(t, c, nil, "~edited")
}
