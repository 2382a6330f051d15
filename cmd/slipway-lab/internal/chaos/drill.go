package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/workload"
)

const (
	// drillRetention outlasts a drill.
	drillRetention = time.Hour
	// resumeLimit is how soon publishing must go on once the operator has done what the manual says.
	resumeLimit = 30 * time.Second
	// maxGivenUp is more versions than the drills' publishers have under way at once.
	maxGivenUp = 5

	exitUnavailable = 6
)

// A drill is a disaster that needs the operator, whose part it plays by the manual.
// Publishers and clients carry on throughout.
type drill struct {
	*lane
	ledger    *workload.Ledger
	usersRepo string // the repo.toml that was handed out

	takenAway  []*node // the servers that the script has put out of a recovery's reach
	fromBackup bool    // the recovery starts from an old disk
	backedUp   uint64  // a version that every backup has
	unlisted   []*node // mirrors that no list names
	recovered  bool
	mirrorsCut bool // the origin reaches no listed mirror while the releases have their mishaps

	releases []*release
	// upset says that they have had their mishaps, and unwitnessed that nobody who knows of those was in a recovery's reach.
	upset, unwitnessed bool
}

// upToAdvice is how "recover" says to go on without a version that nobody has whole.
var upToAdvice = regexp.MustCompile(`give it up with --up-to (\d+)`)

// addressAdvice is how it asks where a mirror is.
const addressAdvice = "name it with --mirror URL"

// withoutAdvice is how it says to go on without a server that is lost or cut off, or an earlier version.
var withoutAdvice = regexp.MustCompile(`for good, add((?: --without \S+)+)`)

// unheardServer is how it names each such server.
var unheardServer = regexp.MustCompile(`(?:origin node|mirror) (\S+) may have later`)

// rootlessVersions is how it names versions whose checkpoint reached a mirror before their roots did,
// or whose roots the mirrors had only heard of, and have dropped for later ones since it advised --up-to.
var rootlessVersions = regexp.MustCompile(`(?:a checkpoint names|a server has) version \d+, and no server that was found has any from (\d+)`)

// otherDamage is what else "--without damaged-files" gives up, besides earlier versions.
var otherDamage = regexp.MustCompile(`audit log|which mirrors never have|has all of version`)

// errAbandoned ends a drill whose record already says what went wrong.
var errAbandoned = errors.New("the drill was abandoned")

// runDrill plays a script, and audits the servers that are left.
func (r *run) runDrill(ctx context.Context, o workload.Options, script func(*drill) error) (err error) {
	d := &drill{lane: r.lane(ctx, "operator"), usersRepo: filepath.Join(r.Scratch, "handed-out.toml")}
	if err := d.handOut(); err != nil {
		return err
	}
	o.CLI.Repo = d.usersRepo
	o.Settle = resumeLimit
	if d.ledger, err = workload.StartLedger(ctx, o); err != nil {
		return err
	}
	r.load = d.ledger.Workload
	if o.Stages {
		if err := d.startReleases(); err != nil {
			return err
		}
	}
	d.publishAWhile()
	d.awaitCatchUp(slices.Concat(r.members, r.mirrors)...)
	switch err := script(d); {
	case err == nil:
		d.checkReleases()
	case !errors.Is(err, errAbandoned):
		return err
	}
	servers := slices.Concat(r.members, r.mirrors)
	d.ledger.Finish(ctx, urls(servers))
	r.inspect(ctx, servers)
	return ctx.Err()
}

