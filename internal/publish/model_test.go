package publish

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

var seeds = flag.Uint64("histories", 8, "how many random histories to run")

// A tree is the naive model of a version, a record or a disk: every path, and
// what it holds as text.
type tree map[string]string

func differences(a, b tree) (paths []string) {
	all := maps.Clone(a)
	maps.Copy(all, b)
	for p := range all {
		if a[p] != b[p] {
			paths = append(paths, p)
		}
	}
	slices.Sort(paths)
	return paths
}

// merge replays the change from old to changed on target, except where forced,
// which takes changed's side whatever target holds. It reports false for a conflict.
func merge(old, changed, target tree, forced func(string) bool, makeParents func(string) bool) (tree, bool) {
	next := maps.Clone(target)
	for _, p := range differences(changed, target) {
		switch {
		case !forced(p) && old[p] == changed[p]:
		case !forced(p) && target[p] != old[p]:
			return nil, false
		case changed[p] == "":
			delete(next, p)
		default:
			next[p] = changed[p]
		}
	}
	for _, p := range slices.Collect(maps.Keys(next)) {
		for parent := path.Dir(p); parent != "."; parent = path.Dir(parent) {
			if next[parent] == "" && makeParents(parent) {
				next[parent] = dir
			}
			if next[parent] != dir {
				return nil, false
			}
		}
	}
	return next, true
}

// edit makes one random change on disk, among few enough names to collide.
func edit(t *testing.T, random *rand.Rand, root string) {
	name := filepath.Join(root, randomPath(random))
	for parent := root; parent != filepath.Dir(name); {
		next, _, _ := strings.Cut(name[len(parent)+1:], "/")
		parent = filepath.Join(parent, next)
		if info, err := os.Lstat(parent); err != nil || !info.IsDir() {
			check(t, errors.Join(os.RemoveAll(parent), os.Mkdir(parent, 0o755)))
		}
	}
	content := []byte{byte('0' + random.IntN(4))}
	info, err := os.Lstat(name)
	choice := random.IntN(8)
	if err == nil && info.Mode().IsRegular() && choice < 3 {
		check(t, os.WriteFile(name, content, 0))
		check(t, os.Chmod(name, []os.FileMode{0o644, 0o644, 0o755}[choice]))
		check(t, os.Chtimes(name, info.ModTime(), info.ModTime())) // the size is the same too
		return
	}
	check(t, os.RemoveAll(name))
	switch choice {
	case 4:
		check(t, os.Mkdir(name, 0o755))
	case 5:
		check(t, os.Symlink([]string{".", "a", "nowhere"}[random.IntN(3)], name))
	case 6, 7:
	default:
		check(t, os.WriteFile(name, content, 0o644))
	}
}

func randomPath(random *rand.Rand) string {
	var names []string
	for range []int{1, 2, 2, 3, 3}[random.IntN(5)] {
		names = append(names, []string{"a", "a.b", "\xff\n"}[random.IntN(3)])
	}
	return strings.Join(names, "/")
}

