package plan_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// outcome returns the flags that a scene asks for, or else what describe makes of its plan.
func (s *scene) outcome(describe func(plan.Plan, origin) string) string {
	p, questions, err := s.decide()
	switch {
	case err != nil:
		return "fails: " + err.Error()
	case questions != nil:
		return fmt.Sprint("asks ", questions[0].Answers)
	}
	return describe(p, s.execute(p))
}

type rows map[string]struct {
	*scene
	want string
}

func (all rows) check(t *testing.T, describe func(plan.Plan, origin) string) {
	t.Helper()
	for name, row := range all {
		if got := row.outcome(describe); got != row.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, row.want)
		}
	}
}

func (s *scene) edit(change func(*scene)) *scene {
	change(s)
	return s
}

// twoHistories returns the states of two histories by their heads, up to 6. They share versions 1 and 2.
func twoHistories() (a, b []origin) {
	a = []origin{newOrigin(true)}
	for range 6 {
		a = append(a, a[len(a)-1].clone().publish())
	}
	b = slices.Clone(a[:3])
	for range 4 {
		b = append(b, b[len(b)-1].clone().publish())
	}
	return a, b
}

func TestWhichVersionsAreKept(t *testing.T) {
	a, b := twoHistories()
	none := a[0].empty()
	halted := a[2].clone()
	halted.do(state.Command{Witness: a[4].Head().Note})
	haltedByFork := a[3].clone()
	haltedByFork.do(state.Command{Witness: b[3].Head().Note})
	haltedAt := func(of origin) func(*scene) {
		return func(s *scene) { s.Log.Ends[0].HaltedAt = of.Checkpoint().Position() }
	}
	rotatedOnBackup := a[2].clone().rotate()
	sawVersion := func(of origin) func(*scene) {
		return func(s *scene) { s.Sightings = []plan.Sighting{{By: "somebody saw", Note: of.Head().Note}} }
	}
	lacks := func(of origin, wasWhole bool) func(*scene) {
		return func(s *scene) {
			s.Incomplete[of.Head().Tree] = plan.Damage{Err: errors.New("missing"), WasWhole: wasWhole}
		}
	}
	restoredAt := func(version uint64) func(*scene) { return func(s *scene) { s.Log.RestoredAt = version } }
	const giveUp = "asks [{--without acknowledged-versions}]"
	rows{
		"nothing at all":      {onBackup(none), "fails: the log is empty, and no other server has a version: name a mirror with --mirror"},
		"only a mirror":       {onBackup(none).withMirror(a[5], 2, 5), "a5, keeping [2 5]"},
		"a backup, a mirror":  {onBackup(a[2]).withMirror(a[5], 4, 5), "a5, keeping [1 2 4 5]"},
		"a mirror of 0.5.0":   {onBackup(a[2]).withOldMirror(a[5], 5), "a5, keeping [1 2 5]"},
		"a limit":             {onBackup(a[3]).withMirror(a[4], 4).with("--up-to", "2"), "a2, keeping [1 2]"},
		"a limit in a gap":    {onBackup(a[1]).withMirror(a[4], 4).with("--up-to", "3"), giveUp},
		"a later sighting":    {onBackup(a[2]).edit(sawVersion(a[3])), giveUp},
		"a later checkpoint":  {onBackup(a[2]).withMirror(a[4], 3), giveUp},
		"a halt, and no root": {onBackup(halted), giveUp},

		"an end with no evidence":      {withTail(a[1], a[3]), "a3, keeping [1], renumbered from 2"},
		"an end in a sole voter's log": {withTail(a[1], a[3]).edit(func(s *scene) { s.Log.Elected, s.Log.Sole = true, true }), "a3, keeping [1 2 3]"},
		"an end beside a snapshot":     {withTail(a[1], a[3]).edit(func(s *scene) { s.Log.Elected = true }), "a3, keeping [1], renumbered from 2"},
		"an end with a signed root":    {withTail(a[1], a[3]).edit(sawVersion(a[2])), "a3, keeping [1 2], renumbered from 3"},
		"an end with a signed child":   {withTail(a[1], a[3]).withOldMirror(a[5], 4, 5), "a5, keeping [1 2 3 4 5]"},
		"an end before a gap":          {withTail(a[1], a[3]).withOldMirror(a[5], 5), "a5, keeping [1 5]"},
		"an end in a checkpoint":       {withTail(a[1], a[3]).withMirror(a[5], 5), "a5, keeping [1 2 3 5]"},
		"an end that was replaced":     {withTail(a[2], a[4]).withMirror(b[3], 3), "b3, keeping [1 2 3]"},

		"the newest is not whole":   {onBackup(a[1]).withMirror(a[4], 2, 4).edit(lacks(a[4], false)), "asks [{--up-to 2}]"},
		"the newest is damaged":     {onBackup(a[2]).edit(lacks(a[2], true)), "asks [{--up-to 1} {--without damaged-files}]"},
		"and is kept as it is":      {onBackup(a[2]).edit(lacks(a[2], true)).with("--without", plan.DamagedFiles), "a2, keeping [1 2], damaged"},
		"an earlier one is damaged": {onBackup(a[2]).edit(lacks(a[1], true)), "asks [{--without damaged-files}]"},
		"and is given up":           {onBackup(a[2]).edit(lacks(a[1], true)).with("--without", plan.DamagedFiles), "a2, keeping [2]"},

		"a complete log lacks it":      {onOwnDisks(a[2]).withMirror(b[4], 4), "asks [{--adopt 4} {--up-to 2}]"},
		"and it is adopted":            {onOwnDisks(a[2]).withMirror(b[4], 4).with("--adopt", "4"), "b4, keeping [1 2 4]"},
		"and a later one has come":     {onOwnDisks(a[2]).withMirror(b[5], 4, 5).with("--adopt", "4"), "asks [{--adopt 5} {--up-to 2}]"},
		"but a later key signed it":    {onOwnDisks(a[2]).withMirror(rotatedOnBackup.clone().publish(), 3), "?3, keeping [1 2 3]"},
		"but it was started as a copy": {onOwnDisks(a[2]).withMirror(b[4], 4).edit(restoredAt(2)), "b4, keeping [1 2 4]"},
		"though it was once moved":     {onOwnDisks(a[2]).withMirror(b[4], 4).edit(restoredAt(1)), "asks [{--adopt 4} {--up-to 2}]"},
		"it halted the origin":         {onBackup(halted).withMirror(a[4], 4), "asks [{--adopt 4} {--up-to 2}]"},
		"the key is stolen":            {onBackup(a[2]).withMirror(b[4], 3, 4).with("--stolen"), "asks [{--adopt 4} {--up-to 2}]"},
		"and some are trusted":         {onBackup(a[2]).withMirror(b[4], 3, 4).with("--up-to", "3", "--stolen"), "b3, keeping [1 2 3]"},

		"a fork with the log ahead":     {onOwnDisks(a[5]).withMirror(b[4], 4), "a5, keeping [1 2], forked at 3, withdrawn from 3, saving b4 since a2"},
		"and the other is adopted":      {onOwnDisks(a[5]).withMirror(b[4], 4).with("--adopt", "4"), "b4, keeping [1 2], forked at 3, withdrawn from 3, saving a5 since a2"},
		"a fork with a mirror ahead":    {onBackup(a[3]).withMirror(b[6], 6), "asks [{--adopt 6} {--up-to 3}]"},
		"and the log's is kept":         {onBackup(a[3]).withMirror(b[6], 6).with("--up-to", "3"), "a3, keeping [1 2], forked at 3, withdrawn from 3, saving b6 since a2"},
		"and it is a thief's":           {onBackup(a[3]).withMirror(b[6], 3, 6).with("--up-to", "3", "--stolen"), "a3, keeping [1 2], forked at 3, withdrawn from 3"},
		"a fork where a copy started":   {onOwnDisks(a[3]).withMirror(b[6], 6).edit(restoredAt(2)), "b6, keeping [1 2], forked at 3, withdrawn from 3, saving a3 since a2"},
		"a fork between mirrors":        {onBackup(none).withMirror(a[4], 4).withMirror(b[5], 2, 5), "asks [{--adopt 5} {--adopt 4} {--up-to 2}]"},
		"a fork whose start is unknown": {onBackup(a[5]).withOldMirror(b[5], 5), "a5, keeping [], forked at 4, withdrawn from 1, saving b5 since a5"},
		"a fork under a retired key":    {onBackup(a[6].clone().rotate()).withMirror(b[5], 5), "a6, keeping [1 2], forked at 3, withdrawn from 3, saving b5 since a2"},
		"a fork that only a halt shows": {onOwnDisks(haltedByFork), giveUp},
		"and the other is given up":     {onOwnDisks(haltedByFork).with("--without", plan.AcknowledgedVersions), "a3, keeping [], forked at 3, withdrawn from 1"},

		"a checkpoint halted it":  {onBackup(a[2]).withMirror(a[4], 4).edit(haltedAt(a[3])), "asks [{--adopt 4} {--up-to 2}]"},
		"and nobody has that":     {onBackup(a[2]).edit(haltedAt(a[3])), giveUp},
		"a rotation on a backup":  {onOwnDisks(rotatedOnBackup).withMirror(a[4], 3, 4), "a2, keeping [1 2], saving a4 since a2"},
		"and nobody has the rest": {onOwnDisks(rotatedOnBackup).edit(sawVersion(a[4])).edit(lacks(a[4], false)), giveUp},
	}.check(t, func(p plan.Plan, after origin) string {
		name := func(root trust.SignedRoot) string {
			i := slices.IndexFunc([]origin{a[root.Version], b[root.Version]}, func(o origin) bool { return o.Head().Root == root.Root })
			return fmt.Sprintf("%c%d", "?ab"[i+1], root.Version)
		}
		kept := after.Ledger.Versions()
		text := fmt.Sprintf("%s, keeping %v", name(p.Content), kept[:len(kept)-1])
		if after.Head().Tree != p.Content.Tree {
			text += ", with another tree"
		}
		if p.Damaged {
			text += ", damaged"
		}
		if p.Renumbered > 0 {
			text += fmt.Sprint(", renumbered from ", p.Renumbered)
		}
		if p.Forked > 0 {
			text += fmt.Sprintf(", forked at %d, withdrawn from %d", p.Forked, after.Chain().Latest().Keys[0].Last+1)
		}
		for _, export := range p.Exports {
			text += fmt.Sprintf(", saving %s since %s", name(export.Head), name(export.Base))
		}
		return text
	})
}

