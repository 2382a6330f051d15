//go:build !race

// These make tens of thousands of calls, which take the race detector minutes.

package origin_test

import (
	"cmp"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnIDGivesItsVersionLongAfterTheLogHasForgottenIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		job := change{Request: request{Name: "build-7", Overwrite: true}, Files: files{"f": "one"}}
		client := c.Client(c.Grant(credential.Publisher, "ci"))
		first := testrepo.Must(job.Send(t.Context(), client))
		testrepo.Must(job.Send(t.Context(), c.Client(c.Grant(credential.Publisher, "other"))))
		for i := range 3 {
			testrepo.Must(change{Request: request{Name: fmt.Sprint("build-", i), Overwrite: true}, Files: files{"f": fmt.Sprint(i)}}.Send(t.Context(), client))
		}
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests)
		again, err := job.Send(t.Context(), client)
		if err != nil || again.Version != first.Version || !again.Repeated {
			t.Errorf("got %+v, %v", again, err)
		}
	})
}

func TestAnOldIDGivesItsOutcomeFromTheIndex(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 1, Retention: 10 * time.Second}, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		made := change{Request: request{Name: "build-6", Overwrite: true}, Files: files{"f": "one"}}
		unchanged := change{Request: request{Name: "build-7", Overwrite: true}, Files: made.Files}
		testrepo.Must(made.Send(t.Context(), client))
		testrepo.Must(unchanged.Send(t.Context(), client))
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests)
		for _, when := range []string{"in the state", "in the index"} {
			for job, wantMade := range map[*change]bool{&made: true, &unchanged: false} {
				got, err := job.Send(t.Context(), client)
				if err != nil || got.Version != 1 || !got.Repeated || got.Made != wantMade {
					t.Errorf("%s, %s gives %+v, %v", when, job.Name, got, err)
				}
				named := testrepo.Must(client.BeginNamed(t.Context(), job.Name)).Named
				if named == nil || named.Version != 1 || named.Made != wantMade {
					t.Errorf("%s, the ticket for %s has %+v", when, job.Name, named)
				}
			}
			for range 2 { // the second version expires, so a segment is written
				c.Publish(files{"g": when + time.Now().String()})
				time.Sleep(time.Minute)
			}
			c.Nodes[0].Stop()
			c.Nodes[0].Start()
		}
	})
}

func TestARequestThatIsKeptOpenLandsHoweverManyOvertakeIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.Grant(credential.Publisher, "slow"))
		kept, left := begin(t, client), begin(t, client)
		go client.KeepOpen(t.Context(), kept)
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests/3)
		time.Sleep(10 * time.Second)
		settleMany(t.Context(), c, c.AdminKey, state.MaxRequests*3/4)
		_, err := change{Request: request{ID: left}, Files: files{"f": "one"}}.Send(t.Context(), client)
		wantError(t, err, control.ErrForgotten)
		_, err = change{Request: request{ID: kept}, Files: files{"f": "one"}}.Send(t.Context(), client)
		check(t, err)
	})
}

func TestARequestThatIsKeptOpenKeepsItsUpload(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		for _, kept := range []bool{false, true} {
			slow := change{Request: request{ID: begin(t, client)}, Files: files{"f": noise(1, 900_000)}}
			records, changes, err := slow.Build()
			check(t, cmp.Or(err, client.Upload(t.Context(), slow.ID, records)))
			if kept {
				go client.KeepOpen(t.Context(), slow.ID)
			}
			time.Sleep(10 * time.Minute) // as for a --check
			if _, err := client.Publish(t.Context(), slow.Request, testcluster.Sequence(changes)); kept != (err == nil) {
				t.Errorf("kept open: %v; the publish gave %v", kept, err)
			}
		}
	})
}