// handOut gives publishers and clients the admin's repo.toml.
func (d *drill) handOut() error {
	text, err := os.ReadFile(d.cluster.Repo)
	if err != nil {
		return err
	}
	if err := os.WriteFile(d.usersRepo+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(d.usersRepo+".new", d.usersRepo)
}

// expect waits for something that the manual promises, and records its absence.
func (d *drill) expect(what string, limit time.Duration, done func() bool) error {
	if d.await(limit, done) {
		return nil
	}
	d.recorder.Incident("waited %v for %s", limit, what)
	return errAbandoned
}

// expectPublishing waits for every publisher to get an answer, and for several more versions.
func (d *drill) expectPublishing(when string) error {
	since := d.recorder.Now()
	if err := d.expect("publishing to resume "+when, resumeLimit, func() bool { return d.load.Resumed(since) }); err != nil {
		return err
	}
	if !d.publishAWhile() {
		d.recorder.Incident("publishing stopped again %s", when)
		return errAbandoned
	}
	return nil
}

// publishAWhile reports whether a few more versions were acknowledged.
func (d *drill) publishAWhile() bool {
	target := d.load.Acked() + 5 + d.Uint64N(10)
	return d.await(resumeLimit, func() bool { return d.load.Acked() >= target })
}

// holdLedger stops new changes, and waits until some servers have all the others.
func (d *drill) holdLedger(servers ...*node) {
	d.ledger.Hold(true)
	d.await(resumeLimit, d.ledger.Idle)
	d.awaitCatchUp(servers...)
}

func (d *drill) wait(length time.Duration) { d.await(length, func() bool { return false }) }

// note records something that was done to a node just now.
func (d *drill) note(n *node, kind history.FaultKind, detail string) {
	now := d.recorder.Now()
	d.recorder.Fault(history.Fault{Span: history.Span{Start: now, End: now}, Kind: kind, Server: n.URL, Detail: detail})
}

// cutPower ends the nodes at one moment, and takes their marks.
func (d *drill) cutPower(nodes ...*node) (err error) {
	for _, n := range nodes {
		n.Pause()
	}
	for _, n := range nodes {
		n.Kill()
		d.note(n, history.Reboot, "")
		err = errors.Join(err, os.RemoveAll(n.Marks))
	}
	return err
}

func start(nodes ...*node) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.Start())
	}
	return err
}

// separate cuts some servers off from others, until heal is called. Publishers and clients reach both.
func (d *drill) separate(some, others []*node) (heal func() error, _ error) {
	var flows []network.Flow
	for _, a := range some {
		d.note(a, history.Cut, fmt.Sprint("from ", urls(others)))
		for _, b := range others {
			flows = append(flows, network.Flow{From: a.host, To: b.host}, network.Flow{From: b.host, To: a.host})
		}
	}
	return network.Drop(d.ctx, flows...)
}

// allMirrors includes the liar.
func (d *drill) allMirrors() []*node { return slices.Concat(d.mirrors, d.unlisted, []*node{d.liar}) }

// takeBackup copies a node's disk while it is stopped, and returns the newest version known to be on it.
func (d *drill) takeBackup(n *node) (uint64, error) {
	version := d.newestOffered(n)
	d.backedUp = cmp.Or(d.backedUp, version)
	d.stop(n)
	d.note(n, history.Stop, "for a backup")
	if err := errors.Join(n.backUp(), n.Start()); err != nil {
		return 0, err
	}
	d.publishAWhile()
	d.awaitCatchUp(n)
	return version, nil
}

func (d *drill) newestOffered(nodes ...*node) (newest uint64) {
	for _, n := range nodes {
		newest = slices.Max(append(d.ledger.Offers(n.URL), newest))
	}
	return newest
}

