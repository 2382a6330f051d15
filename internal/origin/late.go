package origin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// lateFetches bounds the checkpoints in memory. After a recovery every mirror shows one.
	lateFetches = 4
	lateTimeout = time.Minute
)

// A lateReader applies checkpoints that were signed before a recovery or a rotation, but found on mirrors only after it.
// state/late.go and state/warrants.go have the rules.
type lateReader struct {
	gateway *gateway
	replica *replica
	shown   chan lateOffer

	uploads   atomic.Int32
	fetching  sync.Map   // by URL or uploader, so that a mirror which stalls holds up only itself
	done      sync.Map   // by position
	applying  sync.Mutex // one checkpoint at a time
	declaring sync.Mutex
	anonymous sync.Mutex                        // held for a checkpoint from the public port
	doubted   atomic.Pointer[doubtedCheckpoint] // the latest
}

// A lateOffer names a mirror that has such a checkpoint.
type lateOffer struct {
	url string
	at  checkpoint.Position
}

// consider has those of a mirror's checkpoints read that still count. It doesn't block: what it
// has no room for is shown again.
func (l *lateReader) consider(url string, e evidence) {
	if url == "" || !l.mayWant() {
		return
	}
	for _, note := range [][]byte{e.checkpoint, e.displaced} {
		signed, _ := l.replica.keys().OpenCheckpoint(note) // or none
		at := checkpoint.PositionOf(signed.Checkpoint)
		if !l.wants(at) {
			continue
		}
		if _, busy := l.fetching.LoadOrStore(url, true); busy {
			return
		}
		select {
		case l.shown <- lateOffer{url, at}:
		default:
			l.fetching.Delete(url)
		}
	}
}

func (l *lateReader) wants(at checkpoint.Position) bool {
	_, done := l.done.Load(at)
	expected := l.expected()
	return !done && view(l.replica, func(s *state.State) bool { return s.Supersedes(at) || (expected && s.Heeds(at)) })
}

// mayWant reports whether any key has been retired.
func (l *lateReader) mayWant() bool { return l.replica.keys().Seq() > 1 }

// admit lets in a mirror whose grant is unknown too, since that may be in its checkpoint.
func (l *lateReader) admit(from control.Caller) error {
	if l.gateway.leader.Load() == nil {
		return l.gateway.redirect(errNotLeader)
	}
	if from.Role != credential.Mirror || view(l.replica, func(s *state.State) bool { return s.Revoked(from.Identity) }) {
		return fail.As(control.ErrDenied, "only a mirror whose key isn't revoked may send a checkpoint")
	}
	return nil
}

// serveWanted serves [control.WantsLate].
func (l *lateReader) serveWanted(_ context.Context, from control.Caller, at checkpoint.Position) (bool, error) {
	if err := l.admit(from); err != nil {
		return false, err
	}
	return l.wants(at), nil
}

// receive takes a checkpoint from a mirror that the origin can't reach.
func (l *lateReader) receive(ctx context.Context, from control.Caller, body io.Reader) error {
	if err := l.admit(from); err != nil {
		return err
	}
	if !l.mayWant() {
		return nil
	}
	busy := &control.RetryError{Reason: "other checkpoints are being read"}
	if _, sending := l.fetching.LoadOrStore(from.Identity, true); sending {
		return busy
	}
	defer l.fetching.Delete(from.Identity)
	defer l.uploads.Add(-1)
	if l.uploads.Add(1) > lateFetches {
		return busy
	}
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	found, err := checkpoint.Open(l.replica.keys(), nil, data)
	if err != nil {
		return err
	}
	if !l.wants(found.Position()) {
		return nil
	}
	return l.apply(ctx, from.Name, found)
}

// expected reports whether such a checkpoint would count now, even for what has no warrant.
func (l *lateReader) expected() bool {
	now := l.gateway.clock.now(reading{})
	return view(l.replica, func(s *state.State) bool { return s.AwaitsLate(now) })
}

