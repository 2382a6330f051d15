package plan_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

var histories = flag.Uint64("histories", 1500, "how many random histories the model test runs")

// A disaster is a random history, and what is left of it.
type disaster struct {
	*scene
	*world
	random *rand.Rand
	// forked says that a second origin ran on a copy: a thief, or a backup that was started.
	forked bool
	// oldMirrors says that some have no checkpoint, so that a fork may not show.
	oldMirrors bool
	// staging says that the histories have stages, and backups of them.
	staging bool
	// plain says that nothing is amiss but the loss of the disks.
	plain bool
	// everything is each state that any origin has been in.
	everything []origin
	// earlier is the origin that an earlier recovery made, if there was one.
	earlier *origin
}

func (d *disaster) chance(percent int) bool { return d.random.IntN(100) < percent }

func pick[T any](d *disaster, from []T) T { return from[d.random.IntN(len(from))] }

func (d *disaster) step(o origin) {
	if d.staging && d.chance(60) {
		d.stepStages(o)
		return
	}
	orders := o.Takedowns().Orders
	switch n := d.random.IntN(14); {
	case n < 2:
		o.grant(pick(d, []credential.Role{credential.Publisher, credential.Mirror}))
	case n == 2 && len(o.GrantsInForce()) > 0:
		o.do(state.Command{Revoke: pick(d, o.GrantsInForce()).Name})
	case n == 3:
		o.takeDown()
	case n == 4 && len(orders) > 0:
		o.lift(pick(d, orders).ID)
	case n == 5:
		o.expire()
	default:
		o.publish()
	}
}

// run returns an origin's state after each of some steps.
func (d *disaster) run(from origin, steps int, mayRotate bool) (past []origin) {
	o := from.clone()
	for range 1 + d.random.IntN(steps) {
		if d.step(o); mayRotate && d.chance(5) {
			o.rotate()
		}
		past = append(past, o.clone())
	}
	return past
}

func newDisaster(seed uint64, staging bool) *disaster {
	d := &disaster{random: rand.New(rand.NewPCG(seed, 0)), staging: staging}
	oldOrigin := d.chance(10)
	first := newOrigin(!oldOrigin).publish()
	d.world, d.forked, d.oldMirrors = first.world, d.chance(40), oldOrigin || d.chance(15)
	past := append([]origin{first}, d.run(first, 14, true)...)
	d.everything = slices.Clone(past)
	for fork := d.forked; fork; fork = d.chance(20) {
		d.everything = append(d.everything, d.run(pick(d, d.everything), 6, false)...)
	}

	d.strike(past)
	return d
}

// again goes on from a recovery to the next disaster. Disks and mirrors from before the first may turn up in it.
func (d *disaster) again(p plan.Plan, recovered origin) *disaster {
	head := recovered.Head()
	d.roots[head.ID()], d.recoveredFrom[head.ID()] = head, p.Content.ID()
	next := &disaster{world: d.world, random: d.random, staging: d.staging, forked: d.forked, oldMirrors: d.oldMirrors, earlier: &recovered}
	past := append([]origin{recovered}, next.run(recovered, 6, true)...)
	// One with a rotation that the recovery never saw is of another chain of keys.
	old := slices.DeleteFunc([]origin{pick(d, d.everything), pick(d, d.everything)}, func(o origin) bool { return o.Chain().Seq() > p.Rekey.Chain.Seq() })
	next.everything = slices.Concat(past, past, old)
	next.strike(past)
	return next
}

