package origin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// A Recovery makes one stopped node the only member of a new cluster, with
// every version that it or another server still has.
//
// Until it replaces the log it only adds objects to the store. By then it has read all
// that it keeps, and the operator has given up by name whatever it could not get.
type Recovery struct {
	Config Config
	Dir    string
	Decisions
	// Meet, unless nil, finds the other servers, and returns the origin nodes' logs.
	Meet func(Disk) (consensus.Survivors, error)
	// Search asks those servers for what the best log may lack.
	Search func(Survivor) (Found, error)
	// Rekey extends the chain that was found with a list that ends the current key at
	// version last and opens a fresh range. It returns the new key's secret, and saves nothing.
	Rekey func(last uint64) (chain *trust.Chain, secret string, err error)
	// DryRun stops short of Rekey. The result then has no Head.
	DryRun bool
	Logger *slog.Logger
}

// errDryRun leaves the log as it is.
var errDryRun = errors.New("this is a dry run")

// A Disk is what the stopped node's folder says of the origin.
type Disk struct {
	Chain   *trust.Chain // the key lists that the node has announced
	Mirrors trust.MirrorList
	Log     consensus.Log
	Fence   []byte // the key list of a recovery that left the node behind, or nil
	Shown   Shown
}

// A Survivor is what the best log and the stopped node's store know.
type Survivor struct {
	Chain          *trust.Chain // the key lists in the log, committed or not
	CommittedChain *trust.Chain
	Head           uint64 // the last version in the log, committed or not
	Committed      uint64 // the last that the log marks as committed
	HaltedBy       uint64 // a version that the origin was shown and lacks, or 0
	Stored         []trust.SignedRoot
	// Root returns one of the log's retained versions.
	Root func(version uint64) (trust.SignedRoot, bool)
}

// Found is what other servers have. All but their clocks and Shown has been verified.
type Found struct {
	Chain     *trust.Chain // nil for the log's; it may leave out lists that weren't committed
	Roots     []trust.SignedRoot
	Saved     trust.SignedRoot // the state folder's newest, which is only for its stamp if no server has it
	Shared    []uint64         // see [state.Evidence]
	Takedowns []trust.Takedowns
	Shown     []Shown           // to the other survivors
	Noted     []trust.Takedowns // the admin's own copies, which no thief can have signed
	Revoked   []string          // the keys that the admin has noted as revoked
	Sources   []fetch.Source    // best first
	Clocks    []time.Duration   // how far each server's is ahead of this machine's
}

// Recovered describes the cluster that a [Recovery] made.
type Recovered struct {
	Config    Config
	Choice    consensus.Choice
	Plan      state.Plan
	Head      uint64          // the plan's content, under the first new number
	Lost      []uint64        // earlier versions that could not be kept
	Seen      uint64          // the highest number that any log or server knew
	Orders    []trust.Order   // the takedowns that the log lacked
	Suspended []control.Grant // the keys that await the admin's word
	// ClockAhead is how far this machine's clock was taken to be ahead.
	ClockAhead time.Duration
}

// Run carries out the recovery. The node must then be started with the config that it returns.
func (r Recovery) Run(ctx context.Context) (done Recovered, err error) {
	r.Logger = cmp.Or(r.Logger, slog.Default())
	first, err := r.Config.Repo.Chain()
	if err != nil {
		return done, err
	}
	if _, err := os.Stat(filepath.Join(r.Dir, logDirName)); err != nil {
		return done, fail.As(fail.ErrUsage, "%s is not an origin node's data folder: %w", r.Dir, err)
	}
	objects, err := openStore(r.Dir, store.OS, r.Logger)
	if err != nil {
		return done, err
	}
	defer func() { err = errors.Join(err, objects.Close()) }()
	board, err := bulletin.Open(objects, first)
	if err != nil {
		return done, err
	}
	old, err := r.meet(objects, board)
	if err != nil {
		return done, err
	}
	const lease = "recover"
	if err := objects.Lease(lease); err != nil {
		return done, err
	}
	defer func() { err = errors.Join(err, objects.Release(lease)) }()

	done.Config = r.Config
	done.Config.Cluster = NewClusterName(r.Config.Repo.Name)
	done.Config.OnlineKey = ""
	done.Config.Members = []control.Member{{ID: r.Config.ID, Address: r.Config.Address()}}
	replay := &offline{first: first, state: state.New(first)}
	kept := newSalvage(objects, r.Logger)
	err = consensus.Recover(done.Config.logConfig(r.Dir, r.Logger), old, replay, func(choice consensus.Choice) ([]byte, error) {
		done.Choice = choice
		command, err := r.prepare(ctx, kept, board, replay, &done)
		if err != nil {
			return nil, err
		}
		return state.Command{Recover: command, Time: time.Now().Add(-done.ClockAhead).UTC().Truncate(time.Second)}.Encode()
	})
	if errors.Is(err, errDryRun) {
		return done, nil
	}
	if err != nil {
		return done, err
	}
	done.Head = replay.state.Head().Version
	done.Suspended = replay.state.SuspendedGrants()
	// The orders erase files, so they wait until nothing can be refused any more.
	if err := errors.Join(board.AdoptTakedowns(replay.state.TakedownsNote()), kept.pinHoled()); err != nil {
		return done, fmt.Errorf("%w; mend that and run the recovery again", err)
	}
	return done, nil
}

