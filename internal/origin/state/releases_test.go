package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// Each file in testdata is a log with every kind of command, and what one release made of each.
// Nodes sign their checkpoints again at each replay, so a later release that made anything else of
// them would look forked to its own mirrors. Add one for each cluster version, and never rewrite one:
//
//	go test ./internal/origin/state -run TestRecordThisRelease -release 0.9.0
var release = flag.String("release", "", "record what this code makes of a log, as testdata/`NAME`.json")

type recordedLog struct {
	RootKey   string
	FirstList []byte
	Entries   []recordedEntry
}

type recordedEntry struct {
	Command json.RawMessage
	Effect  effect
}

type effect struct{ Checkpoint, Snapshot string }

func effectOf(t failer, s *State) effect {
	snapshot, err := s.Snapshot()
	check(t, err)
	return effect{fmt.Sprintf("%x", sha256.Sum256(s.checkpoint.Encode(0))), fmt.Sprintf("%x", sha256.Sum256(snapshot))}
}

func TestTheLogOfAnEarlierReleaseKeepsItsEffect(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("there are no logs: %v", err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		check(t, err)
		var log recordedLog
		check(t, json.Unmarshal(data, &log))
		chain, err := trust.NewChain("repo", log.RootKey)
		check(t, err)
		chain, err = chain.Extend(log.FirstList)
		check(t, err)

		running, restarted := New(chain), &fixture{State: New(chain), t: t, first: chain}
		for i, entry := range log.Entries {
			for _, s := range []*State{running, restarted.State} {
				c, err := DecodeCommand(entry.Command)
				check(t, err)
				s.ApplyAt(uint64(i+1), c)
				if got := effectOf(t, s); got != entry.Effect {
					t.Fatalf("%s: entry %d gives %+v, not %+v; a new effect must wait for a new cluster version\n%s", path, i+1, got, entry.Effect, entry.Command)
				}
			}
			restarted = restarted.restored()
		}
	}
}

// A recorder applies commands and notes their effects.
type recorder struct {
	*fixture
	log  recordedLog
	now  time.Time
	used map[string]bool // fields of Command
}

func (r *recorder) try(c Command) Result {
	r.now = r.now.Add(time.Second)
	c.Time = r.now
	data, err := c.Encode()
	check(r.t, err)
	c, err = DecodeCommand(data)
	check(r.t, err)
	for field, value := range reflect.ValueOf(c).Fields() {
		r.used[field.Name] = r.used[field.Name] || !value.IsZero()
	}
	result := r.ApplyAt(uint64(len(r.log.Entries)+1), c)
	r.log.Entries = append(r.log.Entries, recordedEntry{data, effectOf(r.t, r.State)})
	return result
}

func (r *recorder) add(c Command) {
	r.t.Helper()
	check(r.t, r.try(c).Err)
}

func (r *recorder) addRevision(name string, by credential.Identity, id string) control.StageRevision {
	stage, request := r.Staged.Find(name), r.NewRequestID()
	r.add(Command{Staging: &Staging{
		Stage: name, Last: stage.Last, From: stage.Tree, Takedowns: r.takedowns.Serial,
		To: StageTrees{Tree: object.Sum([]byte(request)), Content: object.Sum([]byte(request + "content"))},
		Additions: []Addition{
			{By: by, ID: request, Name: id, Message: "staged", Made: true, Size: 10, Counts: Counts{1, 2, 3}},
			{By: by, ID: r.NewRequestID(), Name: id + " again"},
			{By: by, ID: r.NewRequestID(), Refusal: &control.Failure{Kind: "conflict", Message: "conflict"}},
		},
	}})
	return control.StageRevision{Name: name, Revision: r.Staged.Find(name).Last}
}

func (r *recorder) addGrant(g control.Grant) credential.Identity {
	g.Key = "key of " + g.Name
	r.add(Command{By: admin, Grant: &g})
	return credential.Identity{Role: g.Role, Name: g.Name, Key: g.Key}
}

func (r *recorder) addTakedown(content string) {
	order := trust.Order{File: object.Sum([]byte(content)), Reason: "unsafe"}
	r.add(Command{By: admin, Takedown: &Takedown{Order: order, Path: "bad", Head: r.Head().Version}})
}

// addJob has a job stage a revision with a key that then expires.
func (r *recorder) addJob(day string) {
	maker := r.addGrant(control.Grant{Name: day + "-ci", Role: credential.Publisher})
	job := control.Grant{Name: maker.Name + "/job", Role: credential.Publisher, Key: object.Sum([]byte(day + " job")).String(), TTL: 60}
	r.add(Command{By: maker, Grant: &job})
	r.addRevision(day+"-farm", credential.Identity{Role: job.Role, Name: job.Name, Key: job.Key, Maker: maker.Key}, day+"-built")
}

