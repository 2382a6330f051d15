package chaos

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
)

// A release is a stage or a tag with one file, which meets a mishap between a drill's backup and its disaster.
// The ledger's stages only grow, so these are what shows whether a recovery remembers the rest.
type release struct {
	*drill
	mishap
	content []byte
}

// A mishap is the script of a release. Its name is also the stage's, the tag's, the key's and the job's id.
type mishap struct {
	name         string
	beforeBackup func(*release)
	afterBackup  func(*release)
	// atEnd is for a run in which some server that outlasted the disaster had heard of the mishap.
	atEnd func(*release)
}

// The exit codes that a release expects.
const (
	exitRefused   = 1
	exitUsage     = 2
	exitConflict  = 3
	exitNotFound  = 4
	exitTakenDown = 9
)

var mishaps = []mishap{
	{"open", (*release).stage, func(*release) {}, func(r *release) {
		r.wantEmbargo()
		r.stage() // the job runs again
		r.land()
	}},
	{"late", func(*release) {}, (*release).stage, func(r *release) {
		r.stage() // its id is free if it was lost
		r.land()
	}},
	{"reverted", (*release).stage, func(r *release) { r.must("revert", r.must("publish", "--from-stage", r.name)) }, func(r *release) {
		r.want([]int{0, exitUsage}, r.job()...)
		r.want([]int{exitNotFound}, "stage", "show", r.name)
		r.want([]int{exitNotFound}, "cat", r.path(), "--version", r.must("pin", "--origin"))
	}},
	{"dropped", func(r *release) {
		r.stage()
		r.must("stage", "spread", r.name)
	}, func(r *release) { r.must("stage", "drop", r.name) }, func(r *release) {
		r.want([]int{exitNotFound}, "stage", "show", r.name)
		r.stage()
		r.land()
	}},
	{"taken-down", (*release).stage, func(r *release) { r.takeDown("--stage", r.name) }, func(r *release) {
		r.must("stage", "resume", r.name)
		r.want([]int{exitTakenDown}, "publish", "--from-stage", r.name)
		r.load.NoteWithdrawn(r.path(), r.content)
	}},
	{"lifted", (*release).stage, func(r *release) { r.order("takedown", "--lift", r.takeDown("--stage", r.name)) }, func(r *release) {
		r.must("stage", "resume", r.name)
		r.want([]int{exitTakenDown}, "publish", "--from-stage", r.name)
		r.must("stage", "drop", r.name)
		r.stage()
		r.land()
	}},
	{"revoked", func(r *release) {
		r.must("grant", "publisher", r.name, "-o", r.key())
		r.must(append(r.job(), "--key", r.key())...)
		r.must("tag", r.name, r.must("pin", "--origin"), "--key", r.key())
	}, func(r *release) { r.order("revoke", r.name) }, func(r *release) {
		r.must("stage", "resume", r.name)
		r.want([]int{exitRefused}, "publish", "--from-stage", r.name)
		r.wantEmbargo()
		r.want([]int{exitRefused}, "tag", "--delete", r.name, "--key", r.key())
		r.must("ls", "--version", r.name)
	}},
	{"untagged", (*release).tag, func(r *release) { r.must("tag", "--delete", r.name) }, func(r *release) {
		r.want([]int{exitConflict}, "tag", r.name, r.must("pin", "--origin"))
	}},
	{"tag-reverted", (*release).tag, func(*release) {}, func(r *release) { r.wantFile(r.name) }},
	{"tag-taken-down", (*release).tag, func(r *release) { r.takeDown("--version", r.name) }, func(r *release) {
		r.want([]int{exitTakenDown}, "cat", r.path(), "--version", r.name)
		r.load.NoteWithdrawn(r.path(), r.content)
	}},
}

// startReleases comes before any backup.
func (d *drill) startReleases() error {
	for _, m := range mishaps {
		r, err := d.newRelease(m)
		if err != nil {
			return err
		}
		m.beforeBackup(r)
		d.releases = append(d.releases, r)
	}
	return nil
}

func (d *drill) newRelease(m mishap) (*release, error) {
	r := &release{d, m, make([]byte, 2<<10)}
	rand.Read(r.content)
	return r, errors.Join(os.MkdirAll(r.dir(), 0o755), os.WriteFile(filepath.Join(r.dir(), r.name), r.content, 0o644))
}

