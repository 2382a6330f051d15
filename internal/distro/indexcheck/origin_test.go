package indexcheck

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

type objects map[object.ID]object.Object

func (o objects) put(one object.Object) error {
	o[one.ID] = one
	return nil
}

func (o objects) Get(_ context.Context, id object.ID) (object.Object, error) { return o[id], nil }

// originsVerdict is that on a tree's first publish, by a stage, so that a list needs its pool.
func originsVerdict(t *testing.T, files, links map[string]string) error {
	stored := objects{}
	nodes := manifest.NewCache(stored, 1<<20)
	var changes []manifest.Change
	for name, content := range files {
		changes = append(changes, manifest.Change{Path: name, New: testrepo.Must(manifest.BuildFile(strings.NewReader(content), stored.put))})
	}
	for name, target := range links {
		changes = append(changes, manifest.Change{Path: name, New: manifest.Entry{Kind: manifest.Symlink, Target: target}})
	}
	slices.SortFunc(changes, func(a, b manifest.Change) int { return manifest.ComparePaths(a.Path, b.Path) })
	tree := testrepo.Must(manifest.Tree{Nodes: nodes}.Apply(t.Context(), func(yield func(manifest.Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}, manifest.ApplyOptions{Stamp: 1, Put: stored.put}))
	source := indexguard.Source{Nodes: nodes, Withdrawn: func(manifest.Entry) bool { return false }, Files: struct {
		manifest.Loader
		objects
	}{nodes, stored}}
	step := testrepo.Must(indexguard.New("").Compare(t.Context(), source, object.ID{}, tree.Root.Tree))
	step.Delayed = true
	return step.CheckNames(t.Context())
}

// Each tree has a repository of every kind, with folders moved behind symlinks at random, and perhaps one fault.
func TestTheOriginGivesTheSameVerdict(t *testing.T) {
	t.Parallel()
	verdicts, sharded := map[bool]int{}, testindex.Shards("", "parts/", "a")
	sharded["a"] = "a"
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		list := stanzaFor("pool/a", "a") + stanzaFor("pool/b", "b")
		packed := string(testindex.Gzip([]byte(list)))
		primary := fmt.Sprintf(`<metadata><package><checksum type="sha256">%x</checksum><location href="a"/></package></metadata>`, sha256.Sum256([]byte("a")))
		files, links := map[string]string{
			"apt/pool/a": "a", "apt/pool/b": "b", "apt/dists/s/main/binary-x/Packages.gz": packed,
			"apt/dists/s/main/binary-old/Packages": stanzaFor("pool/gone", ""),
			"apt/dists/s/Release": fmt.Sprintf("SHA256:\n %x %d main/binary-x/Packages\n %x %d main/binary-x/Packages.gz\n",
				sha256.Sum256([]byte(list)), len(list), sha256.Sum256([]byte(packed)), len(packed)),
			"flat/pool/a": "a", "flat/pool/b": "b", pick("flat/Packages", "flat/below/Packages", "flat/dists/Packages"): list,
			"rpm/a": "a", "rpm/repodata/p": primary,
			"rpm/repodata/repomd.xml": fmt.Sprintf(`<repomd><data type="primary"><checksum type="sha256">%x</checksum><location href="repodata/p"/></data></repomd>`, sha256.Sum256([]byte(primary))),
			"conda/a":                 "", "conda/repodata.json": `{"packages": {"a": {"md5": "` + emptyMD5 + `"}}}`,
			".slipwaypartial": pick("", "", "b", "/apt/pool/", "p"),
		}, map[string]string{}
		for name, content := range sharded {
			files["shards/"+name] = content
		}
		switch victim := pick(slices.Sorted(maps.Keys(files))...); {
		case len(path.Base(victim)) > 1:
		case random.IntN(2) == 0:
			delete(files, victim)
		default:
			files[victim] += " "
		}
		for i, moved := range []string{"apt/dists/s/main", "apt/dists/s", "apt/dists", "apt/pool", "rpm/repodata", "conda"} {
			if random.IntN(2) == 0 {
				continue
			}
			to := fmt.Sprint("moved/", i)
			for _, entries := range []map[string]string{files, links} {
				for name, value := range maps.Clone(entries) {
					if rest, beneath := strings.CutPrefix(name, moved+"/"); beneath {
						delete(entries, name)
						entries[to+"/"+rest] = value
					}
				}
			}
			links[moved] = to
		}
		dir := write(t.TempDir(), files)
		for name := range links {
			links[name] = strings.Repeat("../", strings.Count(name, "/")) + links[name]
			testrepo.Must(name, errors.Join(os.MkdirAll(filepath.Join(dir, path.Dir(name)), 0o755), os.Symlink(links[name], filepath.Join(dir, name))))
		}
		report, err := Check(t.Context(), dir, Options{})
		origins := originsVerdict(t, files, links)
		if _, isFault := errors.AsType[indexguard.Fault](origins); isFault != errors.Is(err, fail.ErrCorrupt) || isFault != (origins != nil || err != nil) {
			t.Fatalf("seed %d: got %q, %v; the origin says %v\n%q\n%q", seed, report.Problems, err, origins, slices.Sorted(maps.Keys(files)), links)
		}
		verdicts[err == nil]++
	}
	if min(verdicts[false], verdicts[true]) < 100 {
		t.Errorf("too few of one verdict: %v", verdicts)
	}
}