// addRerun has a job publish, run again under another key, and be reverted.
func (r *recorder) addRerun(day string) {
	maker := r.addGrant(control.Grant{Name: day + "-runner", Role: credential.Publisher})
	var jobs []credential.Identity
	for _, name := range []string{"/first", "/second"} {
		job := control.Grant{Name: maker.Name + name, Role: credential.Publisher, Key: object.Sum([]byte(day + name)).String(), TTL: 60}
		r.add(Command{By: maker, Grant: &job, GrantSeen: new(r.Lapses)})
		jobs = append(jobs, credential.Identity{Role: job.Role, Name: job.Name, Key: job.Key, Maker: maker.Key})
	}
	name := day + "-nightly"
	shared := r.SharedName(jobs[0], name, []byte("paths"))
	first := r.change(jobs[0], name)
	first.Publish.Digest, _ = r.RequestDigests(jobs[0], []byte(day))
	first.Publish.Shared, first.MidStep = shared, true
	r.add(first)
	r.add(Command{EndStep: true})
	r.add(Command{By: jobs[1], Second: &Second{ID: r.NewRequestID(), Name: name, Shared: shared}})
	revert := r.change(admin, "")
	revert.Publish.Undoes = fmt.Sprint("of ", r.Head().Version)
	r.add(revert)
}

func (r *recorder) addCache(day string) {
	cache := r.addGrant(control.Grant{Name: day + "-cache", Role: credential.Mirror})
	r.add(Command{By: cache, MarkCache: new(true)})
	r.add(Command{By: admin, Listing: &control.Listing{Names: []string{cache.Name}, Unlisted: true}})
}

// addDay adds the commands of ordinary use, with names that begin with day.
func (r *recorder) addDay(day string) {
	limited := r.addGrant(control.Grant{Name: day + "-limited", Role: credential.Publisher, Prefixes: []control.Path{"a"}, AddOnly: true})
	registrar := r.addGrant(control.Grant{Name: day + "-registrar", Role: credential.Registrar})
	r.addGrant(control.Grant{Name: day + "-brief", Role: credential.Publisher, TTL: 5})
	r.add(Command{By: registrar, Grant: &control.Grant{Name: day + "-mirror", Role: credential.Mirror, Key: object.Sum([]byte(day)).String()}})

	named, unchanged, refused := r.change(admin, day), r.change(limited, day), r.change(limited, "")
	unchanged.Publish.Next = nil
	refused.Publish.Refusal = &control.Failure{Kind: "conflict", Message: "conflict"}
	r.add(GroupOf([]Verdict{{limited, *unchanged.Publish}, {limited, *refused.Publish}, {admin, *named.Publish}}))
	r.add(r.change(admin, day))
	revert := r.change(admin, "")
	revert.Publish.Undoes = fmt.Sprint(r.Head().Version)
	r.add(Command{By: admin, Renew: revert.Publish.ID})
	r.add(revert)
	r.add(Command{By: admin, Settle: revert.Publish.ID})
	r.add(Command{By: admin, Settle: r.NewRequestID()})

	r.add(Command{By: admin, Tag: &control.Tagging{Name: day + "-kept", Version: r.Head().Version}})
	r.add(Command{By: admin, Tag: &control.Tagging{Name: day + "-deleted", Version: r.Head().Version - 1}})
	r.add(Command{By: admin, Tag: &control.Tagging{Name: day + "-deleted", Delete: true}})

	first := r.addRevision(day+"-part", admin, day+"-landed")
	last := r.addRevision(day+"-part", limited, day+"-waiting")
	r.add(Command{By: admin, Spread: &last})
	landing := r.change(admin, day+"-landing")
	landing.Publish.Landing = &Landing{StageRevision: first, Count: 1}
	r.add(landing)
	last = r.addRevision(day+"-part", admin, day+"-later")
	r.addRevision(day+"-secret", admin, day+"-secret")
	dropped := r.addRevision(day+"-dropped", admin, day+"-dropped")
	r.add(Command{By: admin, Drop: &control.StageDrop{Name: dropped.Name, Through: dropped.Revision}})
	r.add(Command{By: admin, Revoke: limited.Name})
	r.try(r.change(limited, ""))
	r.add(Command{By: admin, Drop: &control.StageDrop{Name: last.Name, Through: last.Revision, OnlyRevoked: true}, DropCheck: &DropCheck{Left: 1, EndsSpreading: true}})
	r.try(Command{By: admin, Drop: &control.StageDrop{Name: first.Name, Through: first.Revision}}) // which has landed

	r.add(Command{By: admin, OpenStage: &OpenName{Name: day + "-farm"}})
	r.addJob(day)
	r.addRerun(day)
	r.addCache(day)
	r.add(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"*." + day}, Head: r.Head().Version}})
	deletion := r.change(admin, "")
	deletion.Publish.Next.Tombstones = []checkpoint.Tombstone{{Path: checkpoint.HashPath("a." + day), Sum: object.Sum([]byte(day))}}
	deletion.Publish.Next.SuiteDates = []checkpoint.SuiteDate{{Folder: checkpoint.HashPath("dists/stable"), Unix: r.now.Unix()}}
	deletion.Publish.Next.Paths = []control.Path{control.Path("a." + day)}
	r.add(deletion)
	large := r.change(admin, "")
	large.Publish.Next.List = object.Sum([]byte(day + " paths"))
	r.add(large)

	r.addTakedown(day + " malware")
	owner := newWarrantor(credential.Admin, admin.Name)
	r.add(owner.countersign(checkpoint.OrderSubject(r.takedowns.Orders[len(r.takedowns.Orders)-1])))
	r.add(Command{Settled: new(owner.sign(object.Sum([]byte(day))))})
	r.add(Command{OrderedPaths: []OrderedPath{{control.Path(day), object.Sum([]byte(day + " malware"))}}})
	r.addTakedown(day + " mistake")
	r.add(Command{By: admin, Lift: uint64(len(r.takedowns.Orders))})
	r.add(Command{Restore: &Restoration{Order: uint64(len(r.takedowns.Orders)), Version: r.Head().Version}})
	unsure := r.change(admin, "")
	unsure.Slack = time.Minute
	r.add(unsure)
	r.add(Command{Redate: []checkpoint.Date{{Version: r.Head().Version, Unix: r.now.Unix() + 1}}})
	r.add(Command{DateList: r.now})
	r.add(Command{Archive: &Archive{Tree: object.Sum([]byte(day)), Segment: r.Record.Segments + 1, Through: uint64(len(r.log.Entries) - 3), NewVolume: day == "second"}})
	r.add(r.tick(40*time.Minute, r.Head().Version-1))
	r.add(r.tick(40 * time.Minute))
}

