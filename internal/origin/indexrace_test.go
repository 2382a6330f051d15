package origin_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// Publishers add, delete and index a few packages blindly, while leaders are killed. Only the origin keeps the versions whole.
func TestNoVersionHasABrokenIndexWhilePublishersRaceAndLeadersDie(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"pool/keep": "", "dists/0/Packages": "", "dists/1/Packages": ""})
		var refused atomic.Int64
		var publishers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		for seed := range uint64(6) {
			client, random := c.Client(c.AdminKey), rand.New(rand.NewPCG(seed, 0))
			publishers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(4)) * 100 * time.Millisecond) {
					name, size := fmt.Sprint("pool/", random.IntN(4)), 1+random.IntN(2)
					edit := []change{
						{Files: files{name: strings.Repeat("x", size)}},
						{Delete: []string{name}},
						{Files: files{fmt.Sprintf("dists/%d/Packages", random.IntN(2)): fmt.Sprintf("Filename: %s\nSize: %d\n", name, size)}},
					}[seed%3]
					edit.Request = control.Request{Overwrite: true}
					if _, err := edit.Send(ctx, client); errors.Is(err, fail.ErrConflict) {
						refused.Add(1)
					}
				}
			})
		}
		for range 2 {
			time.Sleep(2 * time.Second)
			leader := c.Leader()
			leader.Stop()
			time.Sleep(2 * time.Second)
			leader.Start()
		}
		stop()
		publishers.Wait()

		head, named := c.Publish(files{"last": ""}), 0
		reader := testrepo.Must(session.Open(session.Options{Repo: c.Repo, StateDir: t.TempDir(), Timeout: time.Minute}))
		defer reader.Close()
		for version := uint64(1); version <= head; version++ {
			named += wantWholeIndexes(t, reader, version)
		}
		if refused.Load() == 0 || named == 0 {
			t.Errorf("%d were refused, and %d versions named %d packages", refused.Load(), head, named)
		}
	})
}

// wantWholeIndexes returns how many packages a version's lists name.
func wantWholeIndexes(t *testing.T, reader *session.Reader, version uint64) (named int) {
	s := testrepo.Must(reader.At(t.Context(), version))
	defer s.Close()
	for _, list := range []string{"dists/0/Packages", "dists/1/Packages"} {
		file := testrepo.Must(s.Resolve(t.Context(), list))
		if file.Size == 0 {
			continue
		}
		var name string
		var size uint64
		testrepo.Must(fmt.Sscanf(string(testrepo.Must(s.Get(t.Context(), file.Sum)).Plain), "Filename: %s\nSize: %d\n", &name, &size))
		if found, err := s.Resolve(t.Context(), name); err != nil || found.Size != size {
			t.Errorf("in version %d, %s names %s of %d bytes, which has %d: %v", version, list, name, size, found.Size, err)
		}
		named++
	}
	return named
}