// strike leaves a log and some mirrors. The origin's true states are in past.
func (d *disaster) strike(past []origin) {
	everything, newest := d.everything, past[len(past)-1]
	switch log := pick(d, everything); d.random.IntN(5) {
	case 0:
		d.scene = onBackup(log.empty())
	case 1:
		d.scene = onBackup(log)
	case 2: // which may be a snapshot
		d.scene = onOwnDisks(log)
	case 3: // a follower that hadn't heard of the last commits
		at := d.random.IntN(len(past))
		end := past[min(at+2, len(past)-1)]
		if end.Chain().Seq() > past[at].Chain().Seq() {
			end = past[at]
		}
		d.scene = withTail(past[at], end)
	case 4: // a deposed leader
		end := log.clone()
		if d.staging {
			if d.stepStages(end); end.Head().Version > log.Head().Version {
				d.uncommitted[end.Head().ID()] = true
			}
		}
		for range 1 + d.random.IntN(2) {
			d.uncommitted[end.publish().Head().ID()] = true
		}
		d.scene = withTail(log, end)
	}
	d.plain = !d.forked && !d.Log.Complete && d.earlier == nil && d.chance(60)
	d.plain = d.plain && (!d.staging || !d.oldMirrors) // those can't say what has landed
	if d.plain || d.earlier != nil {
		d.addMirror(newest)
	}
	for range d.random.IntN(4) {
		d.addMirror(pick(d, everything))
	}
	for d.staging && d.chance(50) {
		if saved := pick(d, everything); saved.Checkpoint() != nil {
			d.withBackup(saved).withOldMirror(saved) // which has its key lists
		}
	}
	if d.chance(50) {
		d.Keys.Remembered.Lists = state.Lists(newest.Chain())
	}
	if d.chance(30) {
		d.Sightings = []plan.Sighting{{By: "a publisher has seen", Note: pick(d, everything).Head().Note}}
	}
	for _, root := range d.roots {
		held := func(other trust.SignedRoot) bool { return other.Tree == root.Tree }
		if !slices.ContainsFunc(d.Roots, held) && !slices.ContainsFunc(d.log.Roots(), held) {
			d.Incomplete[root.Tree] = plan.Damage{Err: errors.New("nobody has it")}
		}
	}
	if !d.plain && len(d.Roots) > 0 && d.chance(15) {
		d.Incomplete[pick(d, d.Roots).Tree] = plan.Damage{Err: errors.New("half fetched")}
	}
	if !d.plain && d.chance(15) {
		d.Servers = append(d.Servers, plan.Server{Name: "http://silent", Err: errors.New("no answer")})
	}
}

// addMirror adds one that has an origin's head, and has skipped some earlier versions.
func (d *disaster) addMirror(of origin) {
	versions := []uint64{of.Head().Version}
	for version := range of.Head().Version % trust.EpochSize {
		if d.chance(50) {
			versions = append(versions, version, version+trust.EpochSize)
		}
	}
	if d.oldMirrors && d.chance(70) {
		d.withOldMirror(of, versions...)
	} else {
		d.withMirror(of, versions...)
	}
}

// answer plays an operator who answers at random. It returns no plan if there is no way on.
func (d *disaster) answer() (_ *plan.Plan, rounds int, _ error) {
	for ; rounds < 25; rounds++ {
		p, questions, err := d.decide()
		if err != nil {
			return nil, rounds, d.checkDeadEnd(err)
		}
		if questions == nil {
			return &p, rounds, nil
		}
		if d.plain {
			return nil, rounds, fmt.Errorf("nothing leaves a choice, but it asks: %w", questions)
		}
		for _, q := range questions {
			answer := pick(d, q.Answers)
			d.with(answer.Flag, answer.Value)
		}
		d.Stolen = d.Stolen || d.chance(5)
	}
	return nil, rounds, errors.New("the questions never end")
}

func (d *disaster) isWhole(root trust.SignedRoot) bool { return d.Incomplete[root.Tree].Err == nil }

func (d *disaster) checkDeadEnd(err error) error {
	chain := must(d.Keys.Remembered.Extend(d.Keys.Announced, 0))
	for _, root := range d.Roots {
		if _, invalid := chain.OpenRoot(root.Note); invalid == nil && d.isWhole(root) && root.Version <= d.Limit() {
			return fmt.Errorf("version %d is at hand, but: %w", root.Version, err)
		}
	}
	return nil
}

