package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// restore loses a one-node origin, and starts it again from the backup. The recovery must ask for just what is given up.
func (r *rig) restore(without ...string) recovery.Report {
	r.t.Helper()
	return r.restoreFrom(func(reader *Reader) recovery.Source { return reader }, without...)
}

func (r *rig) restoreFrom(source func(*Reader) recovery.Source, without ...string) recovery.Report {
	r.t.Helper()
	node := r.Nodes[0]
	node.Wipe()
	reader := must(Open(r.dir, r.options.Logger))
	defer reader.Close()
	o := recovery.Options{ConfigFile: node.ConfigFile, DataDir: node.Dir, RootKeyFile: r.RootKey, Sources: []recovery.Source{source(reader)}, Logger: r.options.Logger}
	for _, what := range without {
		if _, err := o.Run(r.t.Context()); !strings.Contains(fmt.Sprint(err), "--without "+what) {
			r.t.Fatalf("it didn't ask about %s: %v", what, err)
		}
		o.Without = append(o.Without, what)
	}
	done, err := o.Run(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	node.Start()
	node.AwaitVersion(done.Version)
	time.Sleep(10 * time.Second)
	return done
}

// wantFiles checks a version's files at the origin. An empty one must be absent.
func (r *rig) wantFiles(version uint64, want files) {
	r.t.Helper()
	for path, content := range want {
		reply, err := http.Get(fmt.Sprintf("%s/v/%d/%s", r.Nodes[0].URL, version, path))
		if err != nil {
			r.t.Fatal(err)
		}
		body := must(io.ReadAll(reply.Body))
		reply.Body.Close()
		if absent := reply.StatusCode == http.StatusNotFound; absent != (content == "") || (!absent && string(body) != content) {
			r.t.Errorf("%s gave %d, %.60q", path, reply.StatusCode, body)
		}
	}
}

func (r *rig) send(request control.Request, changed files) uint64 {
	return must(testcluster.Change{Request: request, Files: changed}.Send(r.t.Context(), r.Client(r.AdminKey))).Version
}

// land resumes a recovered stage, and publishes it.
func (r *rig) land(name string, recovered uint64) uint64 {
	must(control.ResumeStage.Do(r.t.Context(), r.Client(r.AdminKey), control.StageRevision{Name: name, Revision: recovered}))
	return r.send(control.Request{FromStage: control.StageRevision{Name: name, Revision: recovered}}, nil)
}

// rot flips a bit of some incompressible content, in whichever of a folder's files has it.
func rot(t *testing.T, dir, content string) {
	for _, name := range must(filepath.Glob(filepath.Join(dir, "*"))) {
		data := must(os.ReadFile(name))
		if at := bytes.Index(data, []byte(content[100:132])); at >= 0 {
			file := must(os.OpenFile(name, os.O_WRONLY, 0))
			must(file.WriteAt([]byte{data[at] ^ 1}, int64(at)))
			must(0, file.Close())
			return
		}
	}
	t.Fatalf("%s lacks the content", dir)
}

func TestARunThatFailsOnAStageLeavesItsSavedRevisions(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		version, second := r.Publish(files{"index": "1"}), noise(4000)
		r.send(control.Request{Stage: "s"}, files{"first": "saved"})
		r.update(version)
		r.send(control.Request{Stage: "s"}, files{"second": second})
		rot(t, filepath.Join(r.Nodes[0].Dir, store.DirName, "packs"), second)
		for range 2 {
			if err := r.try(); !errors.Is(err, fail.ErrUnavailable) {
				t.Fatalf("the run gave %v", err)
			}
		}
		r.wantFiles(r.land("s", r.restore(plan.DamagedFiles).Version), files{"first": "saved", "second": ""})
	})
}

func TestADamagedFileOfAStageCostsOnlyItsRevision(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		version, bad := r.Publish(files{"index": "1"}), noise(4000)
		for _, revision := range []files{{"a": "1"}, {"b": bad, "b.sig": "2"}, {"c": "3"}} {
			r.send(control.Request{Stage: "s"}, revision)
		}
		r.update(version)
		rot(t, filepath.Join(r.dir, dataDirName), bad)
		r.wantFiles(r.land("s", r.restore(plan.DamagedFiles).Version), files{"a": "1", "b": "", "b.sig": "", "c": "3"})
	})
}

