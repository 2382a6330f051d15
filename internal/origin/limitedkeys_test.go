package origin_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const year = 365 * 24 * time.Hour

func lasting(ttl time.Duration) admin.Limits { return admin.Limits{TTL: &ttl} }

func setClocks(c *cluster, ahead time.Duration) {
	for _, n := range c.Nodes {
		n.ClockError.Store(int64(ahead))
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestWhoMayDoWhat(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		base := c.Publish(files{"f": "0", "g": "0"})
		var n int
		fresh := func() string { n++; return fmt.Sprint("n", n) }
		staged := func() control.StageRevision {
			return stageFiles(t, c.Client(c.AdminKey), fresh(), files{fresh(): fresh()})
		}
		granting := func(role credential.Role) func(*control.Client) error {
			return func(by *control.Client) error {
				return errorOf(control.AddGrant.Do(ctx, by, control.Grant{Name: fresh(), Role: role, Key: fmt.Sprintf("%064d", n)}))
			}
		}
		revoking := func(role credential.Role) func(*control.Client) error {
			return func(by *control.Client) error {
				name := fresh()
				key := testrepo.Must(credential.Load(c.Grant(role, name)))
				return errorOf(control.RevokeKey.Do(ctx, by, control.Grant{Name: name, Key: key.Key}))
			}
		}
		sending := func(r request, content files) func(*control.Client) error {
			return func(by *control.Client) error { return errorOf(change{Request: r, Files: content}.Send(ctx, by)) }
		}
		acts := []struct {
			name, allowed string
			do            func(*control.Client) error
		}{
			{"add", "full adder", func(by *control.Client) error { return sending(request{}, files{fresh(): "1"})(by) }},
			{"stage", "full adder", func(by *control.Client) error { return sending(request{Stage: "s"}, files{fresh(): "1"})(by) }},
			{"list stages", "full adder", func(by *control.Client) error { return errorOf(control.ListStages.Do(ctx, by, control.None{})) }},
			{"change", "full", sending(request{Base: base, DryRun: true}, files{"f": "1"})},
			{"revert", "full", func(by *control.Client) error {
				return sending(request{Revert: c.Publish(nil, "g"), DryRun: true}, nil)(by)
			}},
			{"spread", "full", func(by *control.Client) error { return errorOf(control.SpreadStage.Do(ctx, by, staged())) }},
			{"resume a stage", "full", func(by *control.Client) error { return errorOf(control.ResumeStage.Do(ctx, by, staged())) }},
			{"open a stage", "full", func(by *control.Client) error {
				return errorOf(control.OpenStage.Do(ctx, by, control.StageMark{Name: fresh()}))
			}},
			{"land", "full", func(by *control.Client) error { return errorOf(landStage(t, by, staged())) }},
			{"drop", "full", func(by *control.Client) error {
				return errorOf(control.DropStage.Do(ctx, by, control.StageDrop{Name: staged().Name, Through: 1}))
			}},
			{"tag", "full", func(by *control.Client) error {
				return errorOf(control.Tag.Do(ctx, by, control.Tagging{Name: fresh(), Version: base}))
			}},
			{"grant a mirror", "registrar", granting(credential.Mirror)},
			{"revoke a mirror", "registrar", revoking(credential.Mirror)},
			{"countersign", "registrar", func(by *control.Client) error { return errorOf(control.Countersign.Do(ctx, by, nil)) }},
			{"grant a publisher", "", granting(credential.Publisher)},
			{"grant a registrar", "", granting(credential.Registrar)},
			{"revoke a publisher", "", revoking(credential.Publisher)},
			{"revoke an auditor", "", revoking(credential.Auditor)},
			{"list keys", "registrar auditor", func(by *control.Client) error { return errorOf(control.ReadGrants.Do(ctx, by, control.GrantQuery{})) }},
			{"read the record", "auditor", func(by *control.Client) error {
				return errorOf(control.SearchRecord.Do(ctx, by, control.RecordQuery{}))
			}},
			{"back up", "auditor", func(by *control.Client) error { return errorOf(control.ReadInventory.Do(ctx, by, control.None{})) }},
			{"read for a backup", "auditor", readForBackup},
			{"list members", "", func(by *control.Client) error { return errorOf(control.ReadCluster.Do(ctx, by, control.None{})) }},
			{"lift a takedown", "", func(by *control.Client) error { return errorOf(control.LiftTakedown.Do(ctx, by, 1)) }},
		}
		for name, key := range map[string]string{
			"full": c.Grant(credential.Publisher, "full"), "adder": c.GrantWith(credential.Publisher, "adder", admin.Limits{AddOnly: true}),
			"mirror": c.Grant(credential.Mirror, "mirror"), "registrar": c.Grant(credential.Registrar, "registrar"), "auditor": c.Grant(credential.Auditor, "auditor"),
		} {
			client := c.Client(key)
			for _, act := range acts {
				c.Publish(files{"g": "0"})
				var want error
				if !slices.Contains(strings.Fields(act.allowed), name) {
					want = control.ErrDenied
				}
				if err := act.do(client); !errors.Is(err, want) {
					t.Errorf("%s tried to %s: got %v, want %v", name, act.name, err, want)
				}
			}
			check(t, c.Admin.Revoke(ctx, name))
			for _, act := range acts {
				if err := act.do(client); !errors.Is(err, control.ErrDenied) {
					t.Errorf("%s tried to %s once revoked: got %v", name, act.name, err)
				}
			}
		}
	})
}

