package origin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A publication is one publish request on its way to the log.
//
// What goes into the log is not its changes but their outcome, a [state.Publish]
// that is called the verdict here: a new tree, a refusal, or no change at all.
type publication struct {
	*publishService
	control.Request
	by     credential.Identity
	grant  control.Grant
	upload string // see [lease.UploadName]
	leader *leaderState
	sent   reading // of the publisher's clock

	slot *slot // among its publisher's calls

	changes func(context.Context) changeSeq // set by openChanges; each call starts from the first change
	draft   *draft
	digest  string // see [publication.takeDigest]
	// ownDigest is the same under the key's own name, and shared is as in [state.Publish].
	ownDigest, shared string

	// uploaded are those of the changes that bring content. The others are the expansion's, which may be nil.
	uploaded   func(context.Context) changeSeq
	expansion  *commit.Expansion
	copiedFrom object.ID          // the tree that it was expanded from
	unproven   map[object.ID]bool // see [publication.noteUnproven]

	embargoChecked bool             // false while it adds to an embargo, which may take any file
	stagedBefore   control.PathList // see [publication.noteStagedBefore]

	// These are nil unless it lands a stage.
	landing   *state.Landing
	staged    stage.Landing
	rehearsal *rehearsal // also if the stage is small, or must be judged in full

	segments uint64 // see [pastRequest]

	unfilled  map[string]uint64 // the last version in which NeverFilled has looked for each folder
	histories folderHistories   // nil until NeverFilled needs them
	recorded  uint64            // the version up to which they go
	lookups   int               // that NeverFilled has made

	mu      sync.Mutex
	cleanup []func()
}

// run returns the outcome of the request, or of an earlier one that it repeats.
func (p *publication) run(ctx context.Context, body io.Reader) state.Result {
	result, decided := p.earlierResult(ctx)
	if !decided {
		result = p.runNew(ctx, body)
	} else {
		idle := p.activity.begin()
		result = p.replica.recall(ctx, p.by.Name, p.Name, result)
		idle()
	}
	if staged := result.Outcome.Staged; staged != nil && staged.Name == "" { // a recovery restored it from a checkpoint
		result.Outcome.Staged = &control.StageRevision{Name: cmp.Or(p.Stage, "unknown"), Revision: staged.Revision}
	}
	if !result.Outcome.Repeated {
		result.Outcome.Notes = p.draft.notes()
		return result
	}
	return p.answerRepeat(ctx, body, result)
}

// runNew gets the request's content checked and on its way to the followers, and then has a [contender] commit it.
func (p *publication) runNew(ctx context.Context, body io.Reader) state.Result {
	if err := p.openChanges(ctx, body); err != nil {
		return p.failUnlessDecided(ctx, err)
	}
	if p.shared != "" {
		if result, decided := p.earlierResult(ctx); decided {
			return result
		}
	}
	p.gateway.clock.hear(p.sent)
	p.findExcluded(ctx)
	if p.Stage != "" {
		return p.addToStage(ctx)
	}
	if err := p.updateLanding(ctx); err != nil {
		return state.Result{Err: err}
	}
	if p.DryRun {
		return p.dryRun(ctx)
	}
	err := p.prepare(ctx)
	if errors.Is(err, indexguard.ErrCrowded) {
		err = p.prepareInItsTurn(ctx)
	}
	if errors.Is(err, control.ErrIncomplete) && p.fetchMissing(ctx) {
		err = p.prepareLarge(ctx)
	}
	if d := p.draft; d.refusal != nil && errors.Is(d.refusal.Err(), fail.ErrTakenDown) {
		d.refusalStands, err = true, nil // the check may have failed only because those bytes were erased
	}
	if err != nil {
		return state.Result{Err: err}
	}
	return (&contender{publication: p}).commit(ctx)
}

// findExcluded keeps no tree, since its search is only for a warning.
func (p *publication) findExcluded(ctx context.Context) {
	if p.Intent != nil && p.Intent.Exclusions != nil {
		defer p.activity.begin()()
		p.draft.judge.FindExcluded(ctx, p.leader.searches, p.replica.head().Tree)
	}
}

// failUnlessDecided is for a failure outside the log, which another copy of the request may have overtaken, or caused.
func (p *publication) failUnlessDecided(ctx context.Context, err error) state.Result {
	if result, decided := p.earlierResult(ctx); decided {
		return result
	}
	return state.Result{Err: err}
}

func (p *publication) now() int64 { return p.gateway.clock.now(p.sent).Unix() }

// smallIntent is the largest intent with which a publish may wait beyond its publisher's share of calls.
const smallIntent = 64 << 10

// yieldSlot lets in another of the publisher's calls while this one waits, unless it holds much memory.
func (p *publication) yieldSlot() {
	if !p.draft.slow && p.IntentSize <= smallIntent {
		p.slot.release()
	}
}

// earlierResult returns the outcome of this request, if it is a retry of one that the log has decided.
func (p *publication) earlierResult(ctx context.Context) (state.Result, bool) {
	past := p.replica.findRequest(ctx, p.by, p.ID, p.Name, p.shared)
	p.segments = past.segments
	return past.Result, past.decided
}

func (p *publication) prepare(ctx context.Context) error {
	if p.landing != nil {
		return p.prepareLarge(ctx)
	}
	small, err := p.prepareSmall(ctx)
	if small || errors.Is(err, control.ErrIncomplete) { // a second look would no longer tell damage from absence
		return err
	}
	return p.prepareLarge(ctx)
}

