package origin_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKeysCanBeListedAndRevokedThoughNoReplyHoldsThemAll(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		var prefixes []string
		for i := range 64 {
			prefixes = append(prefixes, fmt.Sprint(i, strings.Repeat("/"+strings.Repeat("p", 200), 5)))
		}
		maker := testrepo.Must(admin.OpenFor(control.MayGrant, c.RepoFile, c.Grant(credential.Publisher, "ci", prefixes...), time.Minute))
		defer maker.Close()
		const jobs = 270
		for i := range jobs {
			check(t, maker.Grant(t.Context(), credential.Publisher, fmt.Sprint(i), admin.Limits{TTL: new(time.Hour)}, filepath.Join(t.TempDir(), "key")))
		}
		if got := len(testrepo.Must(c.Admin.Grants(t.Context()))); got != jobs+1 {
			t.Errorf("it lists %d keys", got)
		}
		check(t, c.Admin.Revoke(t.Context(), "ci"))
		if left := testrepo.Must(c.Admin.Grants(t.Context())); len(left) > 0 {
			t.Errorf("%d keys are left", len(left))
		}
	})
}

func TestAnOriginThatCannotBeReadDoesNotCountAsHavingNoMirror(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		if _, listed := c.Admin.AwaitMirrored(t.Context(), 5*time.Second); listed {
			t.Error("it waited, though there is no mirror")
		}
		c.Nodes[0].Stop()
		if _, listed := c.Admin.AwaitMirrored(t.Context(), 5*time.Second); !listed {
			t.Error("it took its failure for an answer")
		}
	})
}

func TestASlowSignerCanHaveTheHeadHeldForLonger(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		for asked, want := range map[time.Duration]time.Duration{0: time.Second, 4 * time.Second: 4 * time.Second, time.Hour: control.MaxKeysHold} {
			testrepo.Must(control.ReadKeys.Do(t.Context(), c.Client(c.AdminKey), control.KeysQuery{Hold: asked}))
			began := time.Now()
			c.Publish(files{"f": asked.String()})
			if held := time.Since(began).Truncate(time.Second); held != want {
				t.Errorf("asked for %v, it held for %v", asked, held)
			}
		}
	})
}

func TestAPublisherStopsOldNodesWithAKeyListOfAnyLength(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		builder := c.Client(c.Grant(credential.Publisher, "builder"))
		root := testrepo.Must(admin.LoadRootKey(c.RootKey, c.Repo))
		list := testrepo.Must(c.Repo.Chain()).Latest()
		for range 500 {
			list = list.Rotate(testrepo.NewSigner().Public(), 1)
		}
		note := testrepo.Must(root.SignKeyList(list.Recover(testrepo.NewSigner().Public(), 1)))
		if len(note) <= control.MaxKeyList {
			t.Fatalf("the list has only %d bytes", len(note))
		}
		builder.Learn(note)
		wantError(t, overwrite(t, builder, files{"f": "two"}), nil)
		awaitProblem(t, c.Nodes[0], "left behind")
	})
}