func (r Recovery) meet(objects *store.Store, board *bulletin.Board) (old consensus.Survivors, err error) {
	settings := r.Config.logConfig(r.Dir, r.Logger)
	if r.Meet != nil {
		own, err := consensus.ReadLog(settings.Dir)
		if err != nil {
			return old, err
		}
		fence, _ := objects.Meta(fenceKey) // the store is open
		if old, err = r.Meet(Disk{Chain: board.Chain(), Mirrors: board.State().Mirrors, Log: own, Fence: fence, Shown: readShown(objects)}); err != nil {
			return old, err
		}
	}
	old.Members = append(old.Members, settings.Members...)
	return old, nil
}

// prepare decides what to keep, fetches it, and has the new key list signed.
func (r Recovery) prepare(ctx context.Context, kept *salvage, board *bulletin.Board, replay *offline, done *Recovered) (*state.Recover, error) {
	committed := replay.at(done.Choice.Commit)
	known := Survivor{
		Chain: replay.state.Chain(), CommittedChain: replay.state.Chain().Through(committed.keyList),
		Head: replay.state.Head().Version, Committed: committed.version, HaltedBy: replay.state.HaltedBy(),
		Stored: append(kept.store.Versions(), board.State().Newest), Root: replay.state.Root,
	}
	found, err := r.Search(known)
	if err != nil {
		return nil, err
	}
	keys := cmp.Or(found.Chain, known.Chain)
	if shared := sharedLists(keys, known.Chain); shared < known.Chain.Seq() {
		done.Choice.Elected = false // the other nodes went on without the end of this log
		if err := replay.rewind(shared); err != nil {
			return nil, err
		}
	}
	log := replay.state
	// A later key list may have closed a key's range below what this disk holds.
	retired := func(root trust.SignedRoot) bool {
		_, err := keys.OpenRoot(root.Note)
		return err != nil
	}
	signed := slices.DeleteFunc(slices.Concat(found.Roots, known.Stored), retired)
	done.Seen = log.Head().Version
	done.ClockAhead = r.clockAhead(found.Clocks)
	for _, root := range signed {
		done.Seen = max(done.Seen, root.Version)
	}
	dated := signed
	if found.Saved.Version > done.Seen {
		dated = append(slices.Clip(signed), found.Saved)
	}
	for _, root := range dated {
		if age := time.Since(time.Unix(root.Stamp, 0)); age >= 0 { // no server's clock may date the recovery before a version
			done.ClockAhead = min(done.ClockAhead, age)
		}
	}
	done.Plan = log.PlanRecovery(state.Evidence{Committed: known.Committed, Elected: done.Choice.Elected, Signed: signed, Shared: found.Shared, UpTo: r.UpTo})
	switch {
	case done.Plan.Content.Version > 0:
	case done.Seen > 0:
		return nil, fail.As(fail.ErrNotFound, "no version up to %d is left", r.UpTo)
	case !log.Founded():
		return nil, fail.As(fail.ErrUnavailable, "the log is empty, and no other server has a version: name a mirror with --mirror")
	}
	if err := r.Refuse(r.doubtsAbout(done.Choice, done.Plan)); err != nil {
		return nil, err
	}

	trusted := slices.Clone(found.Noted)
	var doubtful []trust.Takedowns
	onDisk := []trust.Takedowns{board.State().Takedowns.Takedowns}
	for _, shown := range append(slices.Clip(found.Shown), readShown(kept.store)) {
		onDisk = append(onDisk, shownOrders(shown.Takedowns, keys, log.Chain().Seq()))
	}
	for _, note := range slices.Concat(found.Takedowns, onDisk) {
		if r.UpTo == 0 && note.Serial>>32 == keys.Seq() {
			trusted = append(trusted, note)
		} else {
			doubtful = append(doubtful, note)
		}
	}
	if done.Choice.Elected {
		committed.orders = log.Takedowns().Orders
	}
	orders, err := r.chooseOrders(log.MergeOrders(committed.orders, trusted, doubtful))
	if err != nil {
		return nil, err
	}
	logs := log.Takedowns().Orders
	for i, order := range orders {
		if i >= len(logs) {
			done.Orders = append(done.Orders, order)
		} else if logs[i].Lifted && !order.Lifted {
			r.Logger.Warn("nothing shows that the lifting of a takedown was committed, so the order stands", "order", order.ID)
		}
	}

	var earlier []trust.SignedRoot
	for _, root := range log.Kept(done.Plan) {
		if retired(root) || kept.holdsAnother(root) {
			done.Lost = append(done.Lost, root.Version)
		} else {
			earlier = append(earlier, root)
		}
	}
	if err := kept.begin(ctx, found.Sources, orders, r.gaveUp(DamagedFiles)); err != nil {
		return nil, err
	}
	if err := r.obtainContent(ctx, kept, done.Plan.Content.Root, versionBefore(done.Plan, log)); err != nil {
		return nil, err
	}
	incomplete, recordLost, err := r.obtainPast(ctx, kept, earlier, log.Record.Tree)
	if err != nil {
		return nil, err
	}
	done.Lost = append(done.Lost, incomplete...)
	command := &state.Recover{
		Plan: done.Plan, Lost: done.Lost, Takedowns: orders, Revoked: found.Revoked,
		Retention: time.Duration(r.Config.Retention), RecordLost: recordLost,
	}
	earlier = slices.DeleteFunc(earlier, func(root trust.SignedRoot) bool { return slices.Contains(incomplete, root.Version) })
	if err := r.allowForLosses(ctx, kept, keys, command, earlier, versionsGivenUp(dated, log, done.Plan), time.Now().Add(-done.ClockAhead)); err != nil {
		return nil, err
	}

	if r.DryRun {
		return nil, errDryRun
	}

	// The old key stays good for whatever other servers are offering.
	last := done.Seen
	if r.UpTo > 0 {
		last = min(last, r.UpTo)
	}
	chain, secret, err := r.Rekey(last)
	if err != nil {
		return nil, err
	}
	command.Lists = state.Lists(chain)
	command.Secret = secret
	return command, nil
}

