package lag

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
	"github.com/harborline/slipway/internal/base/delay"
)

// Slipway is the product as a [System]: its command line publishes, and a plain
// HTTP reader watches each mirror.
type Slipway struct {
	Publisher cluster.CLI
	Dir       string // where changes wait, as tar files
	Head      uint64 // the version that the next change builds on
	Stage     string // what a release lands
	Packages  Packages
	// Poll is the reader's pause between looks at a mirror that is behind. It
	// grows to 3% of the lag so far, which bounds both the cost and the error.
	Poll time.Duration
}

func (s *Slipway) tarPath(p Publish) string {
	return filepath.Join(s.Dir, fmt.Sprintf("change-%d.tar", p.Number))
}

// Prepare writes the change as a tar file.
func (s *Slipway) Prepare(ctx context.Context, p Publish) error {
	packages, err := s.Packages.files(ctx, p)
	if err != nil {
		return err
	}
	if p.Kind == standin.Release {
		p.Payload = nil // the stage has it
	}
	return standin.WriteTarFile(ctx, s.tarPath(p), append(packages, p.Files()...))
}

// Publish runs the publish command, and again while its exit code says to.
func (s *Slipway) Publish(ctx context.Context, p Publish) (version uint64, err error) {
	if p.Kind == standin.Storm {
		publisher := s.Publisher
		publisher.State = filepath.Join(s.Dir, fmt.Sprint("publisher-", p.Number))
		return publisher.Import(ctx, slices.Values(p.Payload))
	}
	args := []string{"publish", "--tar", s.tarPath(p), "--base", strconv.FormatUint(s.Head, 10), "--id", rand.Text()}
	if p.Kind == standin.Release {
		args = append(args, "--from-stage", s.Stage)
	}
	output, _, err := s.Publisher.Insist(ctx, args...)
	version, err = cluster.ParseNumber(output, err)
	if err != nil {
		return 0, err
	}
	if version <= s.Head {
		return 0, fmt.Errorf("a change to version %d was acknowledged as version %d", s.Head, version)
	}
	s.Head = version
	return version, os.Remove(s.tarPath(p))
}

// Follow asks a mirror for /latest while it lacks an acknowledged publish. A new
// version counts once a random range of its payload has come back right.
func (s *Slipway) Follow(ctx context.Context, r *Record, mirror int) error {
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: 3 * time.Second}).DialContext}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: 10 * time.Second}
	url := r.Mirrors[mirror].URL
	served := r.Served[mirror]

	var highest uint64
	for r.Origin.Await(ctx, served.Count()+1) {
		next := r.Publishes[served.Count()]
		waited := time.Since(next.Due)
		pause := max(s.Poll, waited*3/100, time.Millisecond)
		// A random pause keeps the readers of all mirrors out of step.
		delay.For(ctx, max(pause/2+mathrand.N(pause), soonest(next, r.Mirrors[mirror])-waited))
		latest, err := cluster.Latest(ctx, client, url)
		if err != nil {
			continue
		}
		if latest < highest {
			r.Wrong(fmt.Sprintf("%s went back from version %d to %d", url, highest, latest))
		}
		highest = latest
		n, acknowledged := slices.BinarySearchFunc(r.Publishes[:r.Origin.Count()], latest, func(p Publish, v uint64) int {
			return cmp.Compare(p.Version, v)
		})
		if !acknowledged || n < served.Count() {
			continue
		}
		switch err := watch.Probe(ctx, client, url, latest, r.Publishes[n].Payload); {
		case err == nil:
			served.Reach(n+1, time.Now())
		case errors.Is(err, watch.ErrWrongBytes):
			r.Wrong(err.Error())
		}
	}
	return nil
}

// soonest returns a lag that the mirror's link can't beat, so that the reader
// needn't look before then. It leaves a tenth for the link's burst.
func soonest(p Publish, m roster.Mirror) time.Duration {
	if p.Kind == standin.Small { // its text compresses
		return 0
	}
	return time.Duration(0.9 * float64(p.Size()) / float64(roster.Mbit) / float64(m.Mbit) * float64(time.Second))
}