func TestAJobIsKnownAgainByItsIDAndItsPaths(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
		defer maker.Close()
		// run also returns the version that the key would revert by its id.
		run := func(job, prefix string, content files) (_ control.Outcome, own uint64) {
			key := t.TempDir() + "/key"
			check(t, maker.Grant(t.Context(), credential.Publisher, job, admin.Limits{Prefixes: []string{prefix}, TTL: new(time.Minute)}, key))
			defer time.Sleep(2 * time.Minute)
			outcome := testrepo.Must(change{Request: request{Name: "build-7", TakesRebuilt: true}, Files: content}.Send(t.Context(), c.Client(key)))
			return outcome, cmp.Or(testrepo.Must(c.Client(key).BeginNamed(t.Context(), "build-7")).Named, new(control.Outcome)).Version
		}
		for _, arch := range []string{"arm", "x86"} { // siblings, with one id and the same prefixes
			path := "pool/" + arch + "/bad"
			first, own := run(arch, "pool", files{path: "bad"})
			if first.Repeated || own != first.Version {
				t.Fatalf("%s got version %d, and would revert %d", arch, first.Version, own)
			}
			testrepo.Must(change{Request: request{Revert: first.Version}}.Send(t.Context(), c.Client(c.AdminKey)))
			for _, rerun := range []struct {
				job, prefix, content string
				own                  uint64
			}{{arch, "pool/" + arch, "bad", own}, {arch + "-2", "pool/" + arch, "bad", own}, {arch + "-3", "pool", "rebuilt", 0}} {
				if again, own := run(rerun.job, rerun.prefix, files{path: rerun.content}); !again.Repeated || again.Version != first.Version || own != rerun.own {
					t.Errorf("%s got version %d, and would revert %d", rerun.job, again.Version, own)
				}
			}
			key := t.TempDir() + "/key"
			check(t, maker.Grant(t.Context(), credential.Publisher, arch+"-4", admin.Limits{TTL: new(time.Minute)}, key))
			_, err := change{Request: request{Name: "build-7"}, Files: files{path: "rebuilt", "pool/a-new.log": "log"}}.Send(t.Context(), c.Client(key))
			wantRefusal(t, err, "which was reverted")
		}
	})
}

func TestARerunUndoesNoRevertHoweverItChangesTheFile(t *testing.T) {
	for name, job := range map[string]func(run string) (staged, last change){
		"deleted": func(string) (_, last change) {
			return change{}, change{Delete: []string{"site/index.html"}, Files: files{}}
		},
		"its folder": func(string) (_, last change) {
			return change{}, change{Request: request{Scope: "site", Sync: true, AllowMassDelete: true}, Files: files{}}
		},
		"a page": func(run string) (_, last change) { return change{}, change{Files: files{"site/index.html": run}} },
		"a page beside a zipped log": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/index.html": run, "logs/" + run + "-1.tar.gz": "log"}}
		},
		"or the same beside an artifact": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/index.html": "bad", run + "-1.zip": "results"}}
		},
		"or a package": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/index.html": "bad", run + "_1.deb": run}}
		},
		"another page beside an artifact": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/index.html": run, run + "-1.zip": "results"}}
		},
		"or beside a package": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/index.html": run, "site/" + run + "-1-py3-none-any.whl": run}}
		},
		"a list of sources": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/sources.list": run, run + "_1.deb": run}}
		},
		"a database": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/geoip.db": run, run + "_1.deb": run}}
		},
		"a script": func(run string) (_, last change) {
			return change{}, change{Files: files{"site/checksum.sh": run, run + "-1.zip": run}}
		},
		"a keyring": func(run string) (_, last change) { return change{}, change{Files: files{"site/keyring.gpg": run}} },
		"by a stage of its own": func(run string) (staged, last change) {
			return change{Request: request{Stage: run}, Files: files{"site/new": run}}, change{Request: request{FromStage: control.StageRevision{Name: run}}, Files: files{}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				head := c.Publish(files{"site/index.html": "good", "site/keyring.gpg": "good"})
				maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
				defer maker.Close()
				run := func(run string) (control.Outcome, error) {
					key := t.TempDir() + "/key"
					check(t, maker.Grant(t.Context(), credential.Publisher, run, admin.Limits{TTL: new(time.Hour)}, key))
					staged, last := job(run)
					if staged.Files != nil {
						testrepo.Must(staged.Send(t.Context(), c.Client(key)))
					}
					last.Name, last.Overwrite, last.Base, last.Files["site/"+run+".log"] = "build-7", true, head, "log"
					return last.Send(t.Context(), c.Client(key))
				}
				head = testrepo.Must(change{Request: request{Revert: testrepo.Must(run("first")).Version}}.Send(t.Context(), c.Client(c.AdminKey))).Version
				_, err := run("second")
				wantRefusal(t, err, "which was reverted")
			})
		})
	}
}