// A version is left out of the head only if the operator said so, or its changes are saved.
func (d *disaster) checkNothingIsDroppedInSilence(p plan.Plan, _ origin) error {
	if d.Stolen || (d.forked && d.oldMirrors) {
		return nil
	}
	for _, root := range d.Roots {
		exported := slices.ContainsFunc(p.Exports, func(e plan.Export) bool { return d.descends(e.Head, root.ID()) })
		givenUp := root.Version > d.Limit() || (!d.isWhole(root) && slices.Contains(d.Without, plan.AcknowledgedVersions))
		givenUp = givenUp || (d.earlier != nil && root.Version < d.earlier.Head().Version)
		if !d.descends(p.Content, root.ID()) && !exported && !givenUp {
			return fmt.Errorf("version %d is dropped in silence", root.Version)
		}
	}
	return nil
}

// No number that a reader would still accept is known to have two contents, and none is kept that wasn't committed.
func (d *disaster) checkNumbers(_ plan.Plan, after origin) error {
	accepted := map[uint64]trust.Root{}
	for _, root := range slices.Concat(d.Roots, after.Roots()) {
		if _, err := after.Chain().OpenRoot(root.Note); err != nil {
			continue
		}
		if other, met := accepted[root.Version]; met && other != root.Root {
			return fmt.Errorf("version %d has two contents", root.Version)
		}
		accepted[root.Version] = root.Root
	}
	for _, root := range after.Roots() {
		if d.uncommitted[root.ID()] || !d.isWhole(root) || accepted[root.Version] != root.Root {
			return fmt.Errorf("version %d is kept, though it is uncommitted, incomplete or withdrawn", root.Version)
		}
	}
	return nil
}

func (d *disaster) checkAdoption(p plan.Plan, _ origin) error {
	_, err := d.log.Chain().OpenRoot(p.Content.Note)
	contradicted := d.Log.Complete && err == nil && !d.descends(d.log.Head(), p.Content.ID())
	if contradicted && d.Adopt == "" && d.UpTo == 0 {
		return fmt.Errorf("version %d may be a thief's, and nobody named it", p.Content.Version)
	}
	return nil
}

func (d *disaster) checkIDs(p plan.Plan, after origin) error {
	for id, root := range d.landedAs {
		included := d.descends(p.Content, root)
		witnessed := d.descends(d.log.Head(), root) || slices.ContainsFunc(d.Accounts, func(a plan.Account) bool {
			return slices.ContainsFunc(a.Versions, func(v checkpoint.Version) bool { return v.Root == root })
		})
		switch fate := after.fateOf(id); {
		case fate == state.Dropped && d.earlier != nil && d.earlier.fateOf(id) == state.Dropped: // that one has answered for it
		case fate == state.Included && !included:
			return fmt.Errorf("%s is said to have landed, and the head lacks it", id)
		case fate == state.Dropped && included && (witnessed || p.IDsUnknown == 0) && (witnessed || !d.forked || !d.oldMirrors):
			return fmt.Errorf("%s would land twice", id)
		case fate == state.Unknown && d.plain && !d.oldMirrors:
			return fmt.Errorf("%s is refused, though the checkpoints tell its fate", id)
		}
	}
	return nil
}

func (d *disaster) checkTakedowns(_ plan.Plan, after origin) error {
	known := slices.Clone(d.log.Takedowns().Orders)
	for _, orders := range d.Orders {
		known = append(known, must(trust.ParseTakedowns(orders.Note)).Orders...)
	}
	for _, order := range known {
		stands := after.Takedowns().Check(order.File) != nil
		if !stands && !d.lifted[order.File] && !slices.Contains(d.DropOrders, order.File.String()) {
			return fmt.Errorf("the takedown of %s is lost", order.File)
		}
		if stands && d.lifted[order.File] && d.plain {
			return fmt.Errorf("the lift of %s is lost", order.File)
		}
	}
	return nil
}