func TestOneBadBitInTheOnlyBackupCostsOneFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		bad := noise(4000)
		r.Publish(files{"pool/a/bad": bad, "pool/a/good": "1", "pool/b": "2"})
		r.update(r.Publish(files{"index": "3"}))
		rot(t, filepath.Join(r.dir, dataDirName), bad)
		done := r.restore(plan.DamagedFiles)
		if !slices.Equal(done.LostFiles, []control.Path{"pool/a/bad"}) {
			t.Errorf("it lost %q", done.LostFiles)
		}
		for act, err := range r.Admin.Record(t.Context(), control.RecordQuery{}) {
			if must(act, err).Action == control.Recovered && (act.PathsUnknown || !slices.Equal(act.Paths, done.LostFiles)) {
				t.Errorf("the record has %+v", act)
			}
		}
		r.wantFiles(done.Version, files{"pool/a/bad": "", "pool/a/good": "1", "pool/b": "2", "index": "3"})
		r.wantFiles(r.Publish(files{"pool/a/bad": bad}), files{"pool/a/bad": bad})
	})
}

// A holed source lacks one object.
type holed struct {
	*Reader
	lacks object.ID
}

func (h holed) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	return h.Reader.Objects(ctx, ids, wait, func(record object.Record) error {
		if record.ID == h.lacks {
			record = object.Record{ID: record.ID, Codec: object.Missing}
		}
		return each(record)
	})
}

func TestALostPieceOfAListingCostsOnlyItsEntries(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		all := files{"index": "1"}
		for i := range 1000 {
			all[fmt.Sprint("pool/", i)] = fmt.Sprint(i)
		}
		r.update(r.Publish(all))
		done := r.restoreFrom(func(reader *Reader) recovery.Source {
			head, _ := reader.store.Newest()
			nodes := reader.store.Nodes()
			id := must(manifest.Tree{Nodes: nodes, Root: head.Tree}.Folder(t.Context(), "pool"))
			for must(nodes.Load(t.Context(), id)).Height > 0 {
				id = must(nodes.Load(t.Context(), id)).Links[0].ID
			}
			for _, e := range must(nodes.Load(t.Context(), id)).Entries {
				all["pool/"+e.Name] = ""
			}
			return holed{reader, id}
		}, plan.DamagedFiles)
		if !slices.Equal(done.LostFiles, []control.Path{"pool/"}) || all["pool/999"] == "" {
			t.Errorf("it lost %q", done.LostFiles)
		}
		r.wantFiles(done.Version, all)
	})
}

func TestABackupThatHasLostItsCatalogSaysWhatItHad(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		r.Publish(files{"f": "1"})
		r.update(r.Publish(files{"f": "2"}))
		must(0, os.Remove(must(filepath.Glob(filepath.Join(r.dir, dataDirName, "*catalog")))[0]))
		must(0, r.read(func(reader *Reader) error {
			held, err := reader.Holdings(t.Context())
			if !slices.Equal(held.Rootless, []uint64{1}) || len(held.Roots) != 1 {
				t.Errorf("it has lost the roots of %v", held.Rootless)
			}
			return err
		}))
	})
}

func TestARestoreKeepsPrefixesAndClaimsNoPath(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		const latin1 = "caf\xe9"
		r.Grant(credential.Publisher, "docs", latin1)
		r.update(r.Publish(files{"f": "1"}))
		r.restore()
		if keys := must(r.Admin.Suspended(t.Context())); !slices.Equal(keys[0].Prefixes, []control.Path{latin1}) {
			t.Errorf("the prefixes are %q", keys[0].Prefixes)
		}
		page := must(control.SearchRecord.Do(t.Context(), r.Client(r.AdminKey), control.RecordQuery{Path: "f"}))
		if len(page.Acts) != 1 || page.Acts[0].Version != 1 {
			t.Errorf("these touched the file: %+v", page.Acts)
		}
	})
}

func TestACopyWhoseHeadWasLeftOldIsRead(t *testing.T) {
	simulate(t, 1, func(_ *testing.T, r *rig) {
		r.update(r.Publish(files{"f": "1"}))
		head := filepath.Join(r.dir, headName)
		old := must(os.ReadFile(head))
		time.Sleep(time.Second)
		r.update(r.Publish(files{"f": "2"}))
		must(0, os.WriteFile(head, old, 0o600))
		r.wantFiles(r.restore().Version, files{"f": "2"})
	})
}

