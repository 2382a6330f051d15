package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

type files = map[string]string

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

func noise(size int) string {
	b := make([]byte, size)
	rand.Read(b)
	return string(b)
}

// A rig is an origin and its backup.
type rig struct {
	*testcluster.Cluster
	t       *testing.T
	dir     string
	options Options
}

func simulate(t *testing.T, nodes int, test func(*testing.T, *rig)) {
	testcluster.Simulate(t, testcluster.Options{Nodes: nodes, Retention: time.Minute}, func(t *testing.T, c *testcluster.Cluster) {
		o := Options{Repo: c.Repo, Origin: c.Client(c.AdminKey), Timeout: 10 * time.Second, Logger: slog.New(slog.DiscardHandler)}
		test(t, &rig{c, t, filepath.Join(t.TempDir(), "backup"), o})
	})
}

func (r *rig) try() error {
	_, err := Update(r.t.Context(), r.dir, r.options)
	return err
}

// update wants a sound backup of a version, and no change to any file but the head. It returns the bytes in new files.
func (r *rig) update(want uint64) (written int) {
	r.t.Helper()
	before := r.files()
	if got, err := Update(r.t.Context(), r.dir, r.options); got != want || err != nil {
		r.t.Fatalf("got version %d, %v; want %d", got, err, want)
	}
	for name, content := range r.files() {
		old, existed := before[name]
		if !existed {
			written += len(content)
		} else if name != headName && !bytes.Equal(old, content) {
			r.t.Errorf("%s has changed", name)
		}
	}
	if err := r.verify(); err != nil {
		r.t.Fatal(err)
	}
	return written
}

func (r *rig) files() map[string][]byte {
	all := map[string][]byte{}
	_ = fs.WalkDir(os.DirFS(r.dir), ".", func(name string, entry fs.DirEntry, err error) error { // there may be no folder yet
		if err == nil && !entry.IsDir() {
			all[name] = must(os.ReadFile(filepath.Join(r.dir, name)))
		}
		return err
	})
	return all
}

// fileWith returns the path of a file that has some of this incompressible content, or "".
func (r *rig) fileWith(content string) string {
	for name, data := range r.files() {
		for piece := range slices.Chunk([]byte(content), 2000) {
			if bytes.Contains(data, piece[:32]) {
				return filepath.Join(r.dir, name)
			}
		}
	}
	return ""
}

func (r *rig) read(use func(*Reader) error) error {
	before := r.files()
	reader, err := Open(r.dir, nil)
	if err != nil {
		return err
	}
	err = errors.Join(use(reader), reader.Close())
	if !maps.EqualFunc(before, r.files(), bytes.Equal) {
		r.t.Error("reading changed the backup")
	}
	return err
}

func (r *rig) verify() error {
	return r.read(func(reader *Reader) error { return reader.Verify(r.t.Context(), func(store.Problem) {}) })
}

func (r *rig) refs(kind refs.Kind) (found []refs.Ref) {
	must(0, r.read(func(reader *Reader) error { found = reader.store.Refs(kind); return nil }))
	return found
}

// leaveUnfinished does all of a run but its commit, as one that is killed may.
func (r *rig) leaveUnfinished() (*folder, contents) {
	must(0, prepareFolder(r.dir))
	f := must(readFolder(r.dir))
	s := must(f.openStore(f.workDir(), nil))
	next := must(newCopier(s, f.contents, r.options).run(r.t.Context()))
	return f, must(next, s.Close())
}

func TestARunWritesOnlyWhatChanged(t *testing.T) {
	simulate(t, 3, func(t *testing.T, r *rig) {
		r.update(0)
		r.Publish(files{"large": noise(3 << 20)})
		r.update(r.Publish(files{"index": "1"}))
		r.Leader().Stop()
		if written := r.update(r.Publish(files{"index": "2"})); written > 64<<10 {
			t.Errorf("a small change wrote %d bytes", written)
		}
		if got := r.refs(refs.Version); len(got) != 3 {
			t.Errorf("it has %v", got)
		}
	})
}

func TestItFreesExpiredVersionsAndKeepsTheRecord(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		old := noise(200_000)
		r.update(r.Publish(files{"f": old}))
		version := r.Publish(files{"f": "new"})
		time.Sleep(3 * time.Minute)
		r.update(version)
		if path := r.fileWith(old); path != "" || len(r.refs(refs.Version)) != 1 || len(r.refs(refs.Record)) != 1 {
			t.Errorf("it has %v and %v, and the old file in %q", r.refs(refs.Version), r.refs(refs.Record), path)
		}
	})
}

func TestATakedownIsErased(t *testing.T) {
	for _, finished := range []bool{true, false} {
		t.Run(fmt.Sprint("after a run that finished: ", finished), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, r *rig) {
				bad := files{"small": noise(4000), "chunked": noise(600_000)}
				r.Publish(files{"good": noise(8 << 20)}) // so that compaction alone would leave the others
				version := r.Publish(bad)
				if finished {
					r.update(version)
				} else {
					r.leaveUnfinished()
				}
				for path, content := range bad {
					if r.fileWith(content) == "" {
						t.Fatalf("%s was never copied", path)
					}
					must(control.TakeDown.Do(t.Context(), r.options.Origin, control.Takedown{Path: control.Path(path), Reason: "bad"}))
					r.update(version)
					if found := r.fileWith(content); found != "" {
						t.Errorf("%s is still in %s", path, found)
					}
				}
			})
		})
	}
}

