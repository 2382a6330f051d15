package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// An openPublish is a publish whose stream of changes the test feeds by hand.
type openPublish struct {
	changes chan manifest.Change
	result  chan error
	fillers int
}

// startPublish uploads files, and returns their changes for the test to send.
func startPublish(t *testing.T, client *control.Client, uploaded files) (*openPublish, []manifest.Change) {
	return startPublishOn(t, client, request{}, uploaded)
}

func startPublishOn(t *testing.T, client *control.Client, r request, uploaded files) (*openPublish, []manifest.Change) {
	r.ID = begin(t, client)
	records, changes, err := change{Files: uploaded}.Build()
	check(t, errors.Join(err, client.Upload(t.Context(), r.ID, records)))
	p := &openPublish{changes: make(chan manifest.Change, 1<<16), result: make(chan error, 1)}
	go func() {
		_, err := client.Publish(t.Context(), r, func(yield func(manifest.Change, error) bool) {
			for c := range p.changes {
				if !yield(c, nil) {
					return
				}
			}
		})
		p.result <- err
	}()
	return p, changes
}

// send returns once the origin has worked on a change. It pushes that through every
// buffer with deletions of absent paths, which sort just after it.
func (p *openPublish) send(c manifest.Change) {
	p.changes <- c
	for range 2000 {
		p.fillers++
		p.changes <- manifest.Change{Path: fmt.Sprintf("%s-/%0200d", c.Path, p.fillers)}
	}
	time.Sleep(time.Second)
}

func (p *openPublish) finish() error {
	close(p.changes)
	return <-p.result
}

// takeDownBad takes down the file named "bad".
func takeDownBad(t *testing.T, c *cluster) (order uint64) {
	return testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "bad", Reason: "malware"})).ID
}

func TestAFalseHashNeverLandsThoughItsRefusalGoesStale(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		head := c.Publish(files{"bad": "malware"})
		order := takeDownBad(t, c)
		client := c.Client(c.AdminKey)
		p, changes := startPublish(t, client, files{"c": "malware", "d": noise(1, 900_000)})
		p.send(changes[0])
		testrepo.Must(control.LiftTakedown.Do(t.Context(), client, order))
		check(t, client.Upload(t.Context(), begin(t, client), []object.Record{object.New([]byte("malware")).Record}))
		changes[1].New.Sum = object.Sum([]byte("another file"))
		p.changes <- changes[1]
		wantError(t, p.finish(), fail.ErrTakenDown)
		if now := c.Publish(nil); now != head {
			t.Errorf("the head went from %d to %d", head, now)
		}
	})
}

func TestARefusedStreamThatStaysOpenHoldsUpNobody(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "malware"})
		takeDownBad(t, c)
		p, changes := startPublish(t, c.Client(c.AdminKey), files{"c": "malware"})
		p.send(changes[0])
		c.Publish(files{"c": "in the way"})
		p.send(manifest.Change{Path: "d", New: manifest.Entry{Kind: manifest.File, Size: 9, Sum: object.ID{1}, Tree: object.ID{2}}})
		p.send(manifest.Change{Path: "e"})
		began := time.Now()
		c.Publish(files{"other": "publisher"})
		if took := time.Since(began); took > time.Second {
			t.Errorf("another publish waited for %v", took)
		}
		wantError(t, p.finish(), nil)
	})
}

func TestALaggardGetsPastAnEntryThatWasRefusedInTheLog(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		builder := c.Client(c.Grant(credential.Publisher, "builder"))
		laggard := follower(c)
		laggard.Stop()
		p, changes := startPublish(t, builder, files{"g": "never published"})
		p.send(changes[0])
		check(t, c.Admin.Revoke(t.Context(), "builder"))
		wantError(t, p.finish(), control.ErrDenied)
		head := c.Publish(files{"f": "two"})
		time.Sleep(time.Minute)
		for _, n := range otherNodes(c, laggard) {
			awaitStored(t, c, n, changes[0].New.Sum, http.StatusNotFound)
		}
		laggard.Start()
		wantFiles(t, laggard, head, files{"f": "two", "g": ""})
	})
}

func TestAConflictOnTheLongestPathsIsAConflict(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		folder := strings.Repeat(strings.Repeat("&", 252)+"/", 16)
		mine, theirs := files{}, files{}
		for i := range 100 {
			theirs[fmt.Sprint(folder, i)] = "theirs"
			mine[fmt.Sprint(folder, i)] = "mine"
		}
		c.Publish(theirs)
		_, err := change{Files: mine}.Send(t.Context(), c.Client(c.AdminKey))
		if conflict, ok := errors.AsType[*manifest.ConflictError](err); !ok || len(conflict.Paths) != len(mine) {
			t.Errorf("got %.200v", err)
		}
	})
}