// addRecovery recovers the origin, and then has it hear of a checkpoint that the recovery missed.
func (r *recorder) addRecovery() {
	lost := &recorder{fixture: r.restored(), now: r.now, used: map[string]bool{}}
	lost.addDay("lost")
	r.add(Command{Witness: lost.Head().Note})

	head, contents := r.Head(), r.contents()
	secret, key := newKey(r.t)
	list, err := r.root.SignKeyList(r.chain.Latest().Recover(key.Public(), head.Version))
	check(r.t, err)
	recovery := Recover{
		Version: NewestVersion, Lists: [][]byte{list}, Secret: secret, Retention: time.Hour, Content: head, Stamp: r.now.Unix(), Certain: head.Version,
		Descent: Descent{Through: head.Version - 2, DroppedFrom: head.Version}, IDs: contents.IDs[:2],
		Takedowns: r.takedowns.Orders, Grants: contents.Grants, Unmirrored: r.Unmirrored(),
		Checkpoint: Restart{Cluster: r.Cluster, Tags: contents.Tags, HeedsFrom: r.chain.Seq(), Endings: contents.Endings, Paths: contents.Paths, Warrants: contents.Warrants},
	}
	for _, root := range r.roots {
		recovery.Retained = append(recovery.Retained, root.Version)
	}
	r.add(Command{Recover: &recovery})
	for _, c := range r.lateCommands(lost.fixture) {
		if c.Takedown != nil {
			c.Takedown.Head = r.Head().Version
		}
		r.add(c)
	}
	missed := lost.contents()
	for _, c := range slices.Concat(r.LatePaths(missed.Paths), r.MissedIDs(missed.IDs), r.LateEnds(LateEnds{missed.Endings, missed.Reverted})) {
		r.add(c)
	}
	stage := r.Staged.Open[0]
	r.add(Command{By: admin, ResumeStage: &control.StageRevision{Name: stage.Name, Revision: stage.Last}})
}

func TestRecordThisRelease(t *testing.T) {
	if *release == "" {
		t.Skip("give -release NAME")
	}
	f := newFixture(t)
	secret := f.Secret
	f.State = New(f.first)
	r := &recorder{fixture: f, now: time.Unix(1_700_000_000, 0).UTC(), used: map[string]bool{}}
	r.log = recordedLog{RootKey: f.root.Public(), FirstList: Lists(f.first)[0]}

	r.add(Command{Found: secret})
	r.add(r.change(admin, "before checkpoints"))
	r.add(Command{Upgrade: true})
	r.add(Command{Acts: []Entry{{Index: 1, Act: control.Act{By: admin.Name, Action: control.Tagged}}}})
	r.add(Command{Raise: NewestVersion})
	r.add(Command{Cluster: &checkpoint.Cluster{Name: "cluster", Members: []checkpoint.Member{{ID: 1, Address: "origin:7000"}}}})
	r.addDay("first")
	r.add(r.rotation(r.Head().Version))
	r.addDay("second")
	r.addRecovery()
	r.addDay("third")
	for field, used := range r.used {
		if !used {
			t.Fatalf("no command has %s", field)
		}
	}
	data, err := json.Marshal(r.log)
	check(t, err)
	data = bytes.ReplaceAll(data, []byte(`{"Command":`), []byte("\n"+`{"Command":`))
	check(t, os.WriteFile("testdata/"+*release+".json", append(data, '\n'), 0o644))
}