// Two working copies edit, publish and check out at random, through lost
// replies, changes of leader, interrupted checkouts and expired bases.
func TestRandomHistoriesAgreeWithAModel(t *testing.T) {
	r := newRig(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runHistory(t, r, fmt.Sprint("history/", seed), rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func runHistory(t *testing.T, r *rig, prefix string, random *rand.Rand) {
	users := []*user{r.user(t), r.user(t)}
	users[0].prefix, users[1].prefix = &prefix, &prefix
	records, head := []tree{{}, {}}, tree{}
	_, err := users[0].tar(makeTar(t, "x="))
	check(t, err)
	head["x"] = file("")
	// A copy has no record at first, and a partial one until it has been published whole.
	recorded, partial := []bool{false, false}, []bool{true, true}
	never := func(string) bool { return false }

	for step := range 50 {
		who := random.IntN(2)
		u, record := users[who], records[who]
		for range random.IntN(3) {
			edit(t, random, u.dir)
		}
		disk := readTree(t, u.dir)
		var ok bool
		if random.IntN(2) == 0 {
			var next tree
			next, ok = merge(record, disk, head, never, func(parent string) bool { return head[parent] == "" })
			changed, whole := differences(record, disk), random.IntN(2) == 0
			refused := whole && partial[who] && mayDropDeletions(record, disk, head)
			ok = ok && !refused
			err = u.publishAtRandom(random, changed, whole)
			if errors.Is(err, workcopy.ErrRefused) != refused {
				t.Fatalf("step %d: got %v, but the model says a refusal before sending is %v", step, err, refused)
			}
			if ok {
				head, records[who] = next, disk
				recorded[who], partial[who] = true, partial[who] && (!whole || len(changed) == 0)
			}
		} else {
			adopting := len(disk) == 0 || !recorded[who]
			if adopting {
				record = tree{}
			}
			discard := [][]string{nil, nil, {""}, {randomPath(random)}}[random.IntN(4)]
			if discard != nil && discard[0] != "" && head[discard[0]] == "" && disk[discard[0]] == "" {
				if _, err := os.Lstat(filepath.Join(u.dir, discard[0])); err == nil { // through a symlink
					if err := u.checkout(steady(), discard...); !errors.Is(err, fail.ErrUsage) {
						t.Fatalf("step %d: discarding %q gave %v", step, discard, err)
					}
					continue
				}
			}
			var next tree
			next, ok = merge(record, head, disk, func(p string) bool { return discard != nil && manifest.Within(p, discard[0]) }, func(string) bool { return true })
			for p := range next {
				ok = ok && (!adopting && !partial[who] || head[p] != "" || record[p] != "" || disk[p] == "" || (discard != nil && manifest.Within(p, discard[0])))
			}
			if err = u.checkoutAtRandom(random, discard); ok {
				disk, records[who] = next, head
				recorded[who], partial[who] = true, false
			}
		}
		if ok && err != nil || !ok && !errors.Is(err, fail.ErrConflict) {
			t.Fatalf("step %d: got %v, but the model says success is %v\nrecord %q\ndisk %q\nhead %q", step, err, ok, record, disk, head)
		}
		if diff := cmp.Diff(disk, readTree(t, u.dir)) + cmp.Diff(head, u.head()); diff != "" {
			t.Fatalf("step %d (-model +real):\n%s", step, diff)
		}
	}
}

// mayDropDeletions reports whether the disk brings a file that the head has already, and lacks a path that no record explains.
func mayDropDeletions(record, disk, head tree) bool {
	var adds, shares, lacks bool
	for _, p := range differences(record, disk) {
		adds = adds || (record[p] == "" && disk[p] != dir)
		shares = shares || (strings.HasPrefix(disk[p], "file") && disk[p] == head[p])
	}
	for p := range head {
		lacks = lacks || (record[p] == "" && disk[p] == "")
	}
	return adds && shares && lacks
}

func (u *user) publishAtRandom(random *rand.Rand, changed []string, whole bool) error {
	options := []option{func(p *Publisher) { p.Request.AllowMassDelete = true }}
	var listed []string
	if !whole {
		listed = append([]string{}, changed...)
		random.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
	}
	if fault := fault(random.IntN(8)); fault == loseReply || fault == loseRequest {
		if _, err := u.publish(listed, append(options, failing(fault))...); errors.Is(err, workcopy.ErrRefused) {
			return err // before anything was sent
		} else if !errors.Is(err, fail.ErrUnknownOutcome) {
			return fmt.Errorf("a lost message gave %v", err) //nolint:errorlint // it must match nothing
		}
	} else if fault == loseUploads {
		options = append(options, failing(fault))
	}
	_, err := u.publish(listed, options...)
	return err
}

func (u *user) checkoutAtRandom(random *rand.Rand, discard []string) error {
	expired := random.IntN(4) == 0
	if stopAfter := random.IntN(8); stopAfter < 4 {
		if err := u.checkout(&flakyVersion{stopAfter: stopAfter, baseExpired: expired}, discard...); !errors.Is(err, errInterrupted) {
			return err
		}
	}
	return u.checkout(&flakyVersion{stopAfter: -1, baseExpired: expired}, discard...)
}