// upsetReleases returns once the witnesses have heard of every mishap.
func (d *drill) upsetReleases(witnesses ...*node) {
	if len(d.releases) == 0 || d.upset {
		return
	}
	d.upset = true
	for _, r := range d.releases {
		r.afterBackup(r)
	}
	d.publishAWhile()
	d.awaitCatchUp(witnesses...)
}

// checkReleases comes last. A drill without a recovery has its mishaps only now.
func (d *drill) checkReleases() {
	d.upsetReleases()
	for _, r := range d.releases {
		if d.recovered { // whatever it has missed, nothing happens by surprise
			r.want([]int{exitRefused, exitNotFound}, "publish", "--from-stage", r.name)
			r.want([]int{exitRefused, exitNotFound}, "stage", "spread", r.name)
		}
		if !d.unwitnessed {
			r.atEnd(r)
		}
	}
}

// path is outside the run's folder, and so out of the judge's sight.
func (r *release) path() string { return path.Join("releases", r.name, r.name) }
func (r *release) dir() string  { return filepath.Join(r.Scratch, "releases", r.name) }
func (r *release) key() string  { return r.dir() + ".key" }

// want runs a command on a new machine, and records any other exit code than those given.
func (r *release) want(codes []int, args ...string) string {
	cli := r.cluster.CLI
	cli.State = r.dir() + "-state"
	defer os.RemoveAll(cli.State)
	output, _, err := cli.Insist(r.ctx, args...)
	if code := cluster.ExitCode(err); !slices.Contains(codes, code) {
		r.recorder.Incident("release %q: %q exited %d, and not %d: %v", r.name, args, code, codes, err)
	}
	return output
}

func (r *release) must(args ...string) string { return strings.TrimSpace(r.want([]int{0}, args...)) }

func (r *release) job() []string {
	return []string{"publish", r.dir(), "--prefix", path.Dir(r.path()), "--stage", r.name, "--id", r.name}
}

func (r *release) stage() { r.must(r.job()...) }

func (r *release) land() (version string) {
	r.must("stage", "resume", r.name)
	version = r.must("publish", "--from-stage", r.name)
	r.wantFile(version)
	return version
}

// tag leaves the file only in a tagged version.
func (r *release) tag() {
	r.stage()
	version := r.land()
	r.must("tag", r.name, version)
	r.must("revert", version)
}

func (r *release) takeDown(flags ...string) (id string) {
	said := r.order(append([]string{"takedown", r.path(), "--reason", "a drill", "--json"}, flags...)...)
	if found := onlyAtOrigin.FindStringSubmatch(said); found != nil {
		return found[1]
	}
	var order struct{ ID json.Number }
	_ = json.Unmarshal([]byte(said), &order) // a failure is recorded
	return order.ID.String()
}

// onlyAtOrigin is how a takedown, a lift or a revocation says that it is in force, and that no mirror has it.
var onlyAtOrigin = regexp.MustCompile(`(\d*) is in force on the nodes in reach|no mirror has this revocation yet`)

// order is must for those commands. While the mirrors are cut off, it also returns that warning.
func (r *release) order(args ...string) string {
	if r.mirrorsCut {
		output, err := r.cluster.Run(r.ctx, args...)
		if err == nil {
			return output
		}
		if cluster.ExitCode(err) == exitUnavailable && onlyAtOrigin.MatchString(err.Error()) {
			return err.Error()
		}
	}
	return r.must(args...)
}

func (r *release) wantFile(version string) {
	if got := r.want([]int{0}, "cat", r.path(), "--version", version); got != string(r.content) {
		r.recorder.Incident("release %q: version %s lacks its bytes", r.name, version)
	}
}

func (r *release) wantEmbargo() {
	for _, n := range slices.Concat(r.members, r.mirrors) {
		body, _ := cluster.Get(r.ctx, http.DefaultClient, fmt.Sprintf("%s/objects/%x", n.URL, sha256.Sum256(r.content))) // a refusal is right
		if bytes.Contains(body, r.content) {
			r.recorder.Incident("release %q: %s gives its file by hash", r.name, n.Name)
		}
	}
}
