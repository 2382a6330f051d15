package origin_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

type (
	cluster = testcluster.Cluster
	files   = map[string]string
	change  = testcluster.Change
	request = control.Request
)

func simulate(t *testing.T, nodes int, test func(*testing.T, *cluster)) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: nodes}, test)
}

var check = origin.Check

func wantError(t *testing.T, err, kind error) {
	t.Helper()
	if err == nil || kind != nil && !errors.Is(err, kind) {
		t.Fatalf("got %v, want %v", err, kind)
	}
}

// noise is incompressible content, in several chunks if it is over a few hundred kB.
func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func get(url string) (int, string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

// wantFiles checks that a node serves these files in a version. Empty content stands for none.
func wantFiles(t *testing.T, n *testcluster.Node, version uint64, want files) {
	t.Helper()
	n.AwaitVersion(version)
	for path, content := range want {
		status, body := get(fmt.Sprintf("%s/v/%d/%s", n.URL, version, path))
		if content == "" && status != http.StatusNotFound || content != "" && body != content {
			t.Fatalf("%s, version %d, %s: %d %.80q", n.Address, version, path, status, body)
		}
	}
}

func begin(t *testing.T, client *control.Client) string {
	t.Helper()
	ticket, err := client.Begin(t.Context())
	check(t, err)
	return ticket.ID
}

func TestConcurrentPublishersAllLandOnEveryNode(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		const publishers, each = 4, 5
		all := files{}
		versions := make(chan uint64, publishers*each)
		var running sync.WaitGroup
		for p := range publishers {
			client := c.Client(c.Grant(credential.Publisher, fmt.Sprint("p", p), fmt.Sprint("pkg/", p)))
			var changes []change
			for i := range each {
				path := fmt.Sprintf("pkg/%d/%d", p, i)
				all[path] = noise(byte(p*each+i), 1+i*150_000)
				changes = append(changes, change{Files: files{path: all[path]}})
			}
			running.Go(func() {
				for _, change := range changes {
					outcome, err := change.Send(t.Context(), client)
					if err != nil || !outcome.Made {
						t.Errorf("%+v, %v", outcome, err)
					}
					versions <- outcome.Version
				}
			})
		}
		running.Wait()
		close(versions)
		seen := map[uint64]bool{}
		for version := range versions {
			seen[version] = true
		}
		if len(seen) != publishers*each {
			t.Fatalf("versions: %v", seen)
		}
		for _, n := range c.Nodes {
			wantFiles(t, n, publishers*each, all)
		}
	})
}

func TestOnlyOneOfRacingEditsLands(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		base, client := c.Publish(files{"index\xff": "0"}), c.Client(c.AdminKey)
		errs := make(chan error)
		for i := range 6 {
			go func() {
				_, err := change{Request: request{Base: base}, Files: files{"index\xff": fmt.Sprint("edit ", i)}}.Send(t.Context(), client)
				errs <- err
			}()
		}
		landed := 0
		for range 6 {
			err := <-errs
			if conflict, ok := errors.AsType[*manifest.ConflictError](err); err == nil {
				landed++
			} else if !ok || conflict.Paths[0] != "index\xff" {
				t.Error(err)
			}
		}
		if landed != 1 {
			t.Errorf("%d edits landed", landed)
		}
	})
}

func TestRetriesRevertsAndNoOps(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, client, node := t.Context(), c.Client(c.AdminKey), c.Nodes[0]
		send := func(change change, version uint64, made bool) {
			t.Helper()
			outcome, err := change.Send(ctx, client)
			if err != nil || outcome.Version != version || outcome.Made != made || len(outcome.Root) == 0 {
				t.Fatalf("got %+v, %v; want version %d, made %v", outcome, err, version, made)
			}
		}
		c.Publish(files{"kept": "k", "old/a": "a"})
		second := change{Request: request{ID: begin(t, client), Name: "n", Base: 1, AllowMassDelete: true}, Files: files{"new/b": "b"}, Delete: []string{"old"}}
		dry := second
		dry.DryRun = true
		send(dry, 1, false)
		send(second, 2, true)
		send(change{Files: files{"new/b": "b"}}, 2, false)
		send(change{Request: request{Revert: 2}}, 3, true)
		wantFiles(t, node, 3, files{"kept": "k", "old/a": "a", "new": ""})

		node.Stop()
		node.Start()
		send(second, 2, true) // although it has been undone since
		second.ID = ""
		send(second, 2, true)
		if head := c.Publish(files{"kept": "changed"}); head != 4 {
			t.Fatalf("the head is %d", head)
		}
		_, err := change{Request: request{Revert: 1}}.Send(ctx, client)
		wantError(t, err, fail.ErrConflict)
		_, err = change{Request: request{Revert: 9}}.Send(ctx, client)
		wantError(t, err, fail.ErrNotFound)

		id := begin(t, client)
		if _, landed, err := client.Settle(ctx, id); landed || err != nil {
			t.Fatal(landed, err)
		}
		_, err = change{Request: request{ID: id}, Files: files{"late": "x"}}.Send(ctx, client)
		wantError(t, err, fail.ErrUnavailable)
		if _, decided := errors.AsType[control.Decided](err); !decided {
			t.Fatalf("a withdrawn request is still open: %v", err)
		}
	})
}