func readForBackup(by *control.Client) error {
	urls, transport := by.BackupURLs()
	reply, err := (&http.Client{Transport: transport}).Get(urls[0] + "/latest")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusForbidden {
		return control.ErrDenied
	}
	return nil
}

func TestAnAddOnlyKeyLeavesOthersStagedChangesAlone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, full := t.Context(), c.Client(c.AdminKey)
		adder := c.Client(c.GrantWith(credential.Publisher, "adder", admin.Limits{AddOnly: true}))
		base := c.Publish(files{"kept": "1", "gone": "1", "dir/gone": "1"})
		testrepo.Must(change{Request: request{Stage: "s", Base: base, AllowMassDelete: true}, Files: files{"theirs": "1"}, Delete: []string{"dir", "gone"}}.Send(ctx, full))
		for _, refused := range []change{
			{Files: files{"theirs": "2"}}, {Delete: []string{"theirs"}}, {Files: files{"kept": "2"}},
			{Files: files{"gone": "2"}}, {Files: files{"gone": "1"}}, {Files: files{"gone/f": "1"}}, {Files: files{"dir/new": "1"}},
		} {
			refused.Request = request{Stage: "s", Overwrite: true}
			if _, err := refused.Send(ctx, adder); !errors.Is(err, control.ErrDenied) {
				t.Errorf("%v %v: %v", refused.Files, refused.Delete, err)
			}
		}
		landed := testrepo.Must(landStage(t, full, stageFiles(t, adder, "s", files{"theirs": "1", "own/f": "1"})))
		if landed.Added != 3 || landed.Changed != 0 || landed.Deleted != 3 {
			t.Errorf("%+v", landed)
		}
	})
}

func TestARegistrarHasNoSayOverAnyOtherKey(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, registrar := t.Context(), c.Client(c.Grant(credential.Registrar, "team"))
		builder := testrepo.Must(credential.Load(c.Grant(credential.Publisher, "builder")))
		c.Grant(credential.Publisher, "former")
		c.Grant(credential.Mirror, "promoted")
		check(t, errors.Join(c.Admin.Revoke(ctx, "former"), c.Admin.Revoke(ctx, "promoted")))
		c.GrantWith(credential.Publisher, "expired", lasting(time.Second))
		time.Sleep(2 * time.Second)
		for _, name := range []string{"builder", "former", "expired", "team", "admin", "recover"} {
			wantError(t, errorOf(control.AddGrant.Do(ctx, registrar, control.Grant{Name: name, Role: credential.Mirror, Key: strings.Repeat("a", 64)})), control.ErrDenied)
		}
		wantError(t, errorOf(control.RevokeKey.Do(ctx, registrar, control.Grant{Name: "expired"})), control.ErrDenied)
		hash := checkpoint.HashKey(builder.Key).String()
		wantError(t, errorOf(control.AddGrant.Do(ctx, registrar, control.Grant{Name: "m", Role: credential.Mirror, Key: hash})), control.ErrDenied)

		// A mirror that was granted the admin's public key doesn't take the admin's staged changes with it.
		at := stageFiles(t, c.Client(c.AdminKey), "s", files{"f": "1"})
		alias := control.Grant{Name: "promoted", Role: credential.Mirror, Key: testrepo.Must(credential.Load(c.AdminKey)).Key}
		check(t, errorOf(control.AddGrant.Do(ctx, registrar, alias)))
		check(t, errorOf(control.RevokeKey.Do(ctx, registrar, alias)))
		testrepo.Must(landStage(t, c.Client(c.AdminKey), at))
	})
}