func TestASiblingOfARevertedJobRewritesItsPackageManagersIndexes(t *testing.T) {
	for name, repository := range map[string]struct {
		first, sibling string
		// Each job gives the first indexes its own bytes, and the second the same.
		differing, same []string
	}{
		"pacman": {"log-1-any.pkg.tar.zst", "other-1-any.pkg.tar.zst", nil, []string{"core.db.tar.gz.old"}},
		"Helm":   {"index-1.0.tgz", "other-1.0.tgz", []string{"index.yaml"}, nil},
		"opkg":   {"a_1_all.ipk", "b_1_all.ipk", []string{"Packages.manifest", "Contents-all.gz", "index.json"}, nil},
		"others": {"a-1.apk", "b-1.apk", []string{"packages.adb", "Packages.diff/Index", "simple/index.v1_json"}, nil},
		"signed": {"a-1.tgz", "b-1.tgz", []string{"SHA256SUMS.minisig", "checksums.txt.sigstore.json", "sha256sums-1.2.txt", "CHECKSUM.SHA256-BSD-1.2", "md5sums.gz"}, nil},
		"conda":  {"noarch/a-1-0.conda", "noarch/b-1-0.conda", []string{"index.html", "noarch/index.html"}, nil},
		"sdists": {"packages/a-1.0.tar.gz", "packages/b-1.0.tar.gz", []string{"simple/index.html"}, nil},
		"wheels": {"simple/a/a-1-py3-none-win32.whl", "simple/a/a-1-py3-none-linux_x86_64.whl", []string{"simple/a/index.html"}, []string{"simple/index.html"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				c.Publish(files{"index.html": "first", "noarch/repodata.json": "{}"})
				maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
				defer maker.Close()
				run := func(job, built string) (control.Outcome, error) {
					key := t.TempDir() + "/key"
					check(t, maker.Grant(t.Context(), credential.Publisher, job, admin.Limits{TTL: new(time.Hour)}, key))
					content := files{built: job, job + ".log": "log", "sha256sums.txt": job}
					for _, index := range repository.differing {
						content[index] = job
					}
					for _, index := range repository.same {
						content[index] = "the same"
					}
					return change{Request: request{Name: "build-7", Overwrite: true}, Files: content}.Send(t.Context(), c.Client(key))
				}
				testrepo.Must(change{Request: request{Revert: testrepo.Must(run("first", repository.first)).Version}}.Send(t.Context(), c.Client(c.AdminKey)))
				_, err := run("again", repository.first)
				wantRefusal(t, err, "which was reverted")
				_, err = run("sibling", repository.sibling)
				check(t, err)
			})
		})
	}
}

