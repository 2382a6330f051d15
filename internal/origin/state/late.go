package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// No source can prove to a recovery that its checkpoint is the newest. So one that turns up
// afterwards still counts, but only in the ways that can't let a publisher in or a file out:
//   - Of keys that the origin doesn't know, a mirror's lasting one comes into force, one that has ended stays so, and any
//     other is suspended. None is of use without a certificate that the admin or a registrar issued.
//   - The names of its tags are taken, and so are its write-once paths. Its suites' dates count if they are later.
//
// Whoever has the retired key could thus use up names. So this holds only for keys that recoveries retired,
// only until one is told of a theft or the admin runs rotate, and for a week after the last recovery at most.
// A revocation or a takedown counts only with its warrant, and then at any time: see warrants.go.

const (
	lateWindow = 7 * 24 * time.Hour
	// latePathsAtOnce keeps a command well within a log entry.
	latePathsAtOnce = 10_000
)

// late is the state's part in that.
type late struct {
	// KeySeq is the first key list whose checkpoints still count, or 0.
	KeySeq  uint64 `json:"keys,omitempty"`
	Below   uint64 `json:"below,omitempty"` // unless 0, the first that doesn't: a removed member has its key
	Since   int64  `json:"since,omitempty"` // the recovery's stamp, or when the origin first ran after it
	Running bool   `json:"running,omitempty"`
	// Orders were given again on a retired key's word, by releases before 0.9.0.
	Orders []LateOrder `json:"orders,omitempty"`
	// Names are those that the admin has revoked since the recovery. No late grant revives one.
	Names []string `json:"names,omitempty"`
	// Dates have come back. Once --allow-older-index has lowered one, it must not again.
	Dates []checkpoint.SuiteDate `json:"dates,omitempty"`
	// Tags counts the names of tags that have been taken, from [Version9] on.
	Tags int `json:"tags,omitempty"`
}

// noteRunning starts the week. The recovery's stamp may be far too early, since it follows the slowest server's clock.
func (l *late) noteRunning(now time.Time) {
	if l.KeySeq != 0 && !l.Running {
		l.Since, l.Running = max(l.Since, now.Unix()), true
	}
}

func (l *late) noteRevoked(name string) {
	if l.KeySeq != 0 && !slices.Contains(l.Names, name) {
		l.Names = append(l.Names, name)
	}
}

// A LateOrder tells an order from others, in whichever list it stands.
type LateOrder struct {
	File  object.ID `json:"sha256"`
	Stamp int64     `json:"stamp"`
	// Repeat counts the earlier orders with that file and stamp, which were lifted with no publish between.
	Repeat int `json:"repeat,omitempty"`
}

// A LateGrant is a key's state as a late checkpoint has it.
type LateGrant struct {
	control.Grant
	State checkpoint.GrantState `json:"state"`
	// Warrant, if set, is that of its revocation, which then counts under any retired key.
	Warrant *checkpoint.Warrant `json:"warrant,omitempty"`
}

var errNotHeeded = errors.New("the checkpoints of that key no longer count")

// AwaitsLate reports whether it is still time to look for checkpoints from before a recovery.
func (s *State) AwaitsLate(now time.Time) bool {
	return s.Late.KeySeq != 0 && InLateWindow(s.Late.Since, now)
}

// InLateWindow reports whether a recovery with that stamp is recent enough for late checkpoints to count.
func InLateWindow(stamp int64, now time.Time) bool { return now.Sub(time.Unix(stamp, 0)) < lateWindow }

// Heeds reports whether such a checkpoint has a key that still counts.
func (s *State) Heeds(p checkpoint.Position) bool {
	return s.Late.KeySeq != 0 && s.Late.KeySeq <= p.KeySeq && p.KeySeq < cmp.Or(s.Late.Below, s.chain.Seq())
}

// LateCommands returns those that take such a checkpoint into force.
func (s *State) LateCommands(p checkpoint.Position, found checkpoint.Contents) (commands []Command) {
	if !s.Heeds(p) {
		return nil
	}
	by := credential.Identity{Role: credential.Admin, Name: recoverer}
	for _, g := range s.lateGrants(found.Grants) {
		commands = append(commands, Command{By: by, LateGrant: &g})
	}
	for _, t := range s.lateTags(found.Tags) {
		commands = append(commands, Command{By: by, LateTag: &t})
	}
	return commands
}

// Unwarranted describes the revocations and takedowns of such a checkpoint that are not in force, once its warrants are.
// A thief may have signed them, or a release before 0.8.0.
func (s *State) Unwarranted(p checkpoint.Position, found checkpoint.Contents) (acts []string) {
	if !s.Heeds(p) {
		return nil
	}
	live := map[checkpoint.KeyHash]string{}
	for _, g := range s.allGrants() {
		if !g.State.HasEnded() {
			live[g.Key] = g.Name
		}
	}
	for _, g := range found.Grants {
		if name, isLive := live[g.Key]; isLive && g.State == checkpoint.Revoked {
			acts = append(acts, fmt.Sprintf("a revocation of %q", name))
		}
	}
	for _, order := range found.Takedowns.Orders {
		_, weighed := s.checkpoint.Warrant(checkpoint.OrderSubject(order))
		if !order.Lifted && !weighed && !checkpoint.Settles(s.takedowns.Takedowns, order) {
			acts = append(acts, fmt.Sprintf("a takedown of SHA-256 %s", order.File))
		}
	}
	return acts
}

