package origin_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// actsOf returns the record's matching acts, oldest first, as lines.
func actsOf(t *testing.T, c *testcluster.Cluster, query control.RecordQuery) (lines []string) {
	t.Helper()
	for act, err := range c.Admin.Record(t.Context(), query) {
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, fmt.Sprintf("%s %s %d %.9q %v", act.By, act.Action, act.Version, act.Subject, act.Paths))
	}
	slices.Reverse(lines)
	return lines
}

func wantActs(t *testing.T, c *testcluster.Cluster, query control.RecordQuery, want ...string) {
	t.Helper()
	if got := actsOf(t, c, query); !slices.Equal(got, want) {
		t.Errorf("the record for %+v is\n%q, not\n%q", query, got, want)
	}
}

func TestTheRecordOutlivesRetentionAndEveryDisk(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: 10 * time.Second}, func(t *testing.T, c *testcluster.Cluster) {
		ctx := t.Context()
		must := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		builder := c.Client(c.Grant(credential.Publisher, "builder", "pool"))
		c.Publish(map[string]string{"index": "1"})
		must(testcluster.Change{Files: map[string]string{"pool/bad\n\xff": "malware"}}.Send(ctx, builder))
		must(c.Admin.TakeDown(ctx, control.Takedown{Path: "pool/bad\n\xff", Reason: "malware"}))
		must(testcluster.Change{Request: control.Request{Revert: 2}}.Send(ctx, c.Client(c.AdminKey)))
		must(nil, c.Admin.Revoke(ctx, "builder"))
		must(nil, c.Admin.Revoke(ctx, "builder"))
		must(nil, c.Admin.Lift(ctx, 1))

		// Each node in turn loses its disk, and the record grows while it is away.
		var last uint64
		for _, node := range c.Nodes {
			node.Stop()
			for i := range 30 {
				last = c.Publish(map[string]string{"index": fmt.Sprint(node.Address, i)})
				time.Sleep(time.Second)
			}
			node.Wipe()
			node.Start()
			node.AwaitVersion(last)
		}
		time.Sleep(time.Minute)

		grant := `admin grant 0 "publisher" [pool]`
		publish := "builder publish 2 \"\" [pool pool/bad\n\xff]"
		wantActs(t, c, control.RecordQuery{Name: "builder"}, grant, publish, `admin revoke 0 "builder" []`)
		wantActs(t, c, control.RecordQuery{Path: "pool"}, grant, publish,
			"admin takedown 0 \"order 1 o\" [pool/bad\n\xff]", "admin revert 3 \"of 2\" [pool pool/bad\n\xff]")
		if got := len(actsOf(t, c, control.RecordQuery{Path: "index"})); got != 91 {
			t.Errorf("the record has %d changes of the index, not 91", got)
		}
		if grants, err := c.Admin.Grants(ctx); err != nil || len(grants) > 0 {
			t.Errorf("the grants in force are %v (%v)", grants, err)
		}
	})
}

func TestALongRecordIsReadInPagesWithNothingRepeated(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		var want []string
		for i := range 700 {
			name := fmt.Sprint(i)
			c.Grant(credential.Mirror, name)
			want = append(want, fmt.Sprintf("admin grant 0 %.9q []", "mirror "+name))
			if i%70 == 0 {
				time.Sleep(2 * time.Minute)
			}
		}
		wantActs(t, c, control.RecordQuery{}, want...)
	})
}

func TestRecoveryOnASurvivorThatIsBehindKeepsTakedownsAndTheRecord(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: 10 * time.Second}, func(t *testing.T, origin *testcluster.Cluster) {
		leader := origin.Leader()
		others := slices.DeleteFunc(slices.Clone(origin.Nodes), func(n *testcluster.Node) bool { return n == leader })
		behind, ahead := others[0], others[1]
		behind.AwaitVersion(origin.Publish(map[string]string{"bad": "malware"}))
		behind.Stop()
		origin.Publish(map[string]string{"worse": noise(1, 600_000)})
		for _, path := range []control.Path{"bad", "worse"} {
			_, err := origin.Admin.TakeDown(t.Context(), control.Takedown{Path: path, Reason: "malware"})
			check(t, err)
		}
		time.Sleep(time.Minute) // so that the record has a segment
		leader.Wipe()

		done, err := recoveryOf(origin, behind).Run(t.Context())
		check(t, err)
		ahead.Stop()
		behind.Start()
		behind.AwaitVersion(done.Version)
		for _, path := range []string{"bad", "worse"} {
			if status, body := get(fmt.Sprintf("%s/v/%d/%s", behind.URL, done.Version, path)); status != http.StatusUnavailableForLegalReasons {
				t.Errorf("%s gave %d %.40q", path, status, body)
			}
		}
		wantActs(t, origin, control.RecordQuery{Path: "worse"}, `admin publish 2 "" [worse]`, `admin takedown 0 "order 2 o" [worse]`)
	})
}

