package mount

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"path"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// kernel stands in for the real one, whose waits a simulated clock can't see.
type kernel struct {
	*fileSystem
	ahead bytes.Buffer // what the lister wrote
}

func newKernel(t *testing.T, repo *testrepo.Repo) *kernel {
	reader := must(session.Open(session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient, ShareMemory: true}))
	k := new(kernel)
	k.fileSystem = newFileSystem(t.Context(), newVersions(reader, 0), nil, newLister("/mnt", &k.ahead), slog.New(slog.DiscardHandler))
	t.Cleanup(func() {
		synctest.Wait()
		k.versions.close()
		_ = reader.Close()
	})
	return k
}

func (k *kernel) lookup(dir uint64, name string) (uint64, fuse.Status) {
	var out fuse.EntryOut
	status := k.Lookup(nil, &fuse.InHeader{NodeId: dir}, name, &out)
	return out.NodeId, status
}

func (k *kernel) read(node, size uint64) (string, fuse.Status) {
	buffer := make([]byte, size)
	result, status := k.Read(nil, &fuse.ReadIn{InHeader: fuse.InHeader{NodeId: node}, Size: uint32(size)}, buffer)
	if !status.Ok() {
		return "", status
	}
	return string(buffer[:result.Size()]), status
}

// walk calls each for everything beneath a folder, listing it as the kernel does:
// until an answer is empty.
func (k *kernel) walk(t *testing.T, node uint64, dir string, each func(node uint64, path string, e manifest.Entry)) {
	var names []fuse.DirEntry
	var entries []manifest.Entry
	for offset, had := uint64(0), -1; len(names) > had; {
		had = len(names)
		if err := k.list(node, offset, func(d fuse.DirEntry, e manifest.Entry) bool {
			if offset = d.Off; offset > dots {
				names, entries = append(names, d), append(entries, e)
			}
			return true
		}); err != nil {
			t.Fatal(err)
		}
	}
	for i, d := range names {
		if each(d.Ino, path.Join(dir, d.Name), entries[i]); entries[i].Kind == manifest.Dir {
			k.walk(t, d.Ino, path.Join(dir, d.Name), each)
		}
	}
}

func TestACopyFetchesSmallFilesTogether(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		want := sampleTree()
		root := repo.Publish(want)
		repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(time.Millisecond)
			honest.ServeHTTP(w, r)
		})
		k, seen := newKernel(t, repo), uint64(0)
		top, _ := k.lookup(versionsInode, "1")
		k.walk(t, top, "", func(node uint64, path string, e manifest.Entry) {
			if seen++; e.Kind != manifest.File {
				return
			}
			if got, status := k.read(node, e.Size); !status.Ok() || got != want[path] {
				t.Errorf("%q: %d bytes, %v", path, len(got), status)
			}
		})
		if n := repo.Origin.Requests("/objects"); seen != root.Count || n > 100 {
			t.Errorf("%d of %d entries took %d requests", seen, root.Count, n)
		}
	})
}

func TestACopyIsReadAheadOnlyAsFarAsTheCopierGoes(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := testrepo.Files{}
		for rank := 1; rank < (blocksAhead+3)*blockRanks; rank++ {
			tree[fmt.Sprintf("%05d", rank)] = "x"
		}
		repo.Publish(tree)
		k := newKernel(t, repo)
		top, _ := k.lookup(versionsInode, "1")
		wantNamed := func(after string, want int) {
			synctest.Wait()
			if got := bytes.Count(k.ahead.Next(k.ahead.Len()), []byte("/mnt/v/1/0")); got != want {
				t.Errorf("after %s, %d files were read ahead, not %d", after, got, want)
			}
		}
		for rank := range uint64(copyingReads) {
			wantNamed("a few reads", 0)
			k.read(top+1+rank, 1)
		}
		wantNamed("many", (blocksAhead+1)*blockRanks-1)
		open := fuse.OpenIn{InHeader: fuse.InHeader{NodeId: top + blockRanks}, Flags: aheadFlag}
		k.Open(nil, &open, new(fuse.OpenOut))
		wantNamed("the lister's own open", 0)
		open.Flags = 0
		k.Open(nil, &open, new(fuse.OpenOut))
		wantNamed("the copier's", blockRanks)
	})
}