func TestAnIDCountsAsLandedOnlyIfTheHeadDescendsFromIt(t *testing.T) {
	a, b := twoHistories()
	none := a[0].empty()
	// A letter for each id of history a: Landed, refused as Unknown, or free to land Again.
	rows{
		"only a mirror":                {onBackup(none).withMirror(a[5], 5), "LLLLLA"},
		"--up-to keeps the earlier":    {onBackup(a[1]).withMirror(a[5], 3, 5).with("--up-to", "3"), "LLLAAA"},
		"a thief may have made them":   {onBackup(a[1]).withMirror(a[5], 2, 3, 5).with("--up-to", "3", "--stolen"), "LUUAAA"},
		"an end that is renumbered":    {withTail(a[1], a[3]), "LLLAAA"},
		"an end that was replaced":     {withTail(a[2], a[4]).withMirror(b[5], 5), "LLAAAA"},
		"a fork across a gap":          {onBackup(a[4]).withMirror(b[6], 6).with("--adopt", "6"), "LLAAAA"},
		"the kept side of a fork":      {onBackup(a[4]).withMirror(b[3], 3), "LLLLAA"},
		"no checkpoint, and no gap":    {onBackup(a[4]).withOldMirror(a[6], 5, 6), "LLLLAA"},
		"no checkpoint, a hidden fork": {onBackup(a[4]).withOldMirror(b[6], 6), "UUUUAA"},
		"no checkpoint, a late sign":   {onBackup(a[4]).withOldMirror(b[5], 5).with("--adopt", "5"), "UUUAAA"},
	}.check(t, func(_ plan.Plan, after origin) (fates string) {
		for _, o := range a[1:] {
			fates += map[state.Fate]string{state.Included: "L", state.Unknown: "U", state.Dropped: "A"}[after.fateOf(o.Head().Message)]
		}
		return fates
	})
}