func (d *disaster) checkKeys(p plan.Plan, after origin) error {
	states := map[checkpoint.KeyHash]checkpoint.GrantState{}
	for _, account := range append(slices.Clone(d.Accounts), d.Log.Ends[0].Account) {
		for _, g := range account.Grants {
			states[g.Key] = max(states[g.Key], g.State)
		}
	}
	for _, key := range d.keys {
		seen, known := states[checkpoint.HashKey(key.Key)]
		switch revoked := seen == checkpoint.Revoked; {
		case revoked && (after.admits(key) || slices.Contains(p.Resumable, key.Name)):
			return fmt.Errorf("%s is revived", key.Name)
		case key.Role == credential.Publisher && after.admits(key):
			return fmt.Errorf("%s is not suspended", key.Name)
		case key.Role == credential.Mirror && d.plain && known && !revoked && !after.admits(key) && !d.oldMirrors:
			return fmt.Errorf("%s can't check in", key.Name)
		}
	}
	return nil
}

// A key that any source shows as revoked can't even be resumed, unless the operator doubted that source.
func (d *disaster) checkRevocations(_ plan.Plan, after origin) error {
	if d.Stolen || slices.Contains(d.Without, plan.DoubtedCheckpoints) {
		return nil
	}
	for _, account := range append(slices.Clone(d.Accounts), d.Log.Ends[0].Account) {
		for _, g := range account.Grants {
			suspended := slices.ContainsFunc(after.SuspendedGrants(), func(s control.Grant) bool { return checkpoint.HashKey(s.Key) == g.Key })
			if g.State == checkpoint.Revoked && suspended {
				return fmt.Errorf("%s is only suspended", g.Name)
			}
		}
	}
	return nil
}

func (d *disaster) checkOrderOfAnswers(p plan.Plan, _ origin) error {
	d.Roots = slices.Clone(d.Roots)
	slices.Reverse(d.Roots)
	slices.Reverse(d.Accounts)
	slices.Reverse(d.Orders)
	again, _, _ := d.decide()
	p.Rekey.Chain, again.Rekey.Chain = nil, nil // which holds functions
	if !reflect.DeepEqual(p, again) {
		return errors.New("the plan depends on which server answered first")
	}
	return nil
}

func TestDecisionsAgainstModel(t *testing.T) { checkAgainstModel(t, *histories, false) }

func TestDecisionsAgainstModelWithStages(t *testing.T) { checkAgainstModel(t, *histories/4, true) }

func checkAgainstModel(t *testing.T, histories uint64, staging bool) {
	outcomes := map[string]int{}
	count := func(outcome string, happened bool) {
		outcomes[outcome] += 0
		if happened {
			outcomes[outcome]++
		}
	}
	seeds := []uint64{4497, 8981} // which have failed
	for seed := range histories {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		d := newDisaster(seed, staging)
		for recovery := 1; recovery <= 2; recovery++ {
			p, rounds, err := d.answer()
			if err != nil {
				t.Errorf("seed %d, recovery %d, with %+v: %v", seed, recovery, d.Choices, err)
			}
			if p == nil {
				break
			}
			after := d.execute(*p)
			for _, check := range []func(plan.Plan, origin) error{
				d.checkNothingIsDroppedInSilence, d.checkNumbers, d.checkAdoption, d.checkIDs, d.checkTakedowns, d.checkKeys, d.checkRevocations, d.checkStages, d.checkOrderOfAnswers,
			} {
				if err := check(*p, after); err != nil {
					t.Errorf("seed %d, recovery %d, with %+v: %v", seed, recovery, d.Choices, err)
				}
			}
			count("no question", rounds == 0)
			count("fork", p.Forked > 0)
			count("export", len(p.Exports) > 0)
			count("--adopt", d.Adopt != "")
			count("--up-to", d.UpTo > 0)
			count("--stolen", d.Stolen)
			count("renumbered", p.Renumbered > 0)
			count("resumable", len(p.Resumable) > 0)
			d = d.again(*p, after)
		}
	}
	t.Log(outcomes)
	for outcome, times := range outcomes {
		if times == 0 {
			t.Errorf("no history ended with: %s", outcome)
		}
	}
}