func TestCredentialsAreHeldToTheirGrants(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		c.Publish(files{"index": "i", "in-the-way": "f", "pkg/x86/a": "a"})
		arm := c.Client(c.Grant(credential.Publisher, "arm", "pkg/arm/", "in-the-way/sub"))
		_, err := change{Files: dozens("pkg/arm/a", "pkg/arm/b")}.Send(ctx, arm)
		check(t, err)
		for _, outside := range []change{
			{Files: files{"index": "mine"}},
			{Files: files{"pkg/arm/c": "c", "pkg/arm64": "c"}},
			{Request: request{Overwrite: true}, Files: files{"in-the-way/sub/a": "a"}},
			{Request: request{Overwrite: true, AllowMassDelete: true}, Delete: []string{"pkg"}},
			{Request: request{Revert: 1}},
		} {
			_, err := outside.Send(ctx, arm)
			wantError(t, err, control.ErrDenied)
		}
		_, err = change{Request: request{Base: 2}, Delete: []string{"pkg/arm/a", "pkg/arm/b"}}.Send(ctx, arm)
		wantError(t, err, control.ErrMassDelete)

		_, err = control.Revoke.Do(ctx, arm, "arm")
		wantError(t, err, control.ErrDenied)
		_, err = arm.CheckIn(ctx, fleet.Report{})
		wantError(t, err, control.ErrDenied)
		_, err = c.Client(c.Grant(credential.Mirror, "m")).Begin(ctx)
		wantError(t, err, control.ErrDenied)
		_, err = control.Call[[]uint64, control.None]("/v1/peer/relay").Do(ctx, arm, nil)
		wantError(t, err, nil)

		id := begin(t, arm)
		check(t, c.Admin.Revoke(ctx, "arm"))
		_, err = arm.Publish(ctx, request{ID: id, Revert: 2}, nil)
		wantError(t, err, control.ErrDenied)

		elsewhere := t.TempDir()
		check(t, admin.Init(elsewhere, "test", c.Repo.Origins, time.Hour))
		_, err = control.Open(c.Repo, filepath.Join(elsewhere, admin.AdminKeyFile), time.Second)
		wantError(t, err, credential.ErrStranger)
		if head := c.Publish(nil); head != 2 {
			t.Errorf("the head is %d", head)
		}
	})
}

func TestDeletingOverHalfNeedsTheFlag(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		base, client := c.Publish(dozens("a", "b", "c", "d/e", "d/f", "g")), c.Client(c.AdminKey)
		for _, d := range []struct {
			scope control.Path
			paths []string
			want  error
		}{
			{"", []string{"a"}, nil},
			{"", []string{"a", "b", "c"}, nil}, // half
			{"", []string{"a", "d"}, control.ErrMassDelete},
			{"d", []string{"d/e"}, nil},
			{"d", []string{"d/e", "d/f"}, control.ErrMassDelete},
		} {
			if _, err := (change{Request: request{Base: base, Scope: d.scope, DryRun: true}, Delete: d.paths}).Send(t.Context(), client); !errors.Is(err, d.want) {
				t.Errorf("%+v: %v", d, err)
			}
		}
	})
}