func TestUnknownIDsAreRefusedForAWeekIfRecentOnesWereLost(t *testing.T) {
	a, _ := twoHistories()
	none := a[0].empty()
	aged := func(s *scene) { s.Accounts[0].IDsFrom = 4 }
	rows{
		"a checkpoint":                  {onBackup(none).withMirror(a[5], 5), "lands"},
		"a checkpoint without old ids":  {onBackup(none).withMirror(a[5], 5).edit(aged), "lands"},
		"no checkpoint":                 {onBackup(none).withOldMirror(a[5], 5), "refused"},
		"no checkpoint beyond the log":  {onBackup(a[4]).withOldMirror(a[5], 5), "refused"},
		"a checkpoint that is behind":   {onBackup(none).withMirror(a[4], 4).withOldMirror(a[5], 5), "refused"},
		"a log that reaches the mirror": {onBackup(a[5]).withOldMirror(a[5], 5), "lands"},
	}.check(t, func(_ plan.Plan, after origin) string {
		now := after.Head().Stamp + 2*int64(state.LostIDsWindow.Seconds()) // the stamp may be long past
		first := after.CheckNewName("job", now)
		after.runAt(time.Unix(now, 0))
		after = after.clone()
		after.runAt(time.Unix(now+1, 0))
		if (first == nil) != (after.CheckNewName("job", now) == nil) {
			return "the first command is judged otherwise"
		}
		end := now + int64(state.LostIDsWindow.Seconds())
		if err := errors.Join(after.CheckNewName("", now), after.CheckNewName("job@1000000001", now), after.CheckNewName("job", end)); err != nil {
			return err.Error()
		}
		if after.CheckNewName("job", end-1) != nil {
			return "refused"
		}
		return "lands"
	})
}

