// Package plan decides what a recovery keeps. It has no socket, disk or clock.
//
// Invariants, which the model test checks on random histories:
//   - No version that is known of is dropped, unless the operator gave it up or its changes are exported.
//   - No version whose request may have been refused becomes the head, unless the operator names it.
//   - A number that keeps its root was committed with that root, and is not known to have another.
//   - A version that the log speaks against becomes the head only if the operator names it.
//   - An id counts as landed only if the head descends from its version, and may land again only if it doesn't.
//   - A takedown or revocation that any believed witness knows of stands. One that only a doubted witness knows of is asked about.
//   - No tag is deleted, unless a believed witness or the operator says so.
//   - A revision that a log or backup has stays in a stage, unless it is known to have ended or the operator gave it up.
package plan

import (
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// A Plan is all that a recovery will do, and what it has to tell the operator.
type Plan struct {
	// Recover follows the log's entries up to LogIndex. It has no keys or retention yet.
	state.Recover
	LogIndex uint64
	Time     time.Time
	Rekey    Rekey
	// Kept are the versions that keep their numbers, oldest first.
	Kept []trust.SignedRoot
	// Lost are the trees, other than versions, that nobody has whole.
	Lost []string
	// LostStages were spreading, and are at revisions that no log or backup has.
	LostStages []checkpoint.Stage
	// LostRevisions is how many were open at the newest checkpoint, and aren't kept. It may be too low.
	LostRevisions uint64
	// PartialStages are kept, but their first revisions may have landed in a version that is given up.
	PartialStages []string
	// RenamedStages are the names of the kept stages whose own were taken.
	RenamedStages []string
	// LostTags are those that it deletes, since their versions can't be kept.
	LostTags []checkpoint.Tag
	// DisputedTags are kept, though a stolen or retired key has deleted them.
	DisputedTags []string
	// Exports are the histories whose changes are left out of the head.
	Exports []Export
	// GivenUp are the versions that readers may have seen and that the content lacks, whole or not. None is a thief's, as far as is known.
	GivenUp []trust.SignedRoot
	// OtherRecords have acts that the kept record lacks, since they are of another history.
	OtherRecords []OtherRecord

	// Seen is the newest version that is known to have existed.
	Seen uint64
	// Renumbered, unless 0, is the first of the content's versions that nothing showed to be committed.
	Renumbered uint64
	// Unproven are the versions at the log's end that may have been acknowledged or refused. The content lacks them.
	Unproven []trust.SignedRoot
	// Forked, unless 0, is the first number that is known to have two contents. The
	// histories may have parted earlier, so the numbers from Withdrawn on are withdrawn.
	Forked, Withdrawn uint64
	// Damaged says that the content is kept though it isn't whole.
	Damaged bool
	// Unreadable are the versions before the content that would have been kept, had they been whole.
	Unreadable []uint64
	// FoundOrders are the takedowns that the log lacked.
	FoundOrders []trust.Order
	// UnmirroredBehind says that the origin went on after the last log or backup
	// that was found, so that only what mirrors keep is known of the rest.
	UnmirroredBehind bool
	// IDsUnknown counts the content's versions whose ids no witness gave.
	IDsUnknown uint64
	// MaybeRevoked are the names whose keys are only suspended, though a doubted checkpoint says that they have ended.
	MaybeRevoked []string
	// HalfRevoked are likewise those of [Evidence.Revoking].
	HalfRevoked []string
	// GrantsBehind says that no log or checkpoint reaches the content, so keys may be unknown.
	GrantsBehind bool
	// ServersAhead, unless 0, is how far most clocks are from this machine's.
	ServersAhead time.Duration
}

// A decision is the work of one call of [Decide]. Each step fills in its part, and reads those before it.
type decision struct {
	Evidence
	Choices
	plan Plan

	// From settleKeys:
	chain       *trust.Chain
	believeFrom uint64             // the first key list whose online key is not known to have been retired
	log         LogState           // as far as it agrees with chain
	signed      []trust.SignedRoot // those of Roots that chain allows, once each, oldest first
	sighted     []sighted          // the same of Sightings

	// From chooseContent:
	graph     *ancestry
	own       []trust.SignedRoot // the log's versions that may be history
	adopts    bool               // the content is not among them
	ancestors lineage            // of the content

	// From mergeTags: those that are deleted because only a doubted checkpoint has them.
	doubtedTags []string
}

// Decide returns a plan. Or it fails with [Questions], or with another error if no choice would help.
//
// The plan takes every tree to be whole that the evidence doesn't call incomplete. So
// fetch [Plan.Refs], and decide again if any of them is.
func Decide(e Evidence, c Choices) (Plan, error) {
	if err := c.CheckServers(e.Servers); err != nil {
		return Plan{}, err
	}
	d := &decision{Evidence: e, Choices: c.lessCarriedOut(e.Log.Committed)}
	d.plan.Version = state.NewestVersion
	for _, step := range []func() error{d.settleKeys, d.openAccounts, d.chooseContent, d.checkNothingLater, d.checkAdoption, d.mergeOrders, d.chooseTrees, d.mergeTags} {
		if err := step(); err != nil {
			return Plan{}, err
		}
	}
	d.mergeGrants()
	if err := d.checkDoubts(); err != nil {
		return Plan{}, err
	}
	d.mergeIDs()
	d.mergeDigests()
	d.mergeOrderedPaths()
	d.chooseTime()
	d.describeFirstCheckpoint()
	d.mergeDeclarations()
	d.listGivenUp()
	d.mergeWarrants()
	return d.plan, nil
}