func TestACommitThatIsCutShortLeavesTheLastBackupAndIsFinished(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		r.update(r.Publish(files{"a": "1"}))
		r.Publish(files{"b": "2"})
		f, next := r.leaveUnfinished()
		head := filepath.Join(r.dir, headName)
		must(0, errors.Join(os.Rename(head, head+".kept"), os.Mkdir(head, 0o700)))
		if f.commit(next) == nil {
			t.Fatal("the head was written over a folder")
		}
		must(0, errors.Join(os.Remove(head), os.Rename(head+".kept", head)))
		if err := r.verify(); err != nil || len(r.refs(refs.Version)) != 1 {
			t.Fatalf("it has %v: %v", r.refs(refs.Version), err)
		}
		r.update(r.Publish(files{"c": "3"}))
	})
}

func TestARunThatFailsLeavesTheLastBackup(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		r.update(r.Publish(files{"a": "1"}))
		version := r.Publish(files{"b": "2"})
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := Update(ended, r.dir, r.options); err == nil || r.verify() != nil {
			t.Fatalf("the run gave %v, and the check %v", err, r.verify())
		}
		r.update(version)
	})
}

func TestDamageIsFoundAndRepaired(t *testing.T) {
	for name, damage := range map[string]func(pack string) error{
		"lost pack": os.Remove,
		"cut pack":  func(pack string) error { return os.Truncate(pack, 1000) },
		"flipped bit": func(pack string) error {
			data := must(os.ReadFile(pack))
			data[len(data)/2] ^= 1
			return os.WriteFile(pack, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, r *rig) {
				content := noise(100_000)
				version := r.Publish(files{"f": content})
				r.update(version)
				must(0, damage(r.fileWith(content)))
				if err := r.verify(); !errors.Is(err, fail.ErrCorrupt) {
					t.Fatalf("the check gave %v", err)
				}
				r.options.Repair = true
				r.update(version)
			})
		})
	}
}

func TestACopyIsReadWithoutItsLockFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		r.update(r.Publish(files{"f": "1"}))
		must(0, os.Remove(filepath.Join(r.dir, lockName)))
		if err := r.verify(); err != nil { // which must write nothing, since the copy may be read-only
			t.Fatal(err)
		}
	})
}

func TestDamageThatNoRunRepairsSaysTheWayOn(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		r.update(r.Publish(files{"f": "1"}))
		f := must(readFolder(r.dir))
		must(0, os.Truncate(f.dataPath(contentsName(f.id)), 10))
		r.options.Repair = true
		if err := r.try(); !errors.Is(err, fail.ErrCorrupt) || !strings.Contains(err.Error(), "new folder") {
			t.Fatalf("the repair gave %v", err)
		}
	})
}

func TestItIsNotReplacedByAnOriginThatLacksSomeOfIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		read := func() inventory {
			return must(openInventory(r.Repo, must(control.ReadInventory.Do(t.Context(), r.options.Origin, control.None{}))))
		}
		r.Publish(files{"a": "1"})
		history := []inventory{read()}
		r.Grant(credential.Publisher, "builder")
		history = append(history, read())
		r.Publish(files{"a": "2"})
		history = append(history, read())
		must(r.Admin.Rotate(t.Context(), r.RootKey))
		history = append(history, read())
		for i, origin := range history {
			for j, held := range history {
				if err := origin.continues(held.Inventory); (err == nil) != (i >= j) {
					t.Errorf("an origin at step %d, and a backup at %d: %v", i, j, err)
				}
			}
		}
		if err := history[0].continues(control.Inventory{KeyLists: [][]byte{[]byte("another")}}); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("a backup of another repository: %v", err)
		}
	})
}

func TestItNeedsTheAdminAndAFolderOfItsOwnAndHoldsNoKey(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		version := r.Publish(files{"a": "1"})
		mine := filepath.Join(r.dir, dataDirName, "mine")
		must(0, errors.Join(os.MkdirAll(filepath.Dir(mine), 0o700), os.WriteFile(mine, nil, 0o600)))
		if err := r.try(); !errors.Is(err, fail.ErrUsage) || len(r.files()) != 1 {
			t.Errorf("another folder gave %v", err)
		}
		must(0, os.RemoveAll(r.dir))
		r.update(version)
		for name, data := range r.files() {
			if strings.Contains(string(data), "PRIVATE") {
				t.Errorf("%s has a key", name)
			}
		}
		r.options.Origin = r.Client(r.Grant(credential.Publisher, "builder"))
		if err := r.try(); !errors.Is(err, control.ErrDenied) {
			t.Errorf("a publisher got %v", err)
		}
		if _, err := newCopier(nil, contents{}, r.options).pool.Get(t.Context(), object.Sum([]byte("1"))); err == nil {
			t.Error("a publisher read an object")
		}
	})
}

func FuzzContentsStayInsideTheFolder(f *testing.F) {
	f.Add([]byte(`{"files":{"catalog":"a-catalog","packs/1.pack":"../b"}}`))
	f.Add([]byte(`{"files":{"catalog":"a-catalog"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := parseContents(data)
		if err != nil {
			return
		}
		for upper, lower := range (&folder{dir: "/b", contents: c}).overlay("/w").Lower {
			if !strings.HasPrefix(upper+"/", "/w/") || !strings.HasPrefix(lower+"/", "/b/data/") {
				t.Errorf("%s leads to %s", upper, lower)
			}
		}
	})
}