func TestAKeyExpiresForGoodWhateverTheClocksShow(t *testing.T) {
	t.Parallel()
	const ttl = 20 * time.Second
	for name, d := range map[string]struct {
		nodes            int
		atGrant, later   time.Duration // the error of all clocks
		leaders          time.Duration // the later error of the leader's alone
		worksFor, endsBy time.Duration
	}{
		"right":                   {nodes: 3, worksFor: ttl - 2*time.Second, endsBy: ttl},
		"the leader's is ahead":   {nodes: 3, leaders: year, worksFor: ttl - 2*time.Second, endsBy: ttl},
		"the leader's is behind":  {nodes: 3, leaders: -year, worksFor: ttl - 2*time.Second, endsBy: ttl},
		"the only one goes back":  {nodes: 1, later: -year, worksFor: ttl, endsBy: ttl + 2*time.Minute},
		"the only one was ahead":  {nodes: 1, atGrant: year, worksFor: ttl, endsBy: ttl + 2*time.Minute},
		"the only one jumps past": {nodes: 1, later: year},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, d.nodes, func(t *testing.T, c *cluster) {
				setClocks(c, d.atGrant)
				client, granted := c.Client(c.GrantWith(credential.Publisher, "ci", lasting(ttl))), time.Now()
				setClocks(c, d.later)
				c.Leader().ClockError.Add(int64(d.leaders))
				if d.worksFor > 0 {
					time.Sleep(d.worksFor)
					testrepo.Must(change{Files: files{"f": "1"}}.Send(t.Context(), client))
				}
				time.Sleep(time.Until(granted.Add(d.endsBy)))
				wantRefusal(t, errorOf(client.Begin(t.Context())), "has expired")
				setClocks(c, -year)
				for _, n := range c.Nodes {
					n.Stop()
				}
				for _, n := range c.Nodes {
					n.Start()
				}
				wantRefusal(t, errorOf(client.Begin(t.Context())), "has expired")
			})
		})
	}
}

func TestOneWrongClockEndsNoKeyAfterAPowerCut(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.GrantWith(credential.Publisher, "ci", lasting(time.Hour)))
		for range 100 { // until that node wins the election
			wrong := c.Leader()
			for _, n := range c.Nodes {
				n.Reboot()
				n.Distance(200 * time.Millisecond)
			}
			setClocks(c, 0)
			wrong.ClockError.Add(int64(year))
			for _, n := range c.Nodes {
				n.Start()
			}
			time.Sleep(15 * time.Second)
			check(t, errorOf(client.Begin(t.Context())))
			if c.Leader() == wrong {
				return
			}
		}
		t.Error("the node with the wrong clock never led")
	})
}