func TestWhatBecomesOfKeysAndTakedowns(t *testing.T) {
	backup := newOrigin(true).publish()
	builder, leaked := backup.grant(credential.Publisher), backup.grant(credential.Publisher)
	later := backup.clone()
	volunteer := later.grant(credential.Mirror)
	later.do(state.Command{Revoke: leaked.Name})
	tookDown := later.clone()
	file := tookDown.takeDown()
	lifted := tookDown.clone()
	lifted.lift(1)
	silent := func(s *scene) {
		s.Servers = append(s.Servers, plan.Server{Name: "http://silent", Err: errors.New("no answer")})
		s.with("--without", plan.SilentMirrors)
	}
	noted := func(s *scene) {
		var notes plan.Account
		notes.Grants = []checkpoint.Grant{{Key: checkpoint.HashKey(leaked.Key), State: checkpoint.Revoked}}
		s.Accounts = append(s.Accounts, notes)
	}
	keepOrDrop := fmt.Sprintf("asks [{--keep-takedown %s} {--drop-takedown %[1]s}]", file)
	// The words are for builder, leaked and volunteer.
	rows{
		"only a mirror":             {onBackup(backup.empty()).withMirror(tookDown, 1), "--all revoked in-force, down"},
		"only a backup":             {onBackup(backup), "by-name by-name unknown"},
		"only a snapshot":           {onOwnDisks(backup), "by-name by-name unknown"},
		"a mirror is silent":        {onBackup(backup).withMirror(later, 1).edit(silent), "by-name revoked in-force"},
		"the mirror is behind":      {onBackup(later).withMirror(backup, 1), "by-name revoked in-force"},
		"the mirror is of 0.5.0":    {onBackup(backup).withOldMirror(tookDown, 1), "by-name by-name unknown, down"},
		"only the notes have it":    {onBackup(backup).withMirror(backup, 1).edit(noted), "by-name revoked unknown"},
		"a complete log lacks keys": {onOwnDisks(backup).withMirror(later, 1), doubts},
		"and they are given up":     {onOwnDisks(backup).withMirror(later, 1).with("--without", plan.DoubtedCheckpoints), "--all by-name by-name, closed"},
		"or they are trusted":       {onOwnDisks(backup).withMirror(later, 1).with("--trust-checkpoints"), "--all revoked in-force"},
		"the key is stolen":         {onBackup(backup).withMirror(later, 1).with("--stolen"), "by-name by-name by-name, closed"},

		"a complete log lacks an order": {onOwnDisks(later).withMirror(tookDown, 1), keepOrDrop},
		"a retired key signed it":       {onBackup(later.clone().rotate()).withMirror(tookDown, 1), keepOrDrop},
		"--up-to casts no doubt on it":  {onBackup(later).withMirror(tookDown, 1).with("--up-to", "1"), "--all revoked in-force, down"},
		"it is kept":                    {onOwnDisks(later).withMirror(lifted, 1).with("--keep-takedown", plan.OtherOrders), "--all revoked in-force, down"},
		"it is dropped":                 {onOwnDisks(later).withMirror(tookDown, 1).with("--drop-takedown", plan.OtherOrders), "--all revoked in-force, closed"},
		"nothing else doubts it":        {onBackup(later).withMirror(tookDown, 1).with("--drop-takedown", plan.OtherOrders), "--all revoked in-force, closed"},
		"a mirror has its lift":         {onBackup(tookDown).withMirror(lifted, 1), "--all revoked in-force"},
		"others lifts nothing":          {onOwnDisks(tookDown).withMirror(lifted, 1).with("--drop-takedown", plan.OtherOrders), keepOrDrop},
		"its lift may be uncommitted":   {withTail(tookDown, lifted), "by-name revoked in-force, down"},
	}.check(t, func(_ plan.Plan, after origin) string {
		var words []string
		for _, key := range []credential.Identity{builder, leaked, volunteer} {
			_, refusal := after.Authorize(key, control.MayConnect)
			switch {
			case refusal == nil:
				words = append(words, "in-force")
			case slices.ContainsFunc(after.Suspensions(), func(s control.Suspension) bool { return s.Name == key.Name && s.Resumable }):
				words = append(words, "--all")
			case strings.Contains(refusal.Error(), "suspended"):
				words = append(words, "by-name")
			case strings.Contains(refusal.Error(), "revoked"):
				words = append(words, "revoked")
			default:
				words = append(words, "unknown")
			}
		}
		text := strings.Join(words, " ")
		if after.Takedowns().Check(file) != nil {
			text += ", down"
		}
		if !after.Heeds(later.Checkpoint().Position()) {
			text += ", closed" // to checkpoints that turn up later
		}
		return text
	})
}