func TestAWalkIsListedAhead(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		tree := testrepo.Files{}
		for i := range 2 * fewBlocks * blockRanks / 4 {
			dir := fmt.Sprintf("%d/odd\xff\n%d/", i%7, i)
			tree[dir+"file"], tree[dir+"link"], tree[dir+"void"] = "x", "-> file", testrepo.Folder
		}
		repo.Publish(tree)
		k := newKernel(t, repo)
		top, _ := k.lookup(versionsInode, "1")
		named := map[string]bool{}
		k.walk(t, top, "", func(node uint64, path string, e manifest.Entry) {
			synctest.Wait()
			for name := range strings.SplitSeq(string(k.ahead.Next(k.ahead.Len())), "\x00") {
				if name != "" {
					named[name] = true
				}
			}
			rank := node & rankMask
			if rank < walkingLists && len(named) > 0 {
				t.Fatalf("a look at %d entries had %d listed ahead", rank, len(named))
			}
			if path = "/mnt/v/1/" + path; e.Kind == manifest.Dir {
				path += "/"
			}
			// The walker goes through a block alone at the start, and after the first few.
			if want := e.Kind != manifest.File && rank/blockRanks%(fewBlocks+1) != 0; named[path] != want {
				t.Fatalf("%q, of rank %d, was listed ahead: %v", path, rank, named[path])
			}
			delete(named, path)
		})
		if len(named) > 0 {
			t.Errorf("%d paths that aren't there were listed ahead", len(named))
		}
	})
}

func TestAFailingServerGivesEIO(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"d/f": "1"})
		root := repo.Publish(testrepo.Files{"d/f": "2", "g": "3"})
		k := newKernel(t, repo)
		top, _ := k.lookup(versionsInode, strconv.FormatUint(root.Version, 10))
		dir, _ := k.lookup(top, "d")
		file := dir + 2 // g, whose lookup would fetch every folder
		repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusNotFound) })

		_, name := k.lookup(dir, "f")
		_, version := k.lookup(versionsInode, "1")
		_, latest := k.lookup(topInode, "latest")
		_, stat := k.lookup(top, "g")
		_, content := k.read(file, 1)
		listing := k.ReadDirPlus(nil, &fuse.ReadIn{InHeader: fuse.InHeader{NodeId: dir}}, fuse.NewDirEntryList(make([]byte, 4096), 0))
		for what, status := range map[string]fuse.Status{"a name": name, "a time": stat, "a version": version, "latest": latest, "content": content, "a listing": listing} {
			if status != fuse.EIO {
				t.Errorf("%s: %v", what, status)
			}
		}
	})
}

func TestAMountWithEverythingCachedStillHearsOfAnOrder(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"bad": "backdoor"})
		k := newKernel(t, repo)
		top, _ := k.lookup(versionsInode, "1")
		file, _ := k.lookup(top, "bad")
		open := func() fuse.Status {
			return k.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: file}}, new(fuse.OpenOut))
		}
		before := open()
		repo.TakeDown("backdoor", false)
		time.Sleep(9 * time.Second)
		if after := open(); before != fuse.OK || after != fuse.EACCES {
			t.Errorf("opening gave %v, and then %v", before, after)
		}
	})
}

func TestAStatDoesNotPutOffTheCheckOfATakenDownFile(t *testing.T) {
	t.Parallel()
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(testrepo.Files{"f": "bad"})
		k := newKernel(t, repo)
		top, _ := k.lookup(versionsInode, "1")
		file, _ := k.lookup(top, "f")
		repo.TakeDown("bad", false)
		time.Sleep(time.Minute)
		var attr fuse.AttrOut
		var entry fuse.EntryOut
		stat := k.GetAttr(nil, &fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: file}}, &attr)
		k.Lookup(nil, &fuse.InHeader{NodeId: top}, "f", &entry)
		if stat != fuse.OK || attr.Timeout() > 0 || entry.AttrTimeout() > 0 {
			t.Errorf("stat gives %v, and the kernel may keep that for %v, and a lookup's for %v", stat, attr.Timeout(), entry.AttrTimeout())
		}
	})
}