func TestWhatAnExpiryEnds(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, full := t.Context(), c.Client(c.AdminKey)
		c.Publish(files{"f": "1"})
		builder, auditor := c.Client(c.GrantWith(credential.Publisher, "ci", lasting(10*time.Second))), c.Client(c.GrantWith(credential.Auditor, "bot", lasting(10*time.Second)))
		first, second := stageFiles(t, builder, "first", files{"a": "1"}), stageFiles(t, builder, "second", files{"b": "1"})
		check(t, readForBackup(auditor))

		// This request was admitted in time, and is still arriving when the key ends.
		slow := func(yield func(manifest.Change, error) bool) {
			time.Sleep(11 * time.Second)
			yield(manifest.Change{Path: "late", New: manifest.Entry{Kind: manifest.Dir}}, nil)
		}
		wantRefusal(t, errorOf(builder.Publish(ctx, request{ID: begin(t, builder)}, slow)), "has expired")
		wantError(t, readForBackup(auditor), control.ErrDenied)
		if grants := testrepo.Must(c.Admin.Grants(ctx)); len(grants) > 0 {
			t.Errorf("still in force: %v", grants)
		}

		testrepo.Must(landStage(t, full, first))
		check(t, c.Admin.Revoke(ctx, "ci"))
		wantRefusal(t, errorOf(landStage(t, full, second)), "revoked key")
		var acts []string
		for act, err := range c.Admin.Record(ctx, control.RecordQuery{Name: "ci"}) {
			check(t, err)
			acts = append(acts, string(act.Action))
		}
		if fmt.Sprint(acts) != "[revoke expire stage stage grant]" {
			t.Errorf("the record has %v", acts)
		}
	})
}

func TestARecoveryRevivesNoKeyAndWidensNone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		base := c.Publish(files{"f": "1"})
		short := c.Client(c.GrantWith(credential.Publisher, "short", lasting(10*time.Second)))
		c.GrantWith(credential.Mirror, "trial", lasting(10*time.Second))
		c.GrantWith(credential.Mirror, "guest", lasting(time.Hour))
		c.Grant(credential.Registrar, "team")
		limits := lasting(time.Minute)
		limits.AddOnly = true
		long, granted := c.Client(c.GrantWith(credential.Publisher, "long", limits)), time.Now()
		restore := backUp(t, node)
		time.Sleep(20 * time.Second)
		restore()
		recovery := recoveryOf(c, node)
		recovery.Without = append(recovery.Without, plan.SilentMirrors) // no mirror ever ran
		testrepo.Must(recovery.Run(ctx))
		setClocks(c, -year)
		node.Start()
		wantRefusal(t, errorOf(short.Begin(ctx)), "has expired")
		suspended := testrepo.Must(c.Admin.Suspended(ctx))
		if len(suspended) != 3 || len(testrepo.Must(c.Admin.Grants(ctx))) > 0 {
			t.Fatalf("suspended: %+v", suspended)
		}
		wantRefusal(t, errorOf(c.Admin.Resume(ctx, []string{"long"})), "may have expired")

		setClocks(c, 0)
		asRelease5 := control.Grant{Name: "long", Role: credential.Publisher, Key: suspended[1].Key}
		testrepo.Must(control.AddGrant.Do(ctx, c.Client(c.AdminKey), asRelease5))
		testrepo.Must(change{Files: files{"g": "1"}}.Send(ctx, long))
		wantError(t, errorOf(change{Request: request{Base: base, Overwrite: true}, Files: files{"f": "2"}}.Send(ctx, long)), control.ErrDenied)
		time.Sleep(time.Until(granted.Add(time.Minute)))
		wantRefusal(t, errorOf(long.Begin(ctx)), "has expired")
	})
}

func TestAnExpiredMirrorLeavesTheListWithNoCallFromAnyone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		version := c.Publish(files{"f": "1"})
		mirror := c.Client(c.GrantWith(credential.Mirror, "trial", lasting(10*time.Second)))
		end := time.Now().Add(10 * time.Second)
		report := fleet.Report{URL: newStandIn(t, c, "unused", node, honestly).url, Version: version}
		shown := func() (count int) {
			for _, page := range []string{"/mirrors", "/fleet"} {
				if _, body := get(node.URL + page); strings.Contains(body, report.URL) {
					count++
				}
			}
			return count
		}
		for shown() < 2 {
			testrepo.Must(mirror.CheckIn(ctx, report))
			time.Sleep(time.Second)
		}
		time.Sleep(time.Until(end) + 3*time.Second)
		if shown() > 0 {
			t.Error("it is still shown")
		}
	})
}
