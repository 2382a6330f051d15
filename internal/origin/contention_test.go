package origin_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// manyFolders has too many nodes to be remade in a turn.
func manyFolders() files {
	all := files{}
	for i := range 1200 {
		all[fmt.Sprint("pool/large/", i, "/f")] = fmt.Sprint(i)
	}
	return all
}

// keepPublishing sends one change after another. stop returns the longest that one took.
func keepPublishing(t *testing.T, client *control.Client, next func(i int) change) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	var longest time.Duration
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			began := time.Now()
			if _, err := next(i).Send(t.Context(), client); err != nil {
				t.Error(err)
				return
			}
			longest = max(longest, time.Since(began))
		}
	})
	return func() time.Duration {
		cancel()
		running.Wait()
		return longest
	}
}

func TestALargePublishLandsAmongSmallOnesAndDelaysNone(t *testing.T) {
	acrossRegions(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stop := keepPublishing(t, client, ownFile)
		version := testrepo.Must(change{Files: manyFolders()}.Send(t.Context(), client)).Version
		at := fmt.Sprint(c.Leader().URL, "/v/", version, "/pool/")
		large, lastSmall := lastModified(t, at+"large/7/f"), lastModified(t, at+fmt.Sprint(version-3))
		if ahead := time.Until(large); ahead > 2*time.Second || !large.After(lastSmall) {
			t.Errorf("its files are %v ahead of the clock, and %v after the version before", ahead, large.Sub(lastSmall))
		}
		if longest := stop(); longest > 3*roundTrip {
			t.Errorf("a small publish took %v", longest)
		}
		want := files{"pool/large/1199/f": "1199"}
		for i := range int(version) - 2 {
			want[fmt.Sprint("pool/", i)] = fmt.Sprint("package ", i)
		}
		wantFiles(t, follower(c), version, want)
	})
}

func TestOnlyThoseWhoKeepChangingALargePublishsPathWaitForIt(t *testing.T) {
	acrossRegions(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		stopOthers := keepPublishing(t, client, ownFile)
		stopRival := keepPublishing(t, client, func(i int) change {
			return change{Request: request{Overwrite: true}, Files: files{"index": fmt.Sprint(i)}}
		})
		large := change{Request: request{Overwrite: true}, Files: manyFolders()}
		large.Files["index"] = "large"
		outcome, err := large.Send(t.Context(), client)
		stopRival()
		if longest := stopOthers(); longest > 3*roundTrip {
			t.Errorf("a publish to other paths took %v", longest)
		}
		check(t, err)
		wantFiles(t, follower(c), outcome.Version, files{"index": "large", "pool/large/7/f": "7", "pool/0": "package 0"})
	})
}

// One that looked only at what had committed would miss turn after turn at once, and then wait for a stamp like the largest.
func TestASlowPublishWaitsForTheVersionThatOvertookIt(t *testing.T) {
	acrossRegions(t, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		slow := change{Request: request{ID: begin(t, client), Overwrite: true}, Files: files{"index": "slow"}}
		for i := range 1100 {
			slow.Files[fmt.Sprint("pool/", i)] = ""
		}
		stopRival := keepPublishing(t, client, func(i int) change {
			return change{Request: request{Overwrite: true}, Files: files{"index": fmt.Sprint(i)}}
		})
		defer stopRival()
		time.Sleep(roundTrip / 2)
		stopSecond := keepPublishing(t, client, func(i int) change {
			return change{Request: request{Overwrite: true}, Files: files{"index": fmt.Sprint("second ", i)}}
		})
		defer stopSecond()
		time.Sleep(roundTrip / 4)
		began := time.Now()
		outcome, err := slow.Send(t.Context(), client)
		check(t, err)
		wantRoundTrips(t, began, 7.5)
		wantFiles(t, follower(c), outcome.Version, files{"index": "slow"})
	})
}

func TestLargePublishesTogetherWaitForNoClockAndRunNoStampAhead(t *testing.T) {
	const builders = 8
	for _, burst := range []int{1, 10} { // edits of one path, each of which takes a second's stamp
		t.Run(fmt.Sprint(burst), func(t *testing.T) {
			acrossRegions(t, func(t *testing.T, c *cluster) {
				client := c.Client(c.AdminKey)
				for i := range burst {
					testrepo.Must(change{Request: request{Overwrite: true}, Files: files{"index": fmt.Sprint(i)}}.Send(t.Context(), client))
				}
				began := time.Now()
				var building sync.WaitGroup
				for builder := range builders {
					built := files{}
					for i := range 600 {
						built[fmt.Sprintf("arch%d/%d/%[1]d-%d", builder, i)] = ""
					}
					building.Go(func() {
						if _, err := (change{Files: built}).Send(t.Context(), client); err != nil {
							t.Error(err)
						}
					})
				}
				building.Wait()
				if took := time.Since(began); took > 10*time.Second {
					t.Errorf("they took %v", took)
				}
				later := lastModified(t, fmt.Sprint(c.Leader().URL, "/v/", c.Publish(files{"later": "1"}), "/later"))
				if ahead := later.Sub(began); ahead > time.Duration(burst+builders+5)*time.Second {
					t.Errorf("a later file is dated %v after their start", ahead)
				}
			})
		})
	}
}
