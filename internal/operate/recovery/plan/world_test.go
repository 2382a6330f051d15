package plan_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

var admin = credential.Identity{Role: credential.Admin, Name: "admin"}

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

// A world runs real origin states, and keeps the truth about all that they do.
type world struct {
	rootKey trust.Signer
	first   *trust.Chain
	serial  int

	roots         map[object.ID]trust.SignedRoot // by ID
	recoveredFrom map[object.ID]object.ID        // the content of each recovery's first version
	uncommitted   map[object.ID]bool
	landedAs      map[string]object.ID // by --id
	keys          []credential.Identity
	lifted        map[object.ID]bool // by file

	// These are of stages' revisions, by their requests' IDs.
	landedIn map[string][]object.ID
	dropped  map[string]bool
	// doubtedStages says that an operator has kept stages whose history was unknown.
	doubtedStages bool
}

// An origin is one history.
type origin struct {
	*world
	*state.State
}

// newKey returns the same keys in each run, so that a seed gives the same hashes.
func (w *world) newKey() (secret string, signer trust.Signer) {
	w.serial++
	seed := object.Sum(fmt.Append(nil, w.serial))
	secret, _, _ = note.GenerateKey(bytes.NewReader(seed[:]), fmt.Sprint("key", w.serial))
	return secret, must(trust.NewSigner(secret))
}

func (w *world) unique(kind string) string {
	w.serial++
	return fmt.Sprint(kind, w.serial)
}

// newOrigin founds an origin of this release, or one that signs no checkpoints.
func newOrigin(checkpoints bool) origin {
	w := &world{
		recoveredFrom: map[object.ID]object.ID{}, roots: map[object.ID]trust.SignedRoot{}, uncommitted: map[object.ID]bool{},
		landedAs: map[string]object.ID{}, lifted: map[object.ID]bool{}, landedIn: map[string][]object.ID{}, dropped: map[string]bool{},
	}
	_, w.rootKey = w.newKey()
	secret, online := w.newKey()
	w.first = must(must(trust.NewChain("test", w.rootKey.Public())).Extend(must(w.rootKey.SignKeyList(trust.FirstKeyList("test", online.Public())))))
	o := origin{w, state.New(w.first)}
	o.do(state.Command{Found: secret})
	if checkpoints {
		o.do(state.Command{Raise: state.NewestVersion})
	}
	return o
}

func (o origin) do(c state.Command) {
	c.By = admin
	must(0, o.Apply(c).Err)
}

func (o origin) clone() origin {
	return origin{o.world, must(state.Restore(o.first, must(o.Snapshot())))}
}

// empty is a node that has lost its disk.
func (o origin) empty() origin { return origin{o.world, state.New(o.first)} }

// publish makes a version with an id of its own.
func (o origin) publish() origin {
	id := o.unique("job")
	next := &state.Draft{Tree: object.Sum([]byte(id)), Stamp: o.Head().Stamp + 1, Retention: time.Hour, Message: id}
	o.do(state.Command{Publish: &state.Publish{ID: o.NewRequestID(), Name: id, Head: o.Head().Version, Takedowns: o.Takedowns().Serial, Next: next}})
	o.roots[o.Head().ID()] = o.Head()
	o.landedAs[id] = o.Head().ID()
	return o
}

func (o origin) expire() {
	o.do(state.Command{Tick: &state.Tick{Since: o.Ticks, Elapsed: 2 * time.Hour}})
}

// runAt gives the origin a command at a time.
func (o origin) runAt(now time.Time) {
	o.do(state.Command{Time: now, Tick: &state.Tick{Since: o.Ticks}})
}

func (o origin) grant(role credential.Role) credential.Identity {
	key := credential.Identity{Role: role, Name: o.unique(string(role)), Key: o.unique("key")}
	o.do(state.Command{Grant: &control.Grant{Name: key.Name, Role: role, Key: key.Key}})
	o.keys = append(o.keys, key)
	return key
}

func (o origin) takeDown() object.ID {
	file := object.Sum([]byte(o.unique("file")))
	o.do(state.Command{Takedown: &state.Takedown{Order: trust.Order{File: file, Reason: "bad", Objects: []object.ID{file}}, Head: o.Head().Version}})
	return file
}

func (o origin) lift(id uint64) {
	o.do(state.Command{Lift: id})
	o.lifted[o.Takedowns().Orders[id-1].File] = true
}

func (o origin) rotate() origin { return o.rotateFor(control.Rotation{}) }

func (o origin) rotateFor(r control.Rotation) origin {
	secret, next := o.newKey()
	r.Secret, r.Head = secret, o.Head().Version
	r.List = must(o.rootKey.SignKeyList(o.Chain().Latest().Rotate(next.Public(), r.Head)))
	o.do(state.Command{Rotate: &r})
	return o
}

// descends reports whether a version is another, or really comes from it.
func (w *world) descends(later trust.SignedRoot, earlier object.ID) bool {
	for ; later.Version > 0; later = w.roots[cmp.Or(w.recoveredFrom[later.ID()], later.Parent)] {
		if later.ID() == earlier {
			return true
		}
	}
	return false
}