// doubtsAbout returns what the chosen log and history may be without.
func (r Recovery) doubtsAbout(choice consensus.Choice, plan state.Plan) (missing []Missing) {
	if choice.Cut && !choice.Elected {
		missing = append(missing, Missing{PermanentRecord, "the best log is damaged, so its later grants and revocations are lost, and the permanent record would lack them"})
	}
	if r.UpTo > 0 && plan.Forked > 0 && len(plan.Adopted) > 0 {
		why := fmt.Sprintf("version %d was published twice, so the version %d that would be kept may be a thief's (it is by %q, with the tree %s): "+
			"give an --up-to below the fork, or stop the servers that have the false one", plan.Forked, plan.Content.Version, plan.Content.Publisher, plan.Content.Tree)
		missing = append(missing, Missing{OtherHistory, why})
	}
	return missing
}

// shownOrders opens a note that a mirror showed a node, unless a key list up to seq has since dismissed it.
func shownOrders(note []byte, keys *trust.Chain, seq uint64) trust.Takedowns {
	claimed, err := trust.ParseTakedowns(note)
	if err != nil || claimed.Serial>>32 < seq {
		return trust.Takedowns{}
	}
	shown, _ := keys.Through(claimed.Serial >> 32).OpenTakedowns(note) // or none
	return shown.Takedowns
}

// sharedLists returns how many key lists two chains have in common.
func sharedLists(a, b *trust.Chain) uint64 {
	seq := min(a.Seq(), b.Seq())
	for !bytes.Equal(a.Note(seq), b.Note(seq)) {
		seq--
	}
	return seq
}