// prepareInItsTurn waits for another publish of very many symlinks to end.
func (p *publication) prepareInItsTurn(ctx context.Context) error {
	p.slot.release() // that may be of the same publisher
	idle := p.activity.begin()
	err := p.draft.judge.Growth.Wait(ctx)
	if idle(); err != nil {
		return err
	}
	return p.prepareLarge(ctx)
}

// prepareSmall reports whether the request's content is sound, and little enough to travel beside its entry.
// It leaves anything doubtful to prepareLarge.
func (p *publication) prepareSmall(ctx context.Context) (small bool, checkErr error) {
	if !p.mayGoAhead() {
		return false, nil
	}
	defer p.activity.begin()()
	content, small := p.listContent(ctx)
	if !small {
		return false, nil
	}
	if err := p.checkFiles(ctx, p.changes(ctx)); err != nil {
		return false, err
	}
	p.draft.unsentContent = content
	return true, nil
}

// mayGoAhead reports whether the request's entry may be proposed before a quorum has its content. Not on an origin that is short
// of room: an entry that the followers can't store would block the log, and with it the expiry that could make some.
// Nor with a damaged store: a follower may have taken the head without that object, and can seal no tree that has it.
func (p *publication) mayGoAhead() bool {
	return !p.reusesContent() && p.succession.QuorumHasAmpleRoom() && p.replica.store.Stats().Damaged == 0
}

// listContent returns the objects of the request's files, if they are few and the store has them all.
func (p *publication) listContent(ctx context.Context) (ids []object.ID, ok bool) {
	var changes int
	var size uint64
	for c, err := range p.changes(ctx) {
		changes++
		if err != nil || changes > maxTurnChanges {
			return nil, false
		}
		if c.New.Kind != manifest.File {
			continue
		}
		size += min(c.New.Size, manifest.MaxFileSize)
		if size > replication.PushBytes {
			return nil, false
		}
		objects, err := filecheck.Uploaded{Store: p.replica.store}.Objects(ctx, c.New)
		if err != nil {
			return nil, false
		}
		ids = append(ids, objects...)
	}
	return ids, !slices.ContainsFunc(ids, func(id object.ID) bool { return !p.replica.store.Holds(id) })
}

// prepareLarge checks the files' hashes. Meanwhile it builds the tree on the newest version,
// and has that made durable on this node and on a majority. Unless the draft
// is a refusal, every change has then arrived and passed the check.
func (p *publication) prepareLarge(ctx context.Context) error {
	if err := p.slot.take(ctx); err != nil {
		return err
	}
	d := p.draft
	var storing errgroup.Group
	local, localCtx := errgroup.WithContext(ctx)
	if p.Revert == 0 { // a revert's files were checked when they were first published
		local.Go(func() error {
			defer p.activity.begin()()
			p.leader.uploads.prehashers.byName.Remove(p.upload) // which stops it
			return p.checkFiles(localCtx, p.uploaded(localCtx))
		})
	}
	local.Go(func() error {
		_ = p.gateway.sequencer.AwaitTip(localCtx) // its base may be a version that another node has applied first
		if err := d.decide(localCtx, p.gateway.sequencer.Committed(), p.now()); err != nil {
			return err
		}
		if d.makesVersion() {
			storing.Go(func() error { return d.store(ctx) })
		}
		return nil
	})
	err := local.Wait()
	p.yieldSlot()
	err = cmp.Or(err, storing.Wait())
	if err == nil && d.makesVersion() && p.reusesContent() {
		err = p.readBackDraft(ctx)
	}
	d.refusalStands = d.refusal != nil
	return err
}

// fetchMissing reports whether the other nodes could supply what this one lacks
// of the upload, which may have begun under another leader.
func (p *publication) fetchMissing(ctx context.Context) bool {
	defer p.activity.begin()()
	if p.slot.take(ctx) != nil {
		return false
	}
	d := p.draft
	if d.build(ctx, p.gateway.sequencer.Committed(), p.now()) != nil {
		return false
	}
	p.yieldSlot() // or one publisher's many calls would each wait out a silent leader, eight at a time
	return d.makesVersion() && p.replica.fetcher.InterruptedUpload(ctx, p.members, d.tree(), d.result.NewBytes) == nil
}

func (p *publication) dryRun(ctx context.Context) state.Result {
	if err := p.gateway.confirm(ctx); err != nil {
		return state.Result{Err: err}
	}
	d := p.draft
	p.replica.mu.RLock()
	root, head := p.replica.state.Head(), headOf(p.replica.state)
	p.replica.mu.RUnlock()
	err := d.decide(ctx, head, p.now())
	if err != nil {
		return state.Result{Err: err}
	}
	if d.refusal != nil {
		return state.Result{Err: d.refusal.Err()}
	}
	return p.reportEffects(ctx, d.item().Counts.Outcome(root))
}

// reportEffects ends a dry run whose draft has passed.
func (p *publication) reportEffects(ctx context.Context, outcome control.Outcome) state.Result {
	var err error
	d := p.draft
	outcome.Notes = d.notes()
	if p.Effects != nil {
		err = p.Effects(outcome, manifest.Diff(ctx, p.replica.store.Nodes(), d.result.On.Tree, d.tree()))
	}
	return state.Result{Err: err, Settlement: control.Settlement{Outcome: outcome}}
}

func (p *publication) onClose(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cleanup = append(p.cleanup, f)
}

func (p *publication) close() {
	for _, f := range p.cleanup {
		f()
	}
}
