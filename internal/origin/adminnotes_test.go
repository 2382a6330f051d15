package origin_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestARevocationThroughASymlinkOutlastsARecovery(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		leaked := c.Grant(credential.Publisher, "leaked")
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		link := filepath.Join(t.TempDir(), "link.key")
		check(t, os.Symlink(c.AdminKey, link))
		linked := testrepo.Must(admin.Open(c.RepoFile, link, time.Minute))
		defer linked.Close()
		check(t, linked.Revoke(ctx, "leaked"))
		restore()
		testrepo.Must(recoveryOf(c, node).Run(ctx))
		node.Start()
		if done, err := c.Admin.Resume(ctx, nil); err != nil || fmt.Sprint(done) != "{[] []}" {
			t.Errorf("%+v, %v", done, err)
		}
		_, err := c.Client(leaked).Begin(ctx)
		wantError(t, err, control.ErrDenied)
	})
}

func TestNotesBesideASymlinkHideNoneBesideTheKey(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		leaked := c.Grant(credential.Publisher, "leaked")
		c.Publish(files{"bad": "backdoor"})
		restore := backUp(t, node)
		dir := t.TempDir()
		adminLink, rootLink := filepath.Join(dir, "admin.key"), filepath.Join(dir, "root.key")
		check(t, os.Symlink(c.AdminKey, adminLink))
		check(t, os.Symlink(c.RootKey, rootLink))
		for _, name := range []string{adminLink + ".notes", rootLink + ".lists"} {
			check(t, os.WriteFile(name, []byte(`{"format": 1}`), 0o644))
		}
		check(t, c.Admin.Revoke(ctx, "leaked"))
		takeDownBad(t, c)
		testrepo.Must(c.Admin.Rotate(ctx, c.RootKey))
		restore()

		check(t, os.Rename(node.ConfigFile, filepath.Join(dir, "node.toml"))) // so that only the links lead to the notes
		recovery := recoveryOf(c, node)
		recovery.ConfigFile = filepath.Join(dir, "node.toml")
		recovery.RootKeyFile = rootLink
		if done := testrepo.Must(recovery.Run(ctx)); len(done.Takedowns) != 1 {
			t.Errorf("the order was missed: %+v", done)
		}
		check(t, os.Rename(recovery.ConfigFile, node.ConfigFile))
		node.Start()
		linked := testrepo.Must(admin.Open(c.RepoFile, adminLink, time.Minute))
		defer linked.Close()
		if done, err := linked.Resume(ctx, nil); err != nil || fmt.Sprint(done) != "{[] []}" {
			t.Errorf("%+v, %v", done, err)
		}
		_, err := c.Client(leaked).Begin(ctx)
		wantError(t, err, control.ErrDenied)
		if _, err := node.Reader().KeyList(ctx, 3); err != nil {
			t.Errorf("the rotation was missed: %v", err)
		}
	})
}

func TestTheAdminsCopyKeepsAnOrderThatTheOriginHasLost(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"first": "backdoor", "second": "worm"})
		restore := backUp(t, node)
		testrepo.Must(c.Admin.TakeDown(ctx, control.Takedown{Path: "first", Reason: "bad"}))
		restore()
		node.Reboot()
		node.Start()
		testrepo.Must(c.Admin.TakeDown(ctx, control.Takedown{Path: "second", Reason: "bad"}))
		node.Stop()
		testrepo.Must(recoveryOf(c, node).Run(ctx))
		node.Start()
		for _, name := range []string{"first", "second"} {
			awaitStatus(t, node.URL+"/v/1000000001/"+name, http.StatusUnavailableForLegalReasons)
		}
	})
}

func TestAnOrderThatARecoveryFindsCoversTheFileAsItWasPublishedSince(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		c.Publish(files{"f": "one"})
		restore := backUp(t, node)
		c.Publish(files{"bad": "backdoor"})
		takeDownBad(t, c)
		restore()
		node.Reboot()
		node.Start()
		time.Sleep(time.Minute)
		c.Publish(files{"again": "backdoor"})
		node.Stop()
		testrepo.Must(recoveryOf(c, node).Run(ctx))
		node.Start()
		awaitStatus(t, node.URL+"/v/1000000001/again", http.StatusUnavailableForLegalReasons)
		time.Sleep(time.Minute)
		if report := testrepo.Must(c.Admin.Compliance(ctx, 0)); len(report.Contained) > 0 || report.Servers[0].State != control.Complied {
			t.Errorf("the file isn't erased: %+v", report)
		}
	})
}