// LatePaths returns the commands that take in the tombstones and suites' dates of versions that a recovery lost.
// A path that has a tombstone keeps it.
func (s *State) LatePaths(lost checkpoint.PathRules) (commands []Command) {
	if !s.AtVersion8() {
		return nil
	}
	by := credential.Identity{Role: credential.Admin, Name: recoverer}
	lacking := s.lackingPaths(lost)
	for some := range slices.Chunk(lacking.SuiteDates, latePathsAtOnce) {
		commands = append(commands, Command{By: by, LatePaths: &checkpoint.PathRules{SuiteDates: some}})
	}
	for some := range slices.Chunk(lacking.Tombstones, latePathsAtOnce) {
		commands = append(commands, Command{By: by, LatePaths: &checkpoint.PathRules{Tombstones: some}})
	}
	return commands
}

func (s *State) lackingPaths(lost checkpoint.PathRules) checkpoint.PathRules {
	lacking := s.checkpoint.Lacking(lost)
	taken := map[checkpoint.SuiteDate]bool{}
	for _, date := range s.Late.Dates {
		taken[date] = true
	}
	lacking.SuiteDates = slices.DeleteFunc(lacking.SuiteDates, func(date checkpoint.SuiteDate) bool { return taken[date] })
	return lacking
}

func (s *State) takeLatePaths(lost checkpoint.PathRules) error {
	lacking := s.lackingPaths(lost)
	if err := s.checkRoomForPaths(lacking); err != nil {
		return err
	}
	s.unsigned.paths = lacking
	s.Late.Dates = append(s.Late.Dates, lacking.SuiteDates...)
	return nil
}

// lateGrants returns the keys that the origin doesn't know. Those that have ended come first, since they hold no name.
func (t *grantTable) lateGrants(found []checkpoint.Grant) []LateGrant {
	known := map[checkpoint.KeyHash]bool{}
	for _, g := range t.allGrants() {
		known[g.Key] = true
	}
	var ended, others []LateGrant
	for _, g := range found {
		switch {
		case known[g.Key]:
		case g.State == checkpoint.Expired && len(t.Lapsed) >= keptLapsed: // it would only push out one that another checkpoint has
		case g.State.HasEnded():
			ended = append(ended, LateGrant{Grant: fromCheckpoint(g), State: g.State})
		case SurvivesRecovery(g):
			others = append(others, LateGrant{Grant: fromCheckpoint(g), State: g.State})
		default:
			others = append(others, LateGrant{Grant: fromCheckpoint(g), State: checkpoint.Suspended})
		}
	}
	return append(ended, others...)
}

// takeLateGrant leaves alone a key that the admin has granted meanwhile, unless it is to end.
func (t *grantTable) takeLateGrant(g LateGrant, revokedNames []string, now time.Time) {
	restored := toCheckpoint(g.Grant, g.State)
	all := t.allGrants()
	if !g.State.HasEnded() && slices.ContainsFunc(all, func(own checkpoint.Grant) bool { return own.Key == restored.Key }) {
		return
	}
	// A name has one key. The admin has given this one another, or has revoked it, since the recovery.
	replaced := slices.ContainsFunc(all, func(own checkpoint.Grant) bool { return own.Name == g.Name && !own.State.HasEnded() })
	if slices.Contains(revokedNames, g.Name) || (replaced && !g.State.HasEnded()) {
		restored.State = checkpoint.Revoked
	}
	t.restoreGrant(restored, now)
}

func (t *grantTable) describeLateGrant(act *control.Act, g control.Grant) {
	for _, own := range t.allGrants() {
		if own.Key == checkpoint.HashKey(g.Key) && own.State.HasEnded() {
			act.Action, act.Subject = endAction(own.State), g.Name
			return
		}
	}
	describeGrant(act, g)
}

func (c Command) isLate() bool {
	return (c.LateGrant != nil && c.LateGrant.Warrant == nil) || c.LateTag != nil || c.LatePaths != nil || (c.Takedown != nil && c.Takedown.Late != nil)
}

// Unconfirmed returns the IDs of the orders in force that rest only on a retired key, and so name nothing to erase.
func (s *State) Unconfirmed() (ids []uint64) {
	for _, order := range s.takedowns.Orders {
		if order.Unconfirmed() {
			ids = append(ids, order.ID)
		}
	}
	return ids
}

func identify(orders []trust.Order) []LateOrder {
	ids := make([]LateOrder, len(orders))
	seen := map[LateOrder]int{}
	for i, order := range orders {
		first := LateOrder{File: order.File, Stamp: order.Stamp}
		ids[i] = LateOrder{order.File, order.Stamp, seen[first]}
		seen[first]++
	}
	return ids
}
