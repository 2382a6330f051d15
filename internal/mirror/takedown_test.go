package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

var (
	malware      = noise(1, 1<<20)
	smallMalware = noise(2, 5000)
	// relative shares its first half with malware.
	relative = slices.Concat(malware[:len(malware)/2], noise(3, 1000))
)

// incident is a real origin of three nodes that has published both.
type incident struct {
	*testcluster.Cluster
	t *testing.T
}

func simulateIncident(t *testing.T, test func(incident)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, origin *testcluster.Cluster) {
		origin.Publish(map[string]string{"bad": string(malware), "pool/copy": string(malware), "tiny": string(smallMalware), "relative": string(relative)})
		test(incident{origin, t})
	})
}

func (in incident) settings(name string) Config {
	return Config{Repo: in.RepoFile, Data: in.t.TempDir(), Key: in.Grant(credential.Mirror, name)}
}

func (in incident) follow(c Config, version uint64) *running {
	r := run(in.t, must(Open(c, logTo(in.t))))
	r.await(version)
	return r
}

func (in incident) takeDown(paths ...control.Path) (last trust.Order) {
	for _, path := range paths {
		last = must(in.Admin.TakeDown(in.t.Context(), control.Takedown{Path: path, Reason: "a backdoor"}))
	}
	return last
}

func (in incident) awaitCompliance() {
	in.t.Helper()
	eventually(in.t, "every server to comply", func() bool {
		report := must(in.Admin.Compliance(in.t.Context(), 0))
		return !slices.ContainsFunc(report.Servers, func(s control.ServerCompliance) bool { return s.State != control.Complied })
	})
}

func (in incident) wantOffDisk(dir string, pieces ...[]byte) {
	in.t.Helper()
	check(in.t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder has none
		if slices.ContainsFunc(pieces, func(piece []byte) bool { return bytes.Contains(content, piece) }) {
			in.t.Errorf("%s still holds bytes that were taken down", path)
		}
		return nil
	}))
}

func (in incident) wantGone(r *running, dir string, version uint64) {
	in.t.Helper()
	for _, path := range []string{"bad", "pool/copy", "tiny"} {
		status, body := r.get(fmt.Sprintf("/v/%d/%s", version, path))
		if status != http.StatusUnavailableForLegalReasons || !bytes.Contains(body, []byte("a backdoor")) {
			in.t.Errorf("%s/v/%d/%s gave %d and %.60q", r.url, version, path, status, body)
		}
	}
	r.expect("/objects/"+object.Sum(smallMalware).String(), http.StatusUnavailableForLegalReasons, nil)
	r.expect(fmt.Sprintf("/v/%d/relative", version), http.StatusOK, relative)
	in.wantOffDisk(dir, malware[len(malware)-64:], smallMalware)
}

func (in incident) send(files map[string]string) (uint64, error) {
	outcome, err := testcluster.Change{Files: files}.Send(in.t.Context(), in.Client(in.AdminKey))
	return outcome.Version, err
}

func TestTakedownReachesServersThatAreUpDownOrNew(t *testing.T) {
	simulateIncident(t, func(in incident) {
		settings := []Config{in.settings("up"), in.settings("down"), in.settings("new"), in.settings("seeded")}
		up := in.follow(settings[0], 1)
		up.expect("/v/1/tiny", http.StatusOK, smallMalware) // so that it is cached
		in.follow(settings[1], 1).stop()

		// This node must later take an entry whose file nobody has any more.
		follower := in.Nodes[(slices.Index(in.Nodes, in.Leader())+1)%3]
		follower.Stop()
		in.Publish(map[string]string{"missed": string(noise(4, 1000))})
		in.takeDown("missed", "bad", "tiny")
		must(in.Admin.Rotate(in.t.Context(), in.RootKey))
		last := in.Publish(map[string]string{"other": "news"})
		up.await(last)
		follower.Start()

		settings[3].Seed = in.t.TempDir()
		check(in.t, os.WriteFile(filepath.Join(settings[3].Seed, "bad"), malware, 0o644))
		mirrors := []*running{up}
		for _, c := range settings[1:] {
			mirrors = append(mirrors, in.follow(c, last))
		}
		emptied := in.Leader()
		follower.AwaitVersion(last)
		emptied.Stop()
		emptied.Wipe()
		emptied.Start()
		emptied.AwaitVersion(last)
		in.awaitCompliance()

		in.wantGone(up, settings[0].Data, 1)
		for i, r := range mirrors {
			in.wantGone(r, settings[i].Data, last)
		}
		for _, node := range in.Nodes {
			in.wantGone(&running{t: in.t, url: node.URL}, node.Dir, 1)
		}
	})
}