func TestARecoveryRefusesAnAdminKeyThatLeadsNowhere(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		c.Nodes[0].Stop()
		recovery := recoveryOf(c, c.Nodes[0])
		recovery.AdminKeyFile = filepath.Join(t.TempDir(), "link.key")
		check(t, os.Symlink("unplugged/admin.key", recovery.AdminKeyFile))
		if _, err := recovery.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "leads nowhere") {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestARecoveryListsNoRevokedMirror(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, node := t.Context(), c.Nodes[0]
		listMirror(t, c, c.Publish(files{"f": "one"}), 0)
		time.Sleep(time.Minute) // for the list to be saved
		restore := backUp(t, node)
		check(t, c.Admin.Revoke(ctx, "slow"))
		restore()
		recovery := recoveryOf(c, node)
		recovery.Without = []string{plan.SilentMirrors}
		done := testrepo.Must(recovery.Run(ctx))
		node.Start()
		node.AwaitVersion(done.Version)
		time.Sleep(time.Minute)
		if list := testrepo.Must(trust.ParseMirrors(testrepo.Must(node.Reader().Mirrors(ctx)))); len(list.Mirrors) > 0 {
			t.Errorf("it lists %s", list.Mirrors[0].URL)
		}
		var revoked []string
		for act, err := range c.Admin.Record(ctx, control.RecordQuery{}) {
			check(t, err)
			if act.Action == control.Revoked {
				revoked = append(revoked, act.Subject)
			}
		}
		if !slices.Equal(revoked, []string{"slow"}) {
			t.Errorf("the record has the revocations %q", revoked)
		}
	})
}

// It waits on a real pipe. As in TestOnRealTimers, it runs apart from the other tests.
func TestARevocationThatNeverLandedOnlySuspendsItsKeyAtARecovery(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	ctx, node := t.Context(), c.Nodes[0]
	job := c.Grant(credential.Publisher, "job")
	c.Publish(files{"f": "one"})
	// A pipe in place of the notes holds the command just before it asks.
	check(t, syscall.Mkfifo(c.AdminKey+".notes", 0o600))
	revoking, giveUp := context.WithCancel(ctx)
	failed := make(chan error)
	go func() { failed <- c.Admin.Revoke(revoking, "job") }()
	pipe := testrepo.Must(os.OpenFile(c.AdminKey+".notes", os.O_WRONLY, 0))
	node.Stop()
	giveUp()
	testrepo.Must(pipe.WriteString(`{"format": 1}`))
	check(t, pipe.Close())
	wantError(t, <-failed, nil)

	if said := testrepo.Must(recoveryOf(c, node).Run(ctx)).Text(); !strings.Contains(said, `no answer: ["job"]`) {
		t.Errorf("it said %q", said)
	}
	node.Start()
	testrepo.Must(c.Admin.Resume(ctx, []string{"job"}))
	testrepo.Must(c.Client(job).Begin(ctx))
}

func TestNotesThatCannotBeReadAreLeftAlone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		const later = `{"format": 2, "orders": ["the only record"]}`
		c.Grant(credential.Publisher, "leaked")
		check(t, os.WriteFile(c.AdminKey+".notes", []byte(later), 0o600))
		check(t, c.Admin.Revoke(t.Context(), "leaked"))
		if got := testrepo.Must(os.ReadFile(c.AdminKey + ".notes")); string(got) != later {
			t.Errorf("they are now %s", got)
		}
	})
}

func TestAKeyFromAVariableHasNoNotes(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("ADMIN_KEY", "")
	testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, c *cluster) {
		c.Publish(files{"bad": "backdoor"})
		check(t, os.Setenv("ADMIN_KEY", string(testrepo.Must(os.ReadFile(c.AdminKey)))))
		a := testrepo.Must(admin.Open(c.RepoFile, "env:ADMIN_KEY", time.Minute))
		defer a.Close()
		if order := testrepo.Must(a.TakeDown(t.Context(), control.Takedown{Path: "bad", Reason: "bad"})); a.HasNoted(order) {
			t.Error("it counts as noted")
		}
		check(t, os.Setenv("ADMIN_KEY", string(testrepo.Must(os.ReadFile(c.RootKey)))))
		_, err := c.Admin.Rotate(t.Context(), "env:ADMIN_KEY")
		wantRefusal(t, err, "names a variable")
		wantRefusal(t, c.Repo.Save("env:ADMIN_KEY"), "names a variable")
		if left := testrepo.Must(os.ReadDir(".")); len(left) > 0 {
			t.Errorf("it left %v", left)
		}
	})
}
