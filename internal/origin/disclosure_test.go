package origin_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const stagedObjects = "/v1/stage/objects"

// A callProbe asks the TLS port for a small file of the stage "s".
type callProbe func(file object.ID) (method, rest, body string)

func askByHash(file object.ID) (method, rest, body string) {
	return http.MethodPost, wire.PathObjects, string(file[:])
}

func askStage(rest string) callProbe {
	return func(file object.ID) (_, _, _ string) {
		return http.MethodPost, rest, fmt.Sprintf(`{"name":"s","ids":[%q]}`, file)
	}
}

// callProbes has one for each path of the TLS port that can give a file's bytes.
var callProbes = map[string]callProbe{
	stagedObjects:         askStage(""),
	control.ProxiedPrefix: askStage(stagedObjects),
	control.BackupPrefix:  askByHash,
	peer.ReadPrefix:       askByHash,
}

// callsWithNoFiles are the other paths, without "/v1/". No reply of theirs has a file's bytes.
var callsWithNoFiles = strings.Fields(`backup/inventory backup/roots begin check-in fence foretell found grant grant2
	grants/expired grants/list grants/suspended immutable keys late late/wanted leads left-behind left-behind/stages left-behind/tail members members/add members/remove members/vouch missing
	peer/ peer/carried peer/catch-up peer/check-stage peer/clock peer/settle-dates peer/contact peer/cpu-share peer/echo peer/fast peer/fetch peer/fit peer/fleet peer/log peer/new-nodes peer/piece peer/push peer/read-back
	peer/relay peer/relays peer/resend peer/room peer/room-with peer/root peer/shown peer/takedowns peer/told
	piece pledge publish publish2 publish3 publish4 rebuild record renew revoke revoke2 rotate settle stage/drop stage/open stage/read stage/resume stage/spread stages
	tag takedowns takedowns/add takedowns/lift unpublished upload warrants
	cache/check-in fleet/records listing peer/records peer/records/saved`)

// A ServeMux can't list its patterns, so this finds them in the source.
func TestEveryCallIsClassified(t *testing.T) {
	var sources []string
	for _, pattern := range []string{"../protocol/control/*.go", "*.go", "*/*.go"} {
		sources = append(sources, testrepo.Must(filepath.Glob(pattern))...)
	}
	call := regexp.MustCompile(`"(?:[A-Z]+ )?/v1/([^"]+)"`)
	for _, source := range slices.DeleteFunc(sources, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		for _, match := range call.FindAllStringSubmatch(string(testrepo.Must(os.ReadFile(source))), -1) {
			if probed := callProbes["/v1/"+match[1]] != nil; probed == slices.Contains(callsWithNoFiles, match[1]) {
				t.Errorf("%s, in %s, must be in either callProbes or callsWithNoFiles", match[0], source)
			}
		}
	}
}

// callsGiving returns those by which a node gives a key a file, whose bytes don't compress.
func callsGiving(t *testing.T, c *cluster, n *testcluster.Node, key *credential.Credential, content string) (giving []string) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = testrepo.Must(key.ClientTLS(c.Repo.Authority))
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for path, probe := range callProbes {
		method, rest, body := probe(object.Sum([]byte(content)))
		request := testrepo.Must(http.NewRequestWithContext(ctx, method, "https://"+config.ControlAddr(n.Address)+path+rest, strings.NewReader(body)))
		reply, err := transport.RoundTrip(request)
		if err != nil {
			continue // as when the key is turned away
		}
		got, _ := io.ReadAll(reply.Body) // a reply may be cut off
		reply.Body.Close()
		if strings.Contains(string(got), content) {
			giving = append(giving, path)
		}
	}
	slices.Sort(giving)
	return giving
}

func TestNoCallGivesAFileToAKeyThatMayNotHaveIt(t *testing.T) {
	t.Parallel()
	var readOnly atomic.Bool // so that only the gates keep a withdrawn file back, and not its erasure
	failing := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if readOnly.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(op.Path, "catalog") {
			return syscall.EROFS
		}
		return nil
	})
	options := testcluster.Options{Nodes: 4, FS: func() vfs.FS { return errorfs.Wrap(vfs.Default, failing) }}
	testcluster.Simulate(t, options, func(t *testing.T, c *cluster) {
		granted := func(role credential.Role, name string, prefixes ...string) *credential.Credential {
			return testrepo.Must(credential.Load(c.Grant(role, name, prefixes...)))
		}
		ofNode := func(n *testcluster.Node) *credential.Credential {
			return testrepo.Must(credential.Parse(testrepo.Must(origin.LoadConfig(n.ConfigFile)).Credential))
		}
		removed := follower(c)
		callers := map[string]struct {
			key *credential.Credential
			// reads are the calls by which the leader gives it a file under embargo.
			reads []string
		}{
			"the admin":           {testrepo.Must(credential.Load(c.AdminKey)), []string{control.BackupPrefix, stagedObjects}},
			"an auditor":          {granted(credential.Auditor, "auditor"), []string{control.BackupPrefix}},
			"its publisher":       {granted(credential.Publisher, "owner", "pool"), []string{stagedObjects}},
			"a member":            {ofNode(c.Leader()), []string{peer.ReadPrefix}},
			"another publisher":   {key: granted(credential.Publisher, "other", "elsewhere")},
			"a mirror":            {key: granted(credential.Mirror, "mirror")},
			"a registrar":         {key: granted(credential.Registrar, "registrar")},
			"a revoked publisher": {key: granted(credential.Publisher, "former-owner", "pool")},
			"a revoked auditor":   {key: granted(credential.Auditor, "former-auditor")},
			"a removed node":      {key: ofNode(removed)},
		}
		admin, secret, bad := c.Client(c.AdminKey), noise(1, 200), noise(2, 200)
		c.Publish(files{"pool/bad": bad})
		stageFiles(t, admin, "s", files{"pool/secret": secret, "pool/copy": bad})
		testrepo.Must(control.Revoke.Do(t.Context(), admin, "former-owner"))
		testrepo.Must(control.Revoke.Do(t.Context(), admin, "former-auditor"))
		check(t, c.Admin.RemoveMember(t.Context(), removed.Address))
		time.Sleep(5 * time.Second)
		readOnly.Store(true)
		defer readOnly.Store(false)
		testrepo.Must(control.TakeDown.Do(t.Context(), admin, control.Takedown{Path: "pool/bad", Reason: "bad"}))
		time.Sleep(5 * time.Second)

		leader := c.Leader()
		for who, caller := range callers {
			for _, n := range c.Nodes {
				giving := callsGiving(t, c, n, caller.key, secret)
				beyond := slices.ContainsFunc(giving, func(path string) bool { return !slices.Contains(caller.reads, path) })
				if beyond || (n == leader && len(giving) != len(caller.reads)) {
					t.Errorf("%s gives %s the staged file by %q, not %q", n.Address, who, giving, caller.reads)
				}
				// A member that is behind needs a file until it reaches the order.
				if giving := callsGiving(t, c, n, caller.key, bad); len(giving) > 0 && who != "a member" {
					t.Errorf("%s gives %s the withdrawn file by %q", n.Address, who, giving)
				}
			}
		}
	})
}