func TestTheRecordKeepsThePathsOfVersionsThatExpireWhileDisksAreFull(t *testing.T) {
	t.Parallel()
	options := withDisks(3)
	options.Retention = 5 * time.Minute
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		c.Publish(morePathsThanTheLogTakes())
		time.Sleep(2 * time.Minute)
		c.Publish(files{"f": "one"})
		c.Publish(files{"g": "two"})
		stayFull(c, 2*options.Retention)
		if status, _ := get(c.Leader().URL + "/v/2/f"); status != http.StatusGone {
			t.Fatalf("version 2 gave %d, so has not expired", status)
		}
		wantActs(t, c, control.RecordQuery{Path: "f"}, `admin publish 2 "" [f]`)
	})
}

func TestTheRecordKeepsManyPathsIfDisksFillAtOnce(t *testing.T) {
	t.Parallel()
	options := withDisks(3)
	options.Retention = time.Minute
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		c.Publish(morePathsThanTheLogTakes())
		head := c.Publish(files{"f": "one"})
		for _, n := range c.Nodes { // one that filled up without it could be part of no quorum
			n.AwaitVersion(head)
		}
		c.Leader().Stop() // so the list is a follower's
		stayFull(c, 2*options.Retention)
		if status, _ := get(c.Leader().URL + "/v/1/many/"); status != http.StatusGone {
			t.Fatalf("version 1 gave %d, so has not expired", status)
		}
		for range 2 { // while it is pending, and once archived
			wantActs(t, c, control.RecordQuery{Path: "untouched"})
			last := fmt.Sprintf("many/%0200d", 699)
			wantActs(t, c, control.RecordQuery{Path: control.Path(last)}, `admin publish 1 "" [`+last+`]`)
			time.Sleep(options.Retention)
		}
	})
}

func TestALoneNodeKeepsManyPathsIfItsDiskFillsAtOnce(t *testing.T) {
	t.Parallel()
	options := withDisks(1)
	options.Retention = time.Minute
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		c.Publish(morePathsThanTheLogTakes())
		c.Publish(files{"f": "one"})
		stayFull(c, 2*options.Retention)
		wantActs(t, c, control.RecordQuery{Path: "untouched"})
	})
}

func morePathsThanTheLogTakes() files {
	many := files{}
	for i := range 700 {
		many[fmt.Sprintf("many/%0200d", i)] = "x"
	}
	return many
}

func stayFull(c *cluster, period time.Duration) {
	for _, n := range c.Nodes {
		diskOf(n).noNewPacks.Store(true)
		defer diskOf(n).noNewPacks.Store(false)
	}
	time.Sleep(period)
}

func TestALargeDeletionLandsOnDisksThatHaveNoRoomForItsList(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, withDisks(3), func(t *testing.T, c *cluster) {
		c.Publish(morePathsThanTheLogTakes())
		c.Publish(files{"many/more": "so that the deletion's list is another"})
		for _, n := range c.Nodes {
			diskOf(n).noNewPacks.Store(true)
		}
		emptied := change{Request: request{Overwrite: true, AllowMassDelete: true}, Delete: []string{"many"}}
		outcome, err := emptied.Send(t.Context(), c.Client(c.AdminKey))
		check(t, err)
		last := fmt.Sprintf("many/%0200d", 699)
		wantActs(t, c, control.RecordQuery{Path: control.Path(last)}, `admin publish 1 "" [`+last+`]`, fmt.Sprintf(`admin publish %d "" [%s]`, outcome.Version, last))
	})
}

func TestARecoveryKeepsAListOfPathsAndGivesUpADamagedVolume(t *testing.T) {
	withDamagedRecord(t, func(t *testing.T, c *cluster, _ object.ID) {
		node := c.Nodes[0]
		c.Publish(files{"f": "three"})
		c.Publish(files{"g": "four"})
		time.Sleep(time.Minute)
		c.Publish(morePathsThanTheLogTakes())
		node.Stop()
		recovery := recoveryOf(c, node)
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "an earlier part of the audit log")
		recovery.Without = append(recovery.Without, plan.DamagedFiles)
		testrepo.Must(recovery.Run(t.Context()))
		node.Start()
		time.Sleep(time.Minute)
		last := fmt.Sprintf("many/%0200d", 699)
		wantActs(t, c, control.RecordQuery{Path: control.Path(last)}, `unknown lost 0 "the recor" []`, `admin publish 5 "" [`+last+`]`)
		wantActs(t, c, control.RecordQuery{Path: "g"}, `unknown lost 0 "the recor" []`, `admin publish 4 "" [g]`)
	})
}