// run reads what is shown, until ctx ends.
func (l *lateReader) run(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for range lateFetches {
		readers.Go(func() {
			warn := warnOnce(l.replica.log, "can't take in a checkpoint of a retired key")
			for {
				select {
				case offer := <-l.shown:
					warn(ctx, l.read(ctx, offer))
					l.fetching.Delete(offer.url)
				case <-ctx.Done():
					return
				}
			}
		})
	}
}

func (l *lateReader) read(ctx context.Context, offer lateOffer) error {
	if _, done := l.done.Load(offer.at); done {
		return nil
	}
	found, err := l.fetch(ctx, offer)
	if err != nil {
		return err
	}
	return l.apply(ctx, offer.url, found)
}

func (l *lateReader) apply(ctx context.Context, mirror string, found *checkpoint.Checkpoint) error {
	admin := credential.AdminKey(l.replica.repo.Authority)
	if err := l.applyActs(ctx, mirror, found, admin); err != nil {
		return err
	}
	if err := l.declarePatterns(ctx, mirror, found, admin); err != nil {
		return err
	}
	if err := l.noteMissed(found); err != nil {
		return err
	}
	if err := l.restorePathsOf(ctx, found); err != nil {
		return err
	}
	l.done.Store(found.Position(), true)
	return nil
}

// noteMissed takes in what may keep a job or a stage from landing twice.
func (l *lateReader) noteMissed(found *checkpoint.Checkpoint) error {
	contents, err := found.Contents()
	wanted := l.replica.knownHistory().Wants(trust.Epoch(found.Signed().Version))
	commands := view(l.replica, func(s *state.State) []state.Command {
		if !wanted && !s.Heeds(found.Position()) {
			return s.MissedIDs(contents.IDs)
		}
		return append(s.MissedIDs(contents.IDs), s.LateEnds(state.LateEnds{Endings: contents.Endings, Reverted: contents.Reverted})...)
	})
	for _, command := range commands {
		err = cmp.Or(err, l.gateway.propose(command).Err)
	}
	return err
}

// restorePathsOf takes in a checkpoint's tombstones and dates, if the recovery has lost its version.
func (l *lateReader) restorePathsOf(ctx context.Context, found *checkpoint.Checkpoint) error {
	contents, err := found.Contents()
	if err != nil || len(contents.Versions) == 0 {
		return err
	}
	own, err := view(l.replica, (*state.State).Checkpoint).Contents()
	if err != nil || slices.Contains(own.Versions, contents.Versions[len(contents.Versions)-1]) {
		return err
	}
	if !view(l.replica, func(s *state.State) bool { return s.Heeds(found.Position()) }) {
		return nil
	}
	return l.gateway.restorePaths(ctx, contents.Paths)
}