// recoverOn runs "recover" on a node that is down, and starts it as the only member. The versions
// up to kept must survive. It returns the fault, to be recorded with its end.
func (d *drill) recoverOn(n *node, kept uint64, flags ...string) (history.Fault, error) {
	f := history.Fault{Span: history.Span{Start: d.recorder.Now()}, Kind: history.Recover, Server: n.URL, Kept: kept, Logged: kept}
	if d.fromBackup {
		f.Logged = d.backedUp
	}
	command := n.Command
	command.Args = []string{"recover", "--help"}
	if help, _ := command.Output(d.ctx); strings.Contains(help, "--watch") { // release 0.7.0 doesn't watch
		flags = append(slices.Clip(flags), "--watch=0")
	}
	command.Args = slices.Concat([]string{"recover", "--json"}, n.Args[1:], flags)
	output, err := command.Output(d.ctx)
	// A version that was on its way to the mirrors has to be given up by name. That excuses
	// nothing: the judge still asks for all up to kept.
	given := map[string]bool{}
	for tries := 1; tries < maxGivenUp && cluster.ExitCode(err) == exitUnavailable; {
		if strings.Contains(err.Error(), addressAdvice) && !given[addressAdvice] {
			given[addressAdvice] = true
			for _, mirror := range d.allMirrors() {
				command.Args = append(command.Args, "--mirror", mirror.URL)
			}
		} else if advice := upToAdvice.FindStringSubmatch(err.Error()); advice != nil {
			f.Detail = advice[0]
			command.Args = append(command.Args, "--up-to", advice[1])
			tries++
		} else if advice := withoutAdvice.FindStringSubmatch(err.Error()); advice != nil && !given[advice[1]] && d.mayGiveUp(err.Error(), advice[1], kept) {
			given[advice[1]] = true
			f.Detail += advice[1]
			command.Args = append(command.Args, strings.Fields(advice[1])...)
		} else {
			break
		}
		output, err = command.Output(d.ctx)
	}
	var result struct {
		Version  uint64
		LostTags []string `json:"lost_tags"`
	}
	if err == nil {
		err = json.Unmarshal([]byte(output), &result)
	}
	if err != nil {
		d.recorder.Incident("%v", err)
		return f, errAbandoned
	}
	f.Fresh, f.LostTags = result.Version, result.LostTags
	f.Detail += output
	d.members = []*node{n}
	d.recovered = true
	if err := n.Start(); err != nil {
		return f, err
	}
	if !d.administer("grant", "resume", "--all") {
		return f, errAbandoned
	}
	return f, nil
}

// mayGiveUp reports whether a refusal, and the flags that it advises, concern only what
// the script took away. The liar counts as that, and so do the versions since a backup.
func (d *drill) mayGiveUp(refusal, flags string, kept uint64) bool {
	onlyEarlierVersions := strings.Contains(refusal, "earlier versions") && !otherDamage.MatchString(refusal)
	allowed := map[string]bool{"--without": true, "damaged-files": d.fromBackup && onlyEarlierVersions}
	allowed["tagged-versions"] = kept != history.Everything // the judge still asks for each tag that had to survive
	if missing := rootlessVersions.FindStringSubmatch(refusal); missing != nil {
		first, _ := strconv.ParseUint(missing[1], 10, 64) // it is all digits
		allowed["acknowledged-versions"] = first > kept
	}
	for _, n := range append(slices.Clone(d.takenAway), d.liar) {
		allowed[n.URL] = true
		allowed[n.Name] = true
		allowed[address(n)] = true
	}
	for _, server := range unheardServer.FindAllStringSubmatch(refusal, -1) {
		if !allowed[server[1]] {
			return false
		}
		allowed["silent-mirrors"] = true // each of which the refusal names
	}
	if mirror := unwatchedMirror.FindStringSubmatch(refusal); mirror != nil {
		allowed["silent-mirrors"] = allowed[mirror[1]]
	}
	return !slices.ContainsFunc(strings.Fields(flags), func(word string) bool { return !allowed[word] })
}

// unwatchedMirror matches the refusal for a single mirror that wasn't heard to the end of the watch.
var unwatchedMirror = regexp.MustCompile(`\b1 of \d+ listed mirrors, such as (\S+), didn't answer`)

// finishRecovery records a recovery that everyone can now hear of. Nodes that were
// left behind get as long to stop as a publish may take to resume.
func (d *drill) finishRecovery(f history.Fault) error {
	f.End = d.recorder.Now() + judge.PublishLimit
	d.recorder.Fault(f)
	return d.expectPublishing("after the recovery")
}

// grow adds the spare node, as the manual's last step says.
func (d *drill) grow() error {
	if !d.administer("member", "add", address(d.spare), "-o", d.spareConfig) {
		return errAbandoned
	}
	d.members = append(d.members, d.spare)
	d.note(d.spare, history.Join, "")
	if err := errors.Join(d.spare.Start(), d.handOut()); err != nil {
		return err
	}
	return d.expect("the new member to be healthy", settle, d.allHealthy)
}