func TestARotationDoesNotLetAnOldDiskReplaceIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, r *rig) {
		node, snapshot := r.Nodes[0], t.TempDir()
		version := r.Publish(files{"f": "1"})
		node.Shutdown()
		must(0, os.CopyFS(snapshot, os.DirFS(node.Dir)))
		node.Start()
		r.Grant(credential.Publisher, "builder")
		r.update(version)
		node.Reboot()
		must(0, errors.Join(os.RemoveAll(node.Dir), os.CopyFS(node.Dir, os.DirFS(snapshot))))
		node.PassAsSnapshot()
		node.Start()
		must(r.Admin.Rotate(t.Context(), r.RootKey))
		if err := r.try(); !strings.Contains(fmt.Sprint(err), "origin has lost") {
			t.Errorf("the run gave %v", err)
		}
	})
}

func TestAnotherHistoryShowsInRootsAndRevisions(t *testing.T) {
	one, other := checkpoint.Version{Number: 1, Root: object.Sum(nil)}, checkpoint.Version{Number: 1}
	stages := state.Stages{Open: []state.Stage{{Revisions: []state.Revision{{Number: 1}}}}}
	simulate(t, 1, func(t *testing.T, r *rig) {
		r.Publish(files{"f": "1"})
		origin := must(openInventory(r.Repo, must(r.options.Origin.Inventory(t.Context()))))
		origin.says.Versions = []checkpoint.Version{one}
		if origin.lacksSomeOf([]checkpoint.Version{one}, state.Stages{}) ||
			!origin.lacksSomeOf([]checkpoint.Version{other}, state.Stages{}) || !origin.lacksSomeOf([]checkpoint.Version{one}, stages) {
			t.Error("it can't tell the histories apart")
		}
	})
}

func TestABadBitInTheBackupsIndexCostsNothing(t *testing.T) {
	for _, runsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("runsAgain=", runsAgain), func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, r *rig) {
				all := files{}
				for i := range 300 {
					all[fmt.Sprint("f", i)] = fmt.Sprint("package ", i)
				}
				version := r.Publish(all)
				r.update(version)
				rotten := rotIndex(t, r.dir, object.Sum([]byte(all["f7"])))
				if runsAgain {
					r.update(version)
					if _, err := os.Stat(rotten); err == nil {
						t.Error("the next run kept the damaged index")
					}
				}
				r.wantFiles(r.restore().Version, all)
			})
		})
	}
}

// rotIndex flips a bit of an object's entry, and returns the file that has it.
func rotIndex(t *testing.T, dir string, id object.ID) string {
	for _, name := range must(filepath.Glob(filepath.Join(dir, dataDirName, "*.run"))) {
		data := must(os.ReadFile(name))
		if at := bytes.Index(data, id[:8]); at >= 0 {
			data[at] ^= 1
			must(0, os.WriteFile(name, data, 0o600))
			return name
		}
	}
	t.Fatal("the index lacks the object")
	return ""
}

func TestUnlistingsAndTheFleetsRecordsComeBack(t *testing.T) {
	for role, contact := range map[credential.Role]string{credential.Admin: "ops@example.org", credential.Auditor: ""} {
		simulate(t, 1, func(t *testing.T, r *rig) {
			version := r.Publish(files{"index": "1"})
			for _, name := range []string{"oslo", "bergen"} {
				report := fleet.Report{Version: 1, Profile: fleet.Profile{Sponsor: "Uni", Contact: "ops@example.org"}, Running: time.Hour, Sent: 1000, Leaving: true}
				must(r.Client(r.Grant(credential.Mirror, name)).CheckIn(t.Context(), report))
			}
			if err := r.Admin.SetListing(t.Context(), control.Listing{Names: []string{"oslo"}, Unlisted: true}); err != nil {
				t.Fatal(err)
			}
			if role != credential.Admin {
				r.options.Origin = r.Client(r.Grant(role, "backups"))
			}
			r.update(version)
			r.restore("silent-mirrors")
			time.Sleep(2 * time.Minute) // for which a new leader waits for mirrors before it calls them silent

			var view fleet.View
			if err := r.Leader().Reader().Fleet(t.Context(), &view); err != nil || len(view.Everyone()) != 2 {
				t.Fatalf("the fleet is %+v, %v", view, err)
			}
			records := must(r.Admin.Records(t.Context()))
			for _, m := range view.Everyone() {
				if want := (fleet.Profile{Sponsor: "Uni", Contact: contact}); (m.Unlisted != "") != (m.Name == "oslo") || m.Sent != 1000 || records[m.Name].Profile != want {
					t.Errorf("from the %s's backup: %+v, and %+v", role, m, records[m.Name])
				}
			}
		})
	}
}