// restorePaths puts into force what lost versions had fixed about paths, while a retired key's word still counts.
func (g *gateway) restorePaths(ctx context.Context, lost checkpoint.PathRules) error {
	now := g.clock.now(reading{})
	commands := view(g.replica, func(s *state.State) []state.Command {
		if !s.AwaitsLate(now) {
			return nil
		}
		return s.LatePaths(lost)
	})
	if len(commands) == 0 {
		return nil
	}
	resume, err := g.sequencer.Pause(ctx)
	if err != nil {
		return err
	}
	defer resume()
	for _, command := range commands {
		err := g.propose(command).Err
		if errors.Is(err, fail.ErrUsage) {
			g.replica.log.Error("can't remember all the immutable paths of the versions that a recovery lost", "error", err)
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// declarePatterns may take long, so no other checkpoint's takedowns wait for it.
func (l *lateReader) declarePatterns(ctx context.Context, mirror string, found *checkpoint.Checkpoint, admin ed25519.PublicKey) error {
	l.declaring.Lock()
	defer l.declaring.Unlock()
	for _, late := range view(l.replica, func(s *state.State) []state.LatePattern { return s.WarrantedPatterns(found, admin) }) {
		err := l.gateway.declare(ctx, late.Settle.By, []string{late.Pattern})
		if err == nil {
			err = l.gateway.propose(late.Settle).Err
		}
		if errors.Is(err, fail.ErrUsage) {
			l.replica.log.Error("a mirror has an immutable pattern that a recovery missed, and that no longer holds; mend that, and run slipway immutable add",
				"mirror", mirror, "pattern", late.Pattern, "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (l *lateReader) applyActs(ctx context.Context, mirror string, found *checkpoint.Checkpoint, admin ed25519.PublicKey) error {
	contents, err := found.Contents()
	if err != nil {
		return err
	}
	l.applying.Lock()
	defer l.applying.Unlock()
	if err := l.executeAll(ctx, mirror, func(s *state.State) []state.Command { return s.WarrantedCommands(found, admin) }); err != nil {
		return err
	}
	if !l.expected() {
		return nil
	}
	if len(view(l.replica, func(s *state.State) []string { return s.Unwarranted(found.Position(), contents) })) > 0 {
		l.doubted.Store(&doubtedCheckpoint{mirror, found.Position(), contents})
		l.replica.log.Warn(strings.Join(l.problems(), ""))
	}
	return l.executeAll(ctx, mirror, func(s *state.State) []state.Command { return s.LateCommands(found.Position(), contents) })
}

// A doubtedCheckpoint has revocations or takedowns with no warrant.
type doubtedCheckpoint struct {
	mirror   string
	at       checkpoint.Position
	contents checkpoint.Contents
}

// problems are those of the leader's status.
func (l *lateReader) problems() []string {
	doubted := l.doubted.Load()
	if doubted == nil || !l.expected() {
		return nil
	}
	acts := view(l.replica, func(s *state.State) []string { return s.Unwarranted(doubted.at, doubted.contents) })
	if len(acts) == 0 {
		return nil
	}
	const shown = 5
	return []string{fmt.Sprintf(`%s shows %d acts that only a retired key has signed, and that aren't in force, such as %s: `+
		`give again those that are yours, and then run "slipway rotate"`, doubted.mirror, len(acts), strings.Join(acts[:min(len(acts), shown)], " and "))}
}

// takeWarrants serves [wire.PathWarrants]. Anyone may call, so nothing counts but what the warrants prove.
func (l *lateReader) takeWarrants(ctx context.Context, data []byte) error {
	if l.gateway.leader.Load() == nil {
		return fail.As(fail.ErrUnavailable, "this node doesn't lead")
	}
	found, err := checkpoint.Open(l.replica.keys(), nil, data)
	if err != nil {
		return err
	}
	if !l.anonymous.TryLock() {
		return fail.As(fail.ErrUnavailable, "another checkpoint is being read")
	}
	defer l.anonymous.Unlock()
	const server = "a server with no key"
	admin := credential.AdminKey(l.replica.repo.Authority)
	l.applying.Lock()
	err = l.executeAll(ctx, server, func(s *state.State) []state.Command { return s.WarrantedCommands(found, admin) })
	l.applying.Unlock()
	if err != nil {
		return err
	}
	return l.declarePatterns(ctx, server, found, admin)
}

func (l *lateReader) executeAll(ctx context.Context, mirror string, list func(*state.State) []state.Command) error {
	commands := view(l.replica, list)
	if len(commands) > 0 {
		l.replica.log.Warn("a mirror has keys or takedowns that a recovery or a rotation missed; they come into force, and slipway log --all lists them",
			"mirror", mirror, "changes", len(commands))
	}
	for _, command := range commands {
		if err := l.execute(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// fetch returns the mirror's checkpoint or, if a new one has taken its place by now, the displaced one.
func (l *lateReader) fetch(ctx context.Context, offer lateOffer) (*checkpoint.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, lateTimeout)
	defer cancel()
	client := l.replica.peers.Public(l.gateway.fence.MemberURLs())
	defer client.CloseIdleConnections()
	mirror := wire.NewClient(offer.url, client)
	if held, _ := mirror.Checkpoint(ctx, l.replica.keys(), nil); held.Position().KeySeq == offer.at.KeySeq {
		return held, nil
	}
	return mirror.Displaced(ctx, l.replica.keys())
}

func (l *lateReader) execute(ctx context.Context, command state.Command) error {
	if command.Takedown == nil {
		return l.gateway.propose(command).Err
	}
	return l.gateway.giveOrder(ctx, command.By, *command.Takedown)
}