func TestABackupsRecordGainsTheTakedownsOfTheOtherHistory(t *testing.T) {
	a, b := twoHistories()
	ofLog := a[3].takeDown()
	b[4].takeDown()
	s := onBackup(a[3]).withBackup(b[4]).with("--adopt", "4")
	var added []string
	for _, entry := range s.execute(must(plan.Decide(s.Evidence, s.Choices))).Record.Pending {
		if entry.Action == control.TookDown && entry.By == "recover" {
			added = append(added, entry.Subject)
		}
	}
	if len(added) != 1 || !strings.Contains(added[0], ofLog.String()) {
		t.Errorf("the record gained %q, want the order against %s", added, ofLog)
	}
}

func TestNoOtherHistoryUndoesATakedown(t *testing.T) {
	a, b := twoHistories()
	file := b[3].takeDown()
	lost := b[3].clone()
	b[3].lift(1)
	a[4].do(state.Command{Takedown: &state.Takedown{Order: lost.Takedowns().Orders[0], Head: 4}})
	displacedAfter := func(first *scene) *scene {
		s := onBackup(first.execute(must(plan.Decide(first.Evidence, first.Choices))))
		account := must(plan.AccountOf(lost.Checkpoint()))
		account.OnlyProvesLoss = true
		s.Accounts = append(s.Accounts, account)
		return s
	}
	rows{
		"it lifted an order of its own":        {onBackup(a[4]).withBackup(b[3]), "true"},
		"the first recovery had yet to hear":   {displacedAfter(onBackup(a[2])), "true"},
		"unless that was told of a theft":      {displacedAfter(onBackup(a[2]).with("--stolen")), "false"},
		"or the second recovery is told of it": {displacedAfter(onBackup(a[2])).with("--stolen"), "false"},
	}.check(t, func(_ plan.Plan, after origin) string { return fmt.Sprint(after.Takedowns().Check(file) != nil) })
}