// clockAhead returns how far this machine's clock is ahead of the median of all, or 0 if that is not far.
// A stamp from the future would put all later ones there, so no mirror's word can move it forward.
func (r Recovery) clockAhead(servers []time.Duration) time.Duration {
	all := slices.Sorted(slices.Values(append(slices.Clip(servers), 0)))
	median := all[(len(all)-1)/2]
	if median.Abs() <= clockTolerance {
		return 0
	}
	r.Logger.Warn("this machine's clock is far from the servers', so the new version gets the earlier time", "servers_ahead", median.Round(time.Second))
	return max(0, -median)
}

// allowForLosses fills in the parts of the command that guard against what nobody could
// supply: the files' later times, and the requests' names. The versions are those that are kept.
func (r Recovery) allowForLosses(ctx context.Context, kept *salvage, keys *trust.Chain, command *state.Recover, versions, givenUp []trust.SignedRoot, now time.Time) (err error) {
	content := command.Plan.Content
	command.Stamp = stampAfter(givenUp, state.NextStamp(content.Root, now.Unix()+1)) // a lost version may be of this very second
	for _, order := range command.Takedowns {                                        // or what is published next would count as erased
		command.Stamp = max(command.Stamp, order.Stamp+1)
	}
	var from trust.SignedRoot
	adopted := versions
	for len(adopted) > 0 && adopted[0].Version <= command.Plan.Certain {
		from = adopted[0]
		adopted = adopted[1:]
	}
	names := r.adoptedNames(command.Plan, keys)
	for _, ofRoot := range names {
		command.Named = append(command.Named, ofRoot.Landed...)
	}
	command.Nameless, err = kept.namelessChanges(ctx, from, adopted, names)
	if err != nil || kept.damaged { // with damage, no new tree can be sealed
		return err
	}
	replaced := r.replacedBy(ctx, kept, content.Tree, givenUp)
	command.Tree, err = kept.restamp(ctx, content.Tree, replaced, versions, command.Stamp)
	return err
}

// versionBefore returns the newest version below a plan's content whose root is at hand, or 0. Mirrors skip versions.
func versionBefore(plan state.Plan, log *state.State) (before uint64) {
	for _, root := range slices.Concat(log.Roots(), plan.Adopted) {
		if root.Version < plan.Content.Version {
			before = max(before, root.Version)
		}
	}
	return before
}

// obtainContent makes the version whole that the fresh range begins with. The version before is the one to fall back on.
func (r Recovery) obtainContent(ctx context.Context, kept *salvage, content trust.Root, before uint64) error {
	err := kept.obtain(ctx, content.Tree)
	if !errors.Is(err, errNotWhole) {
		return err
	}
	ways := "start the other survivors, or name more mirrors with --mirror"
	if len(r.DropOrders) > 0 {
		ways += ", or, since servers erase the files of true takedowns, give --keep-takedown for one that you dropped"
	}
	if before > 0 {
		ways += fmt.Sprintf(", or give it up with --up-to %d, the last before it that was found", before)
	}
	if kept.sealed(content.Tree) {
		ways += ", or keep it as it is, and then publish the files again that slipway verify finds, with --without " + DamagedFiles
	}
	return fail.As(fail.ErrUnavailable, "no server that answered has all of version %d (%v): %s", content.Version, err, ways)
}

// obtainPast makes the earlier versions and the permanent record whole, and returns
// what the operator has agreed to do without.
func (r Recovery) obtainPast(ctx context.Context, kept *salvage, roots []trust.SignedRoot, record object.ID) (lost []uint64, recordLost bool, _ error) {
	for _, root := range roots {
		if err := kept.obtain(ctx, root.Tree); errors.Is(err, errNotWhole) {
			lost = append(lost, root.Version)
		} else if err != nil {
			return nil, false, fmt.Errorf("fetch version %d: %w", root.Version, err)
		}
	}
	err := kept.obtain(ctx, record)
	recordLost = errors.Is(err, errNotWhole)
	if err != nil && !recordLost {
		return nil, false, fmt.Errorf("fetch the permanent record: %w", err)
	}

	var missing []Missing
	if len(lost) > 0 {
		missing = append(missing, Missing{IncompleteVersions, fmt.Sprintf("no server gave all of these earlier versions, which would expire: %v", lost)})
	}
	if recordLost {
		missing = append(missing, Missing{PermanentRecord, "no server gave all of the permanent record, which would begin again from its latest acts"})
	}
	return lost, recordLost, r.Refuse(missing)
}

// NewClusterName returns a name that no other cluster of the repository has had.
func NewClusterName(repository string) string { return repository + "-" + rand.Text()[:12] }