// Release 0.8.0 kept a job's request as it did any other key's, and so as the first run's is kept here.
func TestAJobThatRelease8TookUndoesNoRevertUnderANewKey(t *testing.T) {
	t.Parallel()
	for _, run := range []struct {
		stage      string
		recoveries int
	}{{"", 0}, {"incoming", 0}, {"incoming", 2}} {
		stage := run.stage
		testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, c *cluster) {
			c.Publish(files{"first": "version"})
			job := func(id string) change {
				return change{Request: request{Name: id, Stage: stage, Overwrite: true}, Files: files{"bad": "bad"}}
			}
			old := t.TempDir() + "/key"
			check(t, c.Admin.Grant(t.Context(), credential.Publisher, "ci/try-1", admin.Limits{}, old))
			first := testrepo.Must(job("build-7").Send(t.Context(), c.Client(old)))
			if stage != "" {
				c.Publish(files{"later": "version"})
				first = testrepo.Must(landStage(t, c.Client(c.AdminKey), *first.Staged))
			}
			testrepo.Must(change{Request: request{Revert: first.Version}}.Send(t.Context(), c.Client(c.AdminKey)))
			for range run.recoveries {
				backUpAndLose(t, c, c.Nodes[0], func() {})
				meet(c.Nodes[0])
				c.Admin = testrepo.Must(admin.Open(c.RepoFile, c.AdminKey, time.Minute))
				defer c.Admin.Close()
			}
			maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
			defer maker.Close()
			key := t.TempDir() + "/key"
			check(t, maker.Grant(t.Context(), credential.Publisher, "try-2", admin.Limits{TTL: new(time.Hour)}, key))
			_, err := job("build-7").Send(t.Context(), c.Client(key))
			wantRefusal(t, err, "which was reverted")
			_, err = job("build-8").Send(t.Context(), c.Client(key))
			check(t, err)
		})
	}
}

func TestARerunThatRacesItsRevertDoesNotUndoIt(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"first": "version"})
		maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
		defer maker.Close()
		jobs, reverter := map[string]*control.Client{}, c.Client(c.AdminKey)
		for _, job := range []string{"first", "again"} {
			key := t.TempDir() + "/key"
			check(t, maker.Grant(t.Context(), credential.Publisher, job, admin.Limits{TTL: new(time.Hour)}, key))
			jobs[job] = c.Client(key)
		}
		for _, n := range c.Nodes {
			n.Distance(5 * time.Millisecond)
		}
		for lag := range 25 {
			name := fmt.Sprint("bad-", lag)
			run := func(job string) (control.Outcome, error) {
				return change{Request: request{Name: name, Overwrite: true}, Files: files{name: name, name + "." + job: "log"}}.Send(t.Context(), jobs[job])
			}
			first := testrepo.Must(run("first"))
			var racing sync.WaitGroup
			racing.Go(func() {
				time.Sleep(time.Duration(lag) * 4 * time.Millisecond)
				_, _ = run("again") // it is refused if the revert comes first
			})
			time.Sleep(50 * time.Millisecond)
			_, err := change{Request: request{Revert: first.Version}}.Send(t.Context(), reverter)
			racing.Wait()
			check(t, err)
			if acts := actsOf(t, c, control.RecordQuery{Path: control.Path(name)}); len(acts) != 2 {
				t.Errorf("with a lag of %d: %q", lag, acts)
			}
		}
	})
}

func TestARerunWithOtherPathsAndBytesReplacesNoRevertedFile(t *testing.T) {
	const hashed = "repodata/0123456789abcdef0123456789abcdef-other.xml"
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"app": "good", "SHA256SUMS": "first", "repodata.json": "first"})
		maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci"), time.Minute))
		defer maker.Close()
		run := func(job string, content files) (control.Outcome, error) {
			key := t.TempDir() + "/key"
			check(t, maker.Grant(t.Context(), credential.Publisher, job, admin.Limits{TTL: new(time.Hour)}, key))
			content[job+".log"], content["SHA256SUMS"], content["repodata.json"] = "log", job, "the "+job
			return change{Request: request{Name: "build-7", Overwrite: true}, Files: content}.Send(t.Context(), c.Client(key))
		}
		testrepo.Must(change{Request: request{Revert: testrepo.Must(run("first", files{"app": "bad", hashed: "list"})).Version}}.Send(t.Context(), c.Client(c.AdminKey)))
		_, err := run("second", files{"app": "bad"})
		wantRefusal(t, err, "which was reverted")
		_, err = run("third", files{"app": "bad, rebuilt"})
		wantRefusal(t, err, "which was reverted")
		testrepo.Must(run("sibling", files{"app": "good", "other": "its own", hashed: "list"}))
	})
}