func TestItSaysWhenKeysAreUnknown(t *testing.T) {
	a, _ := twoHistories()
	rows{
		"the log has the content": {onBackup(a[3]).withOldMirror(a[3], 3), "false"},
		"a checkpoint has it":     {onBackup(a[2]).withMirror(a[3], 3), "false"},
		"only a mirror of 0.5.0":  {onBackup(a[0].empty()).withBackup(a[2]).withOldMirror(a[3], 3), "true"},
	}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(p.GrantsBehind) })
}

func TestALateCheckpointOutlastsFurtherRecoveries(t *testing.T) {
	a, _ := twoHistories()
	none, late := a[0].empty(), a[3].Checkpoint().Position()
	recovered := func(s *scene) origin { return s.execute(must(plan.Decide(s.Evidence, s.Choices))) }
	once, told := recovered(onBackup(a[2])), recovered(onBackup(a[2]).with("--stolen"))
	rows{
		"run again":                     {onBackup(once), "true"},
		"and again":                     {onBackup(recovered(onBackup(once))), "true"},
		"again on another folder":       {onBackup(a[2]).withListsOf(once), "true"},
		"the first is abandoned":        {onBackup(a[2]).withListsOf(once).with("--abandon-list", "2"), "true"},
		"again from a later backup":     {onBackup(none).withMirror(once).withBackup(once), "true"},
		"the first was told of a theft": {onBackup(told), "false"},
		"and only a backup says so":     {onBackup(none).withMirror(told).withBackup(told), "false"},
		"the second is told of one":     {onBackup(once).with("--stolen"), "false"},
		"a rotation came between":       {onBackup(once.clone().rotate()), "false"},
		"over a week came between":      {onBackup(once).edit(func(s *scene) { s.Now = s.Now.AddDate(0, 0, 8) }), "false"},
	}.check(t, func(_ plan.Plan, after origin) string { return fmt.Sprint(after.Heeds(late)) })
}

func TestABackupIsBelievedLikeALog(t *testing.T) {
	o := newOrigin(true).publish()
	volunteer, leaked := o.grant(credential.Mirror), o.grant(credential.Publisher)
	o.do(state.Command{Revoke: leaked.Name})
	file := o.takeDown()
	alone := func() *scene { return onBackup(o.empty()).withBackup(o) }
	rotated := o.clone().rotate()
	rows{
		"by itself":               {alone(), ""},
		"before a rotation":       {alone().withListsOf(rotated), ""},
		"beside a rotated mirror": {alone().withMirror(rotated, 1), ""},
		"after a theft":           {alone().with("--up-to", "1", "--stolen"), ""},
	}.check(t, func(p plan.Plan, after origin) (lost string) {
		for what, kept := range map[string]bool{
			"the record;":       p.Recorded.Head == 1,
			"the mirror's key;": after.admits(volunteer),
			"the revocation;":   len(after.Suspensions()) == 0,
			"the takedown;":     after.Takedowns().Check(file) != nil,
			"the id;":           after.fateOf(o.Head().Message) == state.Included,
		} {
			if !kept {
				lost += what
			}
		}
		return lost
	})
}

func TestARotationWithNoAnswerCountsUnlessTheOldKeyWentOn(t *testing.T) {
	a, _ := twoHistories()
	unconfirmed := func(s *scene) { s.Keys.Remembered.Unconfirmed = a[3].clone().rotate().Chain().Note(2) }
	rows{
		"before it": {onBackup(a[2]).edit(unconfirmed).with("--without", plan.AcknowledgedVersions), "2"},
		"at it":     {onBackup(a[3]).edit(unconfirmed), "2"},
		"beyond it": {onBackup(a[2]).withMirror(a[4], 4).edit(unconfirmed), "1"},
	}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(p.Rekey.Chain.Seq()) })
}

func TestAnAcknowledgedNumberIsKeptThoughNothingShowsItsCommit(t *testing.T) {
	a, _ := twoHistories()
	var fault error
	if p, _, _ := withTail(a[1], a[2]).decide(); p.Renumbered > 0 {
		fault = errors.New("version 2 loses its number")
	}
	testbug.Known(t, "030-acknowledged-number-lost", fault)
}