func TestTakenDownBytesArePublishedAgainOnlyAfterALift(t *testing.T) {
	simulateIncident(t, func(in incident) {
		settings := in.settings("m")
		r := in.follow(settings, 1)
		order := in.takeDown("tiny", "bad")
		if again := in.takeDown("pool/copy"); again.ID != order.ID {
			in.t.Errorf("the same bytes got order %d and then %d", order.ID, again.ID)
		}
		for _, content := range [][]byte{malware, smallMalware} {
			if _, err := in.send(map[string]string{"again": string(content)}); !errors.Is(err, fail.ErrTakenDown) {
				in.t.Fatalf("publishing the bytes again gave %v", err)
			}
		}
		time.Sleep(time.Minute)
		for _, node := range in.Nodes {
			in.wantOffDisk(node.Dir, malware[len(malware)-64:], smallMalware)
		}

		// A mended file needs chunks that were erased.
		mended := malware[:len(malware)-100]
		version := must(in.send(map[string]string{"mended": string(mended)}))
		r.await(version)
		r.expect(fmt.Sprintf("/v/%d/mended", version), http.StatusOK, mended)

		check(in.t, in.Admin.Lift(in.t.Context(), order.ID))
		in.awaitCompliance()
		r.expect("/v/1/bad", http.StatusUnavailableForLegalReasons, nil)
		version = must(in.send(map[string]string{"again": string(malware)}))
		r.await(version)
		time.Sleep(time.Minute)
		r.expect(fmt.Sprintf("/v/%d/again", version), http.StatusOK, malware)
		r.expect("/v/1/bad", http.StatusOK, malware)

		in.takeDown("again")
		in.awaitCompliance()
		in.wantGone(r, settings.Data, version)
	})
}

func TestAMirrorThatWasDownHearsTheOrderBeforeItServes(t *testing.T) {
	simulateIncident(t, func(in incident) {
		settings := in.settings("m")
		in.follow(settings, 1).stop()
		in.takeDown("tiny")
		run(in.t, must(Open(settings, logTo(in.t)))).expect("/v/1/tiny", http.StatusUnavailableForLegalReasons, nil)
	})
}

func TestAFileThatAnotherContainsWholeIsRefusedButKept(t *testing.T) {
	simulateIncident(t, func(in incident) {
		var firstChunk []byte
		_ = object.Split(bytes.NewReader(relative), func(chunk []byte) error {
			firstChunk = bytes.Clone(chunk)
			return io.EOF
		})
		r := in.follow(in.settings("m"), in.Publish(map[string]string{"part": string(firstChunk)}))
		in.takeDown("part")
		in.awaitCompliance()
		r.expect("/v/2/part", http.StatusUnavailableForLegalReasons, nil)
		r.expect("/v/2/relative", http.StatusOK, relative)
	})
}

func TestAClientRefusesAndErasesItsCachedCopy(t *testing.T) {
	simulateIncident(t, func(in incident) {
		state := in.t.TempDir()
		ctx := in.t.Context()
		reader := must(session.Open(session.Options{Repo: in.Repo, StateDir: state, HTTPClient: http.DefaultClient}))
		defer reader.Close()
		read := func(s *session.Session, path string) error {
			_, entry, err := s.Tree().Resolve(ctx, path)
			check(in.t, err)
			file := s.Open(ctx, manifest.Item{Path: path, Entry: entry})
			defer file.Close()
			_, err = file.CopyTo(io.Discard, 0)
			return err
		}
		earlier := must(reader.Pin(ctx))
		defer earlier.Close()
		check(in.t, read(earlier, "bad"))

		in.takeDown("bad", "tiny")
		in.awaitCompliance()
		if err := read(earlier, "tiny"); !errors.Is(err, fail.ErrTakenDown) {
			in.t.Errorf("an open session's read gave %v", err)
		}
		later := must(reader.At(ctx, 1))
		defer later.Close()
		if err := read(later, "bad"); !errors.Is(err, fail.ErrTakenDown) {
			in.t.Errorf("reading a cached file gave %v", err)
		}
		check(in.t, read(later, "relative"))
		in.wantOffDisk(state, malware[len(malware)-64:])
	})
}

func TestTakedownShredsThePatchThatBroughtTheFile(t *testing.T) {
	simulateArchive(t, testcluster.Options{}, func(a *archive) {
		r := a.follow(Config{Repo: a.RepoFile, Data: a.t.TempDir()})
		a.publish(1)
		a.served(r)
		eventually(a.t, "the mirror to keep the patch", func() bool { return len(r.store.Refs(refs.Patch)) == 1 })
		patch := r.board.State().Patches.Last().Tree

		must(a.Admin.TakeDown(a.t.Context(), control.Takedown{Path: "Packages.gz", Reason: "leaked"}))
		time.Sleep(time.Minute)
		r.expect("/objects/"+patch.String(), http.StatusNotFound, nil)
		(&running{t: a.t, url: a.Nodes[0].URL}).expect("/objects/"+patch.String(), http.StatusNotFound, nil)
		r.expect("/v/1/Packages.gz", http.StatusOK, editions()[0])
		a.publish(2)
		a.served(r)
	})
}

func TestAMirrorFetchesNoRestoredFileThatItsVersionsDoNotList(t *testing.T) {
	simulateIncident(t, func(in incident) {
		check(in.t, in.Admin.Lift(in.t.Context(), in.takeDown("bad").ID))
		must(in.send(map[string]string{"again": string(malware)}))
		time.Sleep(2 * time.Minute)
		listing := in.follow(in.settings("listing"), in.Publish(nil, "again"))
		listing.expect("/v/3/bad", http.StatusOK, malware)
		in.Publish(map[string]string{"bad": "mended", "pool/copy": "mended", "relative": "mended"})
		r := in.follow(in.settings("m"), 4)
		time.Sleep(time.Minute)
		if fetched := r.status().FetchedBytes; fetched > 100_000 {
			in.t.Errorf("it fetched %d bytes", fetched)
		}
	})
}