func TestBadPublishesLandNothing(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, client := t.Context(), c.Client(c.AdminKey)
		records, good, err := change{Files: files{"big": noise(1, 900_000), "small": "s"}}.Build()
		check(t, err)
		publish := func(r request, changes ...manifest.Change) error {
			r.ID = cmp.Or(r.ID, begin(t, client))
			_, err := client.Publish(ctx, r, testcluster.Sequence(changes))
			return err
		}
		edited := func(c manifest.Change, edit func(*manifest.Change)) manifest.Change { edit(&c); return c }
		big, small := good[0], good[1]

		wantError(t, publish(request{}, big), control.ErrIncomplete)
		wantError(t, publish(request{}, small), control.ErrIncomplete)
		forged := object.New([]byte("x")).Record
		forged.ID = small.New.Sum
		wantError(t, client.Upload(ctx, begin(t, client), []object.Record{forged}), fail.ErrCorrupt)
		check(t, client.Upload(ctx, begin(t, client), records))
		missing, err := client.Missing(ctx, begin(t, client), []object.ID{records[0].ID, {1}})
		if err != nil || len(missing) != 1 || missing[0] != (object.ID{1}) {
			t.Fatal(missing, err)
		}
		_, err = client.Missing(ctx, begin(t, client), make([]object.ID, control.MaxIDs+1))
		wantError(t, err, fail.ErrUsage)

		wantError(t, publish(request{}, edited(big, func(c *manifest.Change) { c.New.Sum[0]++ })), fail.ErrCorrupt)
		wantError(t, publish(request{}, edited(big, func(c *manifest.Change) { c.New.Size++ })), fail.ErrCorrupt)
		wantError(t, publish(request{}, edited(small, func(c *manifest.Change) { c.New.Size++ })), fail.ErrCorrupt)
		wantError(t, publish(request{}, edited(big, func(c *manifest.Change) { c.New.Tree = small.New.Sum })), fail.ErrCorrupt)
		wantError(t, publish(request{}, edited(small, func(c *manifest.Change) { c.Path = "../small" })), nil)
		wantError(t, publish(request{}, small, big), nil)
		wantError(t, publish(request{ID: "made up"}, small), fail.ErrUsage)
		wantError(t, publish(request{Message: strings.Repeat("m", 5000)}, small), fail.ErrUsage)
		wantError(t, publish(request{Name: "\xff"}, small), fail.ErrUsage)
		wantError(t, publish(request{Base: 7}, small), fail.ErrNotFound)
		_, err = control.Call[int, control.None](control.Settle).Do(ctx, client, 3)
		wantError(t, err, fail.ErrUsage)

		unreadable := errors.New("unreadable")
		_, err = client.Publish(ctx, request{ID: begin(t, client)}, func(yield func(manifest.Change, error) bool) {
			for i := range 20_000 { // enough that the origin starts on them
				if !yield(manifest.Change{Path: fmt.Sprintf("%05d", i), New: small.New}, nil) {
					return
				}
			}
			yield(manifest.Change{}, unreadable)
		})
		wantError(t, err, unreadable)

		outcome, err := client.Publish(ctx, request{ID: begin(t, client)}, testcluster.Sequence(good))
		if err != nil || outcome.Version != 1 || outcome.Added != 2 {
			t.Errorf("%+v, %v", outcome, err)
		}
	})
}

func TestAStalledPublisherHoldsUpNobody(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		id, stalled, resume, done := begin(t, client), make(chan struct{}), make(chan struct{}), make(chan error)
		stall := sync.OnceFunc(func() { close(stalled); <-resume })
		go func() {
			_, err := client.Publish(t.Context(), request{ID: id}, func(yield func(manifest.Change, error) bool) {
				for i := range 20_000 {
					if !yield(manifest.Change{Path: fmt.Sprintf("slow/%05d", i), New: manifest.Entry{Kind: manifest.Dir}}, nil) {
						return
					}
				}
				stall()
			})
			done <- err
		}()
		<-stalled
		c.Publish(files{"quick": "q"})
		close(resume)
		check(t, <-done)
		wantFiles(t, c.Nodes[0], 2, files{"quick": "q"})
	})
}

func TestOverlappingPrefixesDoNotWeakenTheMassDeleteGuard(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(dozens("a/b"))
		client := c.Client(c.Grant(credential.Publisher, "p", "a/b", "a", "a"))
		_, err := change{Request: request{Overwrite: true}, Delete: []string{"a/b"}}.Send(t.Context(), client)
		wantError(t, err, control.ErrMassDelete)
	})
}

func TestAPublisherCanRevertThePublishThatMadeItsPrefix(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, client := t.Context(), c.Client(c.Grant(credential.Publisher, "p", "a/b"))
		made, err := change{Files: files{"a/b/f": "f"}}.Send(ctx, client)
		check(t, err)
		others := c.Publish(files{"a/other": "o"})
		undone, err := change{Request: request{Revert: made.Version}}.Send(ctx, client)
		check(t, err)
		wantFiles(t, c.Nodes[0], undone.Version, files{"a/b/f": "", "a/other": "o"})
		_, err = change{Request: request{Revert: others}}.Send(ctx, client)
		wantError(t, err, control.ErrDenied)
	})
}