// A scene is the evidence after a disaster, and the operator's answers so far.
type scene struct {
	plan.Evidence
	plan.Choices
	log origin
}

// onBackup is a recovery on a copy of a folder, whose log is all committed.
func onBackup(log origin) *scene { return withTail(log, log) }

// onOwnDisks is a recovery with a majority's logs, which don't seem to be copies.
func onOwnDisks(log origin) *scene {
	s := onBackup(log)
	s.Log.Elected, s.Log.Complete = true, true
	return s
}

// withTail is a recovery on a minority's log, whose entries after committed aren't marked as such.
func withTail(committed, end origin) *scene {
	s := &scene{log: end.clone()}
	s.Now = time.Unix(1_000_000, 0)
	s.Incomplete = map[object.ID]plan.Damage{}
	s.Keys = plan.Keys{Announced: committed.Chain(), Sign: end.rootKey.SignKeyList}
	s.Log = plan.Log{Committed: must(plan.StateOf(1, committed.State)), Ends: []plan.LogState{must(plan.StateOf(2, end.State))}}
	s.Roots = committed.Roots()
	return s
}

// withOldMirror adds a mirror of release 0.5.0 that has some of an origin's versions.
func (s *scene) withOldMirror(of origin, versions ...uint64) *scene {
	s.Servers = append(s.Servers, plan.Server{Name: of.unique("http://mirror"), Answered: true})
	if of.Chain().Seq() > s.Keys.Announced.Seq() {
		s.Keys.Announced = of.Chain()
	}
	for root := of.Head(); root.Version > 0; root = of.roots[root.Parent] {
		if slices.Contains(versions, root.Version) {
			s.Roots = append(s.Roots, root)
		}
	}
	s.Orders = append(s.Orders, plan.OrdersNote{Note: of.TakedownsNote().Note})
	return s
}

// withMirror adds a mirror that has an origin's checkpoint, and some of its versions.
func (s *scene) withMirror(of origin, versions ...uint64) *scene {
	if of.Checkpoint() != nil {
		account := must(plan.AccountOf(of.Checkpoint()))
		account.OnMirror = true
		s.Accounts = append(s.Accounts, account)
	}
	return s.withOldMirror(of, versions...)
}

// withBackup adds what slipway backup wrote of an origin.
func (s *scene) withBackup(of origin) *scene {
	account := must(plan.AccountOf(of.Checkpoint()))
	account.Unmirrored = new(of.Unmirrored())
	s.Accounts = append(s.Accounts, account)
	s.Roots = append(s.Roots, of.Roots()...)
	return s
}

// withListsOf notes an origin's key lists beside the root key.
func (s *scene) withListsOf(o origin) *scene {
	s.Keys.Remembered.Lists = state.Lists(o.Chain())
	return s
}

// with adds flags and their values.
func (s *scene) with(flags ...string) *scene {
	for pair := range slices.Chunk(flags, 2) {
		switch value := pair[len(pair)-1]; pair[0] {
		case "--without":
			s.Without = append(s.Without, value)
		case "--up-to":
			s.UpTo = must(strconv.ParseUint(value, 10, 64))
		case "--abandon-list":
			s.AbandonList = must(strconv.ParseUint(value, 10, 64))
		case "--adopt":
			s.Adopt = value
		case "--keep-takedown":
			s.KeepOrders = append(s.KeepOrders, value)
		case "--drop-takedown":
			s.DropOrders = append(s.DropOrders, value)
		case "--trust-checkpoints":
			s.TrustCheckpoints = true
		case "--stolen":
			s.Stolen = true
		default:
			panic(pair)
		}
	}
	return s
}

func (s *scene) decide() (plan.Plan, plan.Questions, error) {
	p, err := plan.Decide(s.Evidence, s.Choices)
	if questions, asked := errors.AsType[plan.Questions](err); asked {
		return p, questions, nil
	}
	return p, nil, err
}

// execute returns the origin that a plan makes.
func (s *scene) execute(p plan.Plan) origin {
	o := s.log.clone()
	chain := p.Rekey.Chain
	for !p.Rekey.Suffices(chain.Latest()) {
		secret, online := o.newKey()
		chain = must(chain.Extend(must(o.rootKey.SignKeyList(p.Rekey.Next(chain.Latest(), online.Public())))))
		p.Secret = secret
	}
	p.Lists, p.Retention = state.Lists(chain), time.Hour
	o.do(state.Command{Recover: &p.Recover, Time: p.Time})
	return o
}

// fateOf returns what a job that is run again with its id is told.
func (o origin) fateOf(id string) state.Fate {
	result, known := o.Decision(admin, o.NewRequestID(), id)
	switch {
	case !known:
		return state.Dropped
	case result.Landed:
		return state.Included
	}
	return state.Unknown
}

func (o origin) admits(key credential.Identity) bool {
	_, err := o.Authorize(key, control.MayConnect)
	return err == nil
}
